# Heartbeats that landed late kept a dead owner in Metadata

Nothing was lost. Readers of the dead node's partitions waited until its lane was taken over.

**Who found it.** `make chaos`, seed 3001, in one run of three.

**How it showed.** In "the writer fails on a store that takes no puts", healthy nodes named the killed owner for 4.5 s, though each had logged it as out of reach at once. That broke "readable within 2 s".

**The cause.** A node that is out of reach still counts as alive, and as its lanes' owner, once three different heartbeats of its have been read. *Different* was all that was asked.
A put that the store has failed may land later, and then replaces a newer heartbeat. Each such put passed for a sign of life, and no takeover could end that while puts failed.

That this is what happened in the run is inferred, since its history was not kept. But the code has no other way to name a node that is out of reach. And by the seed's schedule, the fourth episode before had
the trouble "late writes", with all nodes on alert: three puts in ten then land up to 60 s later.

**The fix** ([split.go](../../internal/cluster/presence/split.go)). After the first, a heartbeat counts only if its number is higher than any that was read, and its statement is no older than the one that the node had when it was lost.
A living node's heartbeats all pass both, so it proves its life as soon as before. That also covers two reads which return out of order.

**The tests** are `TestOnlyNewerHeartbeatsShowThatALostNodeLives`, and `TestAnEventIsReadableWithinTwoSecondsThoughItsDeadOwnersHeartbeatsLandLate` with whole nodes, where the read took 6 s before.

**Wrong guesses.** The first was that the probe's "last obstacle" was stale, and its fetches hung at a member that had just got its store back. 72 kills in virtual time, each after such a cut, were all read within 1.1 s.
The cache of encoded Metadata was suspected too, but follows the view.

**What is left.** Late puts that land in rising order, with the dead node's last statement and before its last heartbeat has been read, still count.
