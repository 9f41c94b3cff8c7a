# An independent review of the fixes for memory

**Found and fixed.** See [groups](../bugs/m2-groups-memory.md) and [index roots](../bugs/m3-index-roots.md).
- A classic rebalance never ended if its assignments were large and its leader was slow.
- Groups with commits could not join once full nodes first heard of each other.
- `driftlog verify` waited for each partition's pages in turn: 32 s in place of 2, for 300 partitions and 50 packs.

**Tried, and nothing lost.** The simulator and the zombie tests never make a page early. With roots forced to 2 refs and walks to 4 KiB, 100 seeds and both zombie tests at every step passed.
The other tests of `test/history` then lose no event. Some fail on the shape of a root, or on these costs: fewer merges, a get or two for retention, retention that waits while pages cannot be read, and, with the small walks, slow sweeps.
A page is written once, with the pack that has its last section. Earlier builds skip a statement's odd tags, as 31 is. The limit on a greedy group only ever gives room to others.

**Read, and not shown.** Growth that was put off counts as taken at other nodes for up to 10 s, so near the limit they may refuse what would fit. A sweep keeps only 4 MiB of sparse packs' heads, so wide packs are rewritten more slowly.

**Changes to tests.** `TestTheRootsOfManyBusyPartitionsFitASmallNode` and `TestOneGroupsMembersLeaveRoomForANewGroup` are as strict: each has its old case as a plain failure. `TestTheShortestRootsOfAFullCatalogFitASmallNode` expects one narrow symptom.
The changes to `base_test.go`, the groups' rig and a comment check the same as before.
