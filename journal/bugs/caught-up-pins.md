# Consumers that have caught up keep their last old batch pinned

**How it showed.** In an independent test of real processes, 256 of them held another topic's consumer up for 24 s.

**The cause.** A block stays pinned for 5 s after its consumer has left the packs.

**The fix.** The reader is told when a reply has been written. The blocks that were in it whole are given up as soon as another replay needs the memory.
Releasing them at the consumer's next fetch would have missed those that make none.

**The test.** `TestConsumersThatHaveCaughtUpHoldUpNoOtherReaderOfOldEvents`.

**The cost.** A goroutine and the reader's lock, once for each reply that has old events.
