# A replay of thousands of partitions makes no progress

**This bug is open, as `wide-replay`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, one consumer got 0 to 5% of 4,000 partitions in a minute, at a node of 256 MiB.

**The cause,** by reading. `Reader.locate` pins nothing, so pieces of the index evict each other before use. A test of whole nodes in virtual time had not ended after 80 s of computing, so ours has 64 partitions and a tiny cache.

**Left to try.** Pin what a cursor has asked for, and admit only as many cursors as fit.

**The test.** `TestAConsumerReplaysATopicOfManyPartitions` is expected to fail.
