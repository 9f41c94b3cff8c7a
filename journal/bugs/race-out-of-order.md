# An unsafe store that took requests out of order passed the race at a node's start

**Who found it.** `TestAStoreThatIsNotAtomicIsRefusedEveryTime`, which failed 5 of about 670 cases on starved cores: see [tests that fail by chance](../units-by-chance.md#a-store-that-takes-requests-out-of-order).

**The cause.** A node holds its racing puts until some later requests have been answered, and infers that the store has looked at the held ones by then.
A server that is behind can answer the later ones first. The held puts were then released unread, and did not overlap.

**The fix** ([alone.go](../../internal/store/race/alone.go)). Four *scouts* are sent with the held puts, each on a connection of its own as those are, but to keys of their own. They are released first, and the rest are held until the scouts
have their answers too, for 2 s at most. The store cannot tell a scout from a held put, so it is unlikely to come to all four before it has come to two of one key's eight.

| option | |
|---|---|
| More rounds, or a longer hold. | Each is still a guess at the store's delay, and every start pays for it. |
| More gets. | They use connections that are open already, and so pass puts whose connections are not yet accepted. |
| Release one key's eight puts first. | It needs no more requests, but a store that locks the key takes them one by one, and SeaweedFS a second apart. |

**The cost** is four more puts in a race of 28, and a wait for the slowest of six answers in place of two.

**The test** is `TestAnUnsafeStoreIsFoundOutThoughItTakesTheNewestRequestsFirst`.

**What is left.** No wait of a client's is certain. A store that looks only after it has the body can still pass, as `seldom-unsafe-store` says.
