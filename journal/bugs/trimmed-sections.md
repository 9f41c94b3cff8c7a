# A pack that is nearly all trimmed is not rewritten

**How it showed.** In an independent test of real processes, a pack that was 99% dead stayed whole.

**The cause.** `isSparse` counts a partly trimmed section as live.

**The fix.** Released chunks count as dead, and a rewrite puts one stand-in in their place. A base's first pack gets a pass to itself once the start is past its middle.

A shorter section was the obvious way, but commit 5b3c11be takes a rewrite with another first offset for damage. Its `verify` says the same of an empty batch in the log.
It never follows a stand-in that the start has passed.

**The tests.** `TestSpaceComesBackWhenEachPartitionKeepsOneEvent`, `TestASectionIsRewrittenOnceForEachHalfThatIsTrimmed` and `TestSpaceComesBackWhenMostOfABaseHasExpired`.

**The cost.** A pack that is trimmed slowly is copied about once in all. The chunk that holds the start stays whole: 256 KiB and one batch.
