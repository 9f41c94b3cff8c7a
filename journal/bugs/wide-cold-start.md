# Small nodes with 99,000 partitions passed `--memory` after a cold start

**Found by** an independent test of limits, at commit 7108f58.

**How it showed.** Nodes of 256 MiB reached 400 MiB, and acks fell to a twentieth.

**Cause.** After a cold start a node can have each lane as a successor, as a replica, and in several chores' snapshots. Each was a full copy.
An owner also kept a map for every partition that it had appended to, at 900 bytes, and a table with one producer had room for four.

**Fix,** from [the work that was set aside](../wide-lanes.md). Copies share a partition's state until a segment changes it (`State.Share`). The owner has one map, and tables begin with one row.
A replica makes no second copy of what it loads, a sweep decodes only a checkpoint's outline, and a move takes 4,096 partitions at a time.

| three nodes of 256 MiB, 1,000 events/s, a kill and a cold start | the highest peak in each run, MiB | most live heap |
|---|---|---|
| before | 283 | |
| all but the tables | 254, and 288 on crowded cores | 182, 201 |
| now | 226, 219, 220 | 140, 139, 138 |

The collector holds such a node at 220. We had expected the sharing to be enough, but a raise of leader epochs changes every partition, and so undoes it.

Not taken: refusing replicas, and standbys that keep no state. Both make takeovers or reads later, and this case does not need them. Partitions that are all busy [still can](m3-index-roots.md#encoded-roots) take a node past its memory.

**Tests.** `TestTwoStatesShareAnIdlePartitionAndAppendToNoCommonArray`, `TestAnOwnerKeepsLittleOfAPartitionOnceItsBatchesAreCommitted`, and `TestNoSegmentChangesWhatAStateHasShared`.
Three copies of an empty partition still take 448 bytes, and the catalog charges 400. So the test of that is still expected to fail, now under `index-roots`.

**Cost.** A read follows one more pointer, and a very wide move takes more releases. The format is the same.
