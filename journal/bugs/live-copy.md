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
A copy with the coordinator's lane from that tenth of a second, and the partition's from just before the batch, meets all its needs. `TestAShardHearsOfABatchThoughItsFirstNoticeIsLost` is expected to fail.

A node, unlike `verify`, also misses the needs of a lane whose `transactional/` object is not in the copy, or that the store will not serve. It warns of the second.

## What `verify` does about that

In that tenth of a second the shard still has the part's record, since it forgets one only when the marker is confirmed, and by then it has the need. So `verify` names each part of a committed transaction that the shard still has, unless its partition shows the marker.
`TestVerifyNamesEachPartOfACommitWhoseMarkerIsNotInTheCopy` copies simulated buckets just after commits, and those have no needs at all.

It is a note, and fails the audit only with `--copy`. A bucket whose nodes run or have crashed has such parts too and is sound, and nothing in it says that it is no copy. For the same reason a node cannot refuse one, so the bug stays listed. `recover` drops such a transaction.

## A roll call, tried and taken out

Before it recorded a commit, the coordinator sent Check to each part's owner, which answered from memory in a frame with its progress. The code is [set aside](../patches/commit-hears-its-parts.patch).
Its first form failed 2 of 60 simulated runs. With three mends it passed 2,000, and the tests of whole clusters. An independent reading then found two more faults, which no simulated client could meet.

| fault | |
|---|---|
| A commit waited for the owner of a deleted topic until its transaction timed out. | mended |
| A commit that came in time was timed out as soon as its partition had an owner again. | mended while the commit waited |
| It checked its permit again after the wait. A deputy's lasts a second, so a takeover gave NOT_COORDINATOR. | mended by dropping the check |
| A waiting commit is put off every 3 s, and its transaction could time out in the client's backoff. | not mended |
| **A waiting commit could take in part of the next transaction.** franz-go up to 1.20.7 goes on in the same epoch once it has given a commit up. Its next batch joins a part that is still open, and under KIP-890 never reaches the coordinator. | not mended |

The last two come of the wait itself: a commit that is recorded as it arrives has neither. They would tear or end transactions in an ordinary failure, to protect a copy that the documents tell users not to make.
A short bound on the wait would narrow both, and leave this bug too. Left to try: have a part's owner hold further batches once it has answered, until it hears the outcome.
`TestACommitThatItsProducerHasGivenUpTakesInNothingOfTheNextTransaction` fails if a commit waits.
