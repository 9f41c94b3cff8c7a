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

## What is left

Nothing waits for the frame that precedes an ack. If it is lost, or the coordinator changes, the commit's record lacks that batch until the part's owner says that its marker is committed.
A copy with the coordinator's lane from that tenth of a second, and the partition's from just before the batch, passes. `TestAShardHearsOfABatchThoughItsFirstNoticeIsLost` is expected to fail.

**A fix is written, and [set aside](../set-aside/commit-hears-its-parts.patch) until the simulator has run it.** Before it records a commit, the coordinator sends Check to each part's owner, which answers from memory. That answer's frame has its progress.
It passes the coordinator's unit tests, and an earlier form passed the transactions' tests in virtual time. It costs each commit a round trip between nodes.
While one of its partitions has no owner a commit is not recorded, so its other partitions wait too, and it aborts if that outlasts its timeout.

A node, unlike `verify`, also misses the needs of a lane whose `transactional/` object is not in the copy, or that the store will not serve. It warns of the second.
