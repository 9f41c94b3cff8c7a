# A survivor that was compressed very hard outgrows its batch

**This bug is open, as `survivor-outgrows`.**

**How it showed.** It was left by [an earlier fix](cleaned-batch-size.md). In a test, a zstd batch of 100 kB lost a tiny event, and came out at 200 kB.

**The cause.** The survivor is compressed anew, and the node's encoder looked back only 1 MiB.

**What was tried.** A survivor that would grow now gets a window of 8 MiB, as Kafka's clients have at level 19. That mends `TestASurvivorIsCompressedWithAsWideAWindowAsStockClientsHave`, and failed for matches from further back.
So a larger survivor now gets a window as wide as itself (`TestASurvivorIsCompressedWithAWindowAsWideAsItself`). To keep [its memory](cleaning-large-events.md) bounded, that is at most half of what the node would decompress, or 32 MiB. One encoder has it at a time, and is not kept.
The producer's own window would be no better: it may state 128 MiB for any event.

**What is left.** A producer can always have a better encoder. 500 kB of text at the highest level of Go's grows by 2 kB.
Keeping the batch whole would let a replaced value outlive its tombstone, and one event cannot be split.

**The test.** `TestNoSurvivorOutgrowsItsBatch` is expected to fail.
