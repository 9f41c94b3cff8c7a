# Passes are slow on a topic that is compacted and expires too

**This bug is open, as `windowed-pass`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, most partitions served a replaced value after 80 s, with a greatest lag of 2 s.

**The cause,** by reading. A pass reads up to 64 packs of the base one by one.

**Left to try.** Read them side by side.

**The test.** `TestPassesAreQuickOnATopicThatIsCompactedAndExpiresToo` is expected to fail.
