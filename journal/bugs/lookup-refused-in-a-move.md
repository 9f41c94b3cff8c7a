# A living node refused to tell a partition's end while the partition moved

**Found** while tracing a failure of `TestQuixStreamsCountsExactly` in CI, during the work that was set aside. This is a port of that fix.

**How it showed.** Quix Streams asks once for each new partition's ends, and exits with `PartitionAssignmentError` if that fails. librdkafka hands it a refusal and does not retry.
A bare client that asked without a pause got NOT_LEADER_OR_FOLLOWER in 7 of 10 clusters as their lanes merged, two minutes after the start, with no fault.

**Cause.** Between a partition's release and its adoption, and while its lane is handed over, no lane answers for it. Kafka refuses too when a leader moves, but Driftlog moves partitions unasked.

**Fix.** [A lookup](../../internal/serve/reading/lookup.go) waits up to 2 s for the move or the hand-over.

| a lookup waits for | clusters | refusals |
|---|--:|---|
| nothing | 21, of which 12 ran for two minutes | 7, all at the merge |
| a move | 24 | 4, all within seconds of a kill. The one that we traced was at a hand-over. |
| a move or a hand-over | 12 | 0 |

We did not answer by tracing the partition through the store, as for one that has no owner: every node that is asked would load replicas of two lanes.

**Tests.** `TestEveryNodeTellsAPartitionsEndWhileLanesMerge` failed 5 of 5 runs without the fix, and `TestEveryNodeTellsAPartitionsEndWhileItsLaneIsHandedOver` 3 of 5.

**Cost.** A ListOffsets that is refused all the same is refused 50 ms later, or up to 2 s later if a move hangs.
