# A survivor that was compressed very hard outgrows its batch

**This bug is open, as `survivor-outgrows`.**

**How it showed.** It was left by [an earlier fix](cleaned-batch-size.md). In a test, a zstd batch of 100 kB lost a tiny event, and came out at 200 kB.

**The cause.** The survivor is compressed anew, and the node's encoder looked back only 1 MiB.

**What was tried.** A survivor that would grow now gets a window of 8 MiB, as Kafka's clients have at level 19. That mends `TestASurvivorIsCompressedWithAsWideAWindowAsStockClientsHave`, and fails for matches from further back.
A window as wide as the event would bring back [the excess of memory](cleaning-large-events.md), and a producer can always have a better encoder.
Keeping the batch whole would let a replaced value outlive its tombstone, and one event cannot be split.

**The test.** `TestNoSurvivorOutgrowsItsBatch` is expected to fail.
