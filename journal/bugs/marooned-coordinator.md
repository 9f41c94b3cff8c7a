# A node without the store and its peers kept Java's transactional producers

**Who found it.** An independent test of the core, with transactions.

**How it showed.** One node of three was cut off for 90 s, and clients could still reach it. Producers that started in the first 17 s, and asked it first, waited in `initTransactions` until the cut ended.

**The cause.** The node named itself as coordinator, for want of an owner, and then refused. [Such a node](h18-marooned.md) led clients away only in its replies to Metadata, for which these producers do not ask again.

**The fix.** Whenever it would list its lost peers and hang up, it also names one of them as coordinator, a different one each second.

**The test.** `TestANodeThatHasLostTheStoreAndItsPeersNamesThemAsCoordinatorsInTurn` fails without it. In one more run of the tester's script, no producer of 40 waited over 17 s.

**The cost.** Clients still wait until the node is in doubt, 17 s into the cut. If the peers have frozen during an outage of the store, a client may be waiting at one when that ends, as `frozen-with-the-store` says.
In an independent test with one node of two frozen and an outage of 35 s, 9 of 60 Java producers threw from `initTransactions` 50 s after its end, and none had before. The fix stays, since the bug took one fault and this takes two.
