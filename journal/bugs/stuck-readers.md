# Consumers that repeat one old fetch starve the others

**This bug is open, as `stuck-readers`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, 32 of them starved another topic's consumer for as long as they stayed.

**The cause,** by reading. `dropLongestHeld` spares each replay's last cursor.

**Left to try.** One invariant of progress for the planner, with [wide replays](wide-replay.md).

**The test.** `TestConsumersThatEachRetryOnePartitionStopNoOtherReaderOfOldEvents` is expected to fail.
