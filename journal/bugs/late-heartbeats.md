# Heartbeats that landed late kept a dead owner in Metadata

Nothing was lost. Readers of the dead node's partitions waited until its lane was taken over.

**Who found it.** `make chaos`, seed 3001, in one run of three.

**How it showed.** In "the writer fails on a store that takes no puts", healthy nodes named the killed owner for 4.5 s, though each had logged it as out of reach at once. That broke "readable within 2 s".

**The cause.** A node that is out of reach still counts as alive, and as its lanes' owner, once three different heartbeats of its have been read. *Different* was all that was asked.
A put that the store has failed may land later, and then replaces a newer heartbeat. Each such put passed for a sign of life, and no takeover could end that while puts failed.

That this is what happened in the run is inferred, since its history was not kept. But the code has no other way to name a node that is out of reach. And by the seed's schedule, the fourth episode before had
the trouble "late writes", with all nodes on alert: three puts in ten then land up to 60 s later.

**The fix** ([split.go](../../internal/cluster/presence/split.go)). After the first, a heartbeat counts only if its number is higher than any that was read, and its statement is no older than the one that the node had when it was lost.
If its connection has closed, the heartbeat must also have ceased to say that it hears the reader. A living node's pass all three once it has noticed the loss, which is when it begins to write them often. That also covers two reads which return out of order.

**The tests** are `TestOnlyNewerHeartbeatsShowThatALostNodeLives`, and `TestAnEventIsReadableWithinTwoSecondsThoughItsDeadOwnersHeartbeatsLandLate` with whole nodes, where the read took 6 s before.

**Wrong guesses.** The first was that the probe's "last obstacle" was stale, and its fetches hung at a member that had just got its store back. 72 kills in virtual time, each after such a cut, were all read within 1.1 s.
The cache of encoded Metadata was suspected too, but follows the view.

**What is left.** For a node that fell silent, or had no link to the reader, late puts still count if they have its last statement and land in rising order.

A dead node that passed for alive was listed as a broker too, where franz-go looks for its coordinator. That may be why [a member gave up](../ci.md#what-failed) with seed 788777291, outside the conditions of `refused-twice`. It is only a guess, since that history is gone.
