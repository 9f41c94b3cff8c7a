# A pack that is nearly all trimmed is not rewritten

**This bug is open, as `trimmed-sections`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, a pack that was 99% dead stayed whole.

**The cause,** by reading. `isSparse` counts a partly trimmed section as live.

**Left to try.** Count and salvage by chunks.

**The test.** `TestSpaceComesBackWhenEachPartitionKeepsOneEvent` is expected to fail.
