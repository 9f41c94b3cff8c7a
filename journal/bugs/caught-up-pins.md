# Consumers that have caught up keep their last old batch pinned

**This bug is open, as `caught-up-pins`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, 256 of them held another topic's consumer up for 24 s.

**The cause,** by reading. A block stays pinned for 5 s after its consumer has left the packs.

**Left to try.** Release it once the reply is written.

**The test.** `TestConsumersThatHaveCaughtUpHoldUpNoOtherReaderOfOldEvents` is expected to fail.
