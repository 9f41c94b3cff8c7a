# L18: a new cluster took over what the old one's node wrote last

**How it showed.** A bucket was emptied under a running node, which wrote for a few seconds more. A new cluster there served those events, or refused appends once it came to their slots.

**The cause.** A node founded a cluster wherever the record was missing.

**The fix.** It first lists the catalog, open records, segments, checkpoints and packs, and refuses to start if there are any, naming one. A bucket that still has lane 0's first open
record was not emptied, and gets a new record as before.

**The test.** `TestNoClusterIsFoundedOnWhatAnotherWroteIntoItsEmptiedBucket`.

**The cost.** A cluster's very first start takes two more round trips. Every other reads the record, and no longer tries to put it first.

## An old node that writes after the new cluster has begun

That check is made once. A node that had been paused all along wrote and deleted for a round trip after it woke, until it had read the cluster's record.

**The fix.** After a pause, every new put and delete waits for that read (`HoldWrite`), and a node that has found the bucket replaced sends none.
The test is `TestANodeThatWakesInAnotherClustersBucketChangesNothingThere`. It costs a woken node's first writes one round trip. If the read is not answered in four, or half a second, they go on.

## Requests that land late

That fix does not stop a request that was begun before the pause, or a running node in the 3 s before it notices. No check by the sender can: a request may land at any time after it,
and the store takes no condition on another key. A segment's nonce lets a reader tell that it is another's, but the slot is taken all the same, and a delete has no nonce. Only keys that two clusters never share will do.

**The fix.** A new cluster has a random *mark*, which ends the key of everything that holds its state: `epochs/00000/0000000001.9f2c41d07be35a68`. The driver adds it to each request, and leaves keys
with another mark out of listings, so no code above `storeio` knows of it. A prefix would have done as much, but whatever lists or fails `segments/` or `packs/` would have had to change.

The mark is put where a cluster without one has its catalog's first slot. So one put-if-absent decides which kind a bucket is, among nodes and commands of any build. An earlier build reads it as a slot that is too new, and stops.
A bucket that an earlier build began has no mark and never gets one, so upgrades are as they were.

**The test.** `TestANewClusterIsNotHarmedByWhatAnOldOneStillPutsAndDeletes`, with an old cluster of either kind.

**The cost.**
- No earlier build can join or read a cluster that this one founded.
- Each start takes one more round trip, and a cluster's very first three more.
- The errors of commands such as `driftlog user set` name objects without the mark. A node's log and `driftlog verify` give whole keys.
- What an old cluster put late is never deleted. `verify` names it in a note, as it does any key without the mark.

**The mark is kept twice,** since [an independent review](../reviews/marks.md) showed that one lost object could stop every start, or hide the whole cluster. The cluster's id is the mark and then its complement.
Until that record is written, an earlier build's late put of the catalog's second slot [made another node take the bucket for unmarked](../reviews/race-flags.md).
A listing now counts only if the first slot is not as long as a mark, and no real one is so short: `TestAnEarlierBuildsLateSlotDoesNotHideAMark`. It costs no request.

## An old node of an earlier build

**How it showed.** This was `old-cluster-writes`. Such a node's puts do no harm, and nor do its deletes of keys that it has made up itself, which have no mark. But its sweeps delete keys that they have listed, and some of those ignored a mark at the end.

**The fix.** Each such key now has a form that the sweep passes over. These are all the listings that lead to a delete, in release 0.1 and in 4444092, the last build without marks:

| sweep | it takes for its own | a marked cluster's key |
|---|---|---|
| segments and seals | whatever begins with two numbers below the lane | `segments/LANE/EPOCH/sSLOT.MARK` |
| checkpoints | the same in 0.1, and later only exact keys | `checkpoints/LANE/~EPOCH/s~SLOT.MARK` |
| their parts | whatever begins with two numbers | `checkpoint-parts/LANE/EPOCH/sSLOT/PART.MARK` |
| the catalog's checkpoints | every key in the folder | `marked-catalog-checkpoints/~SLOTS.MARK` |
| packs, spills, hints of sparse packs | only exact keys | as before: the mark is enough |
| heartbeats and trials | those of nodes that are long dead, which the new cluster deletes too | no mark |

The letter keeps the order of keys, and the prefix of each lane and epoch, so whatever lists or fails `segments/00000/` works as before. The mark itself in that place lost, since it may begin with a digit.
A letter before the epoch would have changed each epoch's prefix. No form of key is safe among the catalog's checkpoints, so they have another folder, whose name ends as the old one's does.

**The tests.** `TestAnEarlierBuildsSweepLeavesANewClustersObjectsAlone` and `TestAListingShowsNoKeyThatAGetWouldMiss`.
It was also tried by hand with a real node of each of those builds, which was kept from reading the cluster's record and ran for 75 s in a new cluster's bucket. Before the fix each deleted all 21 of that cluster's segments, and its catalog's checkpoints.
Release 0.1 deleted the lane's checkpoints too. With the fix neither deleted anything of it.

**The cost.** No requests. A script that reads slots out of a new cluster's keys must drop the `s`. No build with the first form of marked keys was released, and this one does not read that form.
