# Small nodes with 99,000 partitions pass `--memory` after a cold start (open)

**Found by** an independent test of limits, at commit 7108f58.

**How it showed.** Nodes of 256 MiB reached 400 MiB, and acks fell to a twentieth.

**Cause.** Loading a checkpoint and copying a lane's state are charged to nothing, and a node makes several copies at once.

**Not tried on this code.** [Work that was set aside](../set-aside/wide-lanes.md) shares the partitions' states between copies, and keeps roots encoded, which would also mend `index-roots`. It rests on another way of counting memory.

**Test.** `TestANodesCopiesOfAPartitionFitWhatTheCatalogChargesForIt`, which is expected to fail. It shows the copies, and not a whole node's peak.
