# Passes are slow on a topic that is compacted and expires too

**How it showed.** In an independent test of real processes, most partitions served a replaced value after 80 s, with a greatest lag of 2 s.

**The cause.** A pass reads up to 64 packs of the base one by one.

Each held one window of 1/64 of the retention, because a pack expired with its newest event.

**The fix.** With [ages](../ages.md) the windows have no purpose, and are gone. A small base is one pack, as on a topic that is only compacted.
Reading the 64 side by side would have kept both the mechanism and the gets.

**The test.** `TestPassesAreQuickOnATopicThatIsCompactedAndExpiresToo`.

**The cost.** Each pass writes a base of under 16 MiB whole. A pack that has mostly expired takes [a pass of its own](trimmed-sections.md).
