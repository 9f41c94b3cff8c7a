# Copies of producer tables took a small node past `--memory`

**How it showed.** CI refused a commit: in `TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten`, a node with `--memory 128MiB` reached 129 MiB. On crowded cores it did so in about one run of six.

**The cause.** There were two.

1. The tail gave way only to what a collection had found live, and grew back after the next. A checkpoint and a round of spills copy the producer tables, which took about 25 MiB for a moment.
   So each such moment found the tail full, and the live heap reached Go's limit.
2. A table was one slice. It was copied whole whenever it grew by a tenth, again when it shrank, and twice for a checkpoint. With one large table, the node allocated 37 MiB during one collection that was short of processor.

**The fix.** The tail leaves room for three copies of the tables that the node owns, up to 32 MiB, before any is made ([heap.go](../../internal/admission/ledger.go)). That room does not make a node short of memory.
A table is [blocks of 2,048 entries](../../internal/log/producers/rows.go), of which only the last is ever copied. What is to be spilled is copied once, and so is a table that is most of a checkpoint.

| peak in MiB, with 1 and 64 partitions | 8 floods on 4 cores | 10 floods on 4 cores that others used too |
|---|---|---|
| before | 111 to 135; 5 of 32 over | not run |
| with the first part | 101 to 111; 0 of 32 | 102 to 128; 1 of 50 |
| with both | not run | 99 to 115; 0 of 50 |

Each node had twelve threads, as in CI. The test's limit and load are as they were.

**The tests.** `TestTheTailLeavesRoomForCopiesOfProducerTablesBeforeTheyAreMade` and `TestALargeTableGrowsWithoutBeingCopied`.

**The cost.** A node of 128 or 256 MiB with very many producers has a smaller tail: its packs are smaller, and its readers go to the store sooner. The flood took no longer. No format changed.

**What it does not change.** Go's limit is a soft one. The node keeps about 20 MiB between that and `--memory`, for a collector that is late.
