# A denied host got in through a door

**Found by** an independent test of access, with real processes.

**How it showed.** A user was allowed a topic, and denied it from 127.0.0.66. From that address a node refused its appends and fetches, and a door with the default settings served both.

**Cause.** ACLs saw a client's own address only if its door was in `--door-trusted`, which is empty by default. The rule "an untrusted door's word gives no right" had been built as "its word is ignored".
But a denial takes a right away, so believing a liar about it harms only the liar.

**Fix.** A session has a second address, the one that its door states. Denials are tried on both, and grants on the door's alone, in the one place where ACLs meet addresses (`identity.isAt`).
A deputy passes both to a group's coordinator.

| how to pass the second address to a coordinator | |
|---|---|
| A new field | Needs a write version, and until the raise the hole would stay open. |
| Both in the old field, with a comma | A coordinator of the last build would match no host at all, and so lose the denials of the door's own address. |
| **As the zone of the door's address** | Chosen. ACLs have always ignored a zone, so that build judges as it did. |

**The same mistake elsewhere.** The key by which an owner keeps a producer without idempotence in order had the door's word and the `client.id`, but no user. Two sites whose doors stand beside their clients
both say 127.0.0.1, so one user's batches were refused for another's, again and again. Behind a door the key now has the user.

**Tests.** `TestAHostThatIsDeniedDoesNotGetInThroughADoor`, `TestTwoUsersBehindDoorsAreNotTakenForOneProducer`, `TestAStatedHostIsDeniedAndIsGrantedNothingHereOrAtAnotherNode`,
and on real processes `TestADoorsWordOnItsClientCountsOnlyFromATrustedNetwork`.

**Cost.** A denial of a range now also stops the clients of an untrusted door that are in it. During the upgrade an old and a new node give a secured producer behind a door different keys,
so a batch without idempotence that straggles from one to the other is not known to be late.

**What is left.** Whoever can reach a node's door port can run a door that lies, and so evade a denial of its address only if the door itself is at another one. That is no more than moving to that address.
