# `verify` passed a copy of a running cluster whose transactions were torn

**Found by** an independent test of restores.

**How it showed.** A bucket was copied in the order of its keys while transactions committed on two lanes. `verify` passed the copy, and a cluster on it served one half of about a tenth of them.

**Cause.** Each lane is copied as of another moment, and each is sound by itself. Nothing in one lane said how far another had come.

**Fix.** Each frame of messages about transactions begins with how far its sender's lanes have committed. A partition's owner also sends the coordinator such a frame before it acknowledges a batch.
A segment with a marker or a transaction's record stores what its node knows, as the lane's *needs*, and checkpoints keep them. `verify` names a lane that ends before what another needs.
A node that has never seen a lane with an owner reads the others' needs before it takes or serves that lane, and refuses it as one that has lost its end. `transactional/LANE` says which lanes have any, so other clusters read none.

| option | why not |
|---|---|
| Compare producers' epochs with the coordinator's records | A coordinator forgets a part once its marker is committed, so nothing shows a partition that is behind. |
| Go by the milestones | They are copied at yet another moment, in key order before the segments. |
| Each lane checks its own needs, and refuses itself | The short lane would be taken over, and its offsets given out, so that putting the rest back could mend nothing. |
| Refuse every copy of a cluster that had not stopped | A copy cannot be told from a bucket whose nodes have crashed. |

**Tests.** `TestVerifyFailsACopyThatHasHalfOfATransaction`, with either lane behind, and a node on the copy. `TestOnlyATransactionsRecordsNeedOtherLanesAndCheckpointsKeepThat`, `TestAMessageAndANoticeTellHowFarTheSendersLanesHaveCommitted`.

**Cost.** About six bytes for each other lane in such a segment, and a small frame to each coordinator for each segment with transactional batches. No commit waits longer.
Each node lists once more at its start. When a cluster with transactions starts from nothing, its nodes first read those lanes, which takes three or four round trips for each eight. The fields are hints, which 5b3c11be skips.

**What an independent test of the fix found.** An operator who has only a short copy deletes `transactional/`. But owners put it back and kept their needs, so the lane was refused at the next cold start.
An owner whose lane has needs and is not listed now drops them, by a record in its chain: `TestALaneDropsItsNeedsOnlyIfAnOperatorHasWaivedThem`.

## A batch of which the coordinator had not heard

Nothing waits for the frame that precedes an ack. If it was lost, or the coordinator changed, the commit's record lacked that batch until the part's owner said that its marker was committed.
A copy with the coordinator's lane from that tenth of a second, and the partition's from just before the batch, passed.

**The fix.** Before it records a commit, the coordinator *calls the roll*: it sends Check to each part's owner, which answers from memory. That answer's frame has its progress, and a new owner's begins at its open record.
A node of 5b3c11be answers too, after a round trip to the store.

The first form was set aside unsimulated, and had three faults.

| fault | found by | mend |
|---|---|---|
| A commit waited for the owner of a deleted topic until its transaction timed out. | reading; the simulator failed 2 of 60 runs until this and the next were mended | Such a part counts as present. |
| A commit that came in time was timed out as soon as its partition had an owner again. | reading | No part times out while a commit waits. |
| It checked its permit again after the wait. A deputy's lasts about a second, so any takeover gave NOT_COORDINATOR. | reading | It needs none: a waiting commit is dismissed when its transaction ends. |

**The tests** are those of roll_call_test.go. They replace an expected failure of the courier's, which lost a notice: that can still happen, and no longer matters.

**The cost.** Each commit takes one more round trip between nodes. While one of its partitions has no owner it is not recorded, so readers of its other partitions wait too. Its producer waited before as well.

## What is left

Transactions that nodes of 5b3c11be handled record no needs. A node, unlike `verify`, also misses the needs of a lane whose `transactional/` object is not in the copy, or that the store will not serve. It warns of the second.
So the documents still ask for a copy of a stopped cluster, and for `verify`.
