# merge-encoders-memory

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** On a host with many cores, a node goes past --memory while it merges batches for a topic with compression.zstd.level of 6 or more.
No fault is needed, and about 6 MB/s of ordinary JSON will do. GOMAXPROCS=64 stands for such a host, or for a container with no limit on its processor.

**Promise.** "Resident memory stays under --memory" (docs/guarantees.md, Nodes; promise 36).

**Cause:** internal/log/laneio/merge.go gives merges a turn for each core (mergers), and each turn keeps a zstd encoder of several megabytes
(internal/batch/level.go, openAt). Unlike the turns to recompress, which batch.LimitInflation cuts down, their number does not follow --memory.

**Without the trigger.** CONTROL=1 leaves the level at its default, and passes. CONTROL=cores keeps the level and gives the node 4 cores, and passes too.

**Test.** `make cases RUN=merge-encoders-memory` runs `test/cases/merge_encoders_memory.py`, and expects it to fail.
