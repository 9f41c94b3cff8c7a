# A replay of thousands of partitions makes no progress

**How it showed.** In an independent test of real processes, one consumer got 0 to 5% of 4,000 partitions in a minute, at a node of 256 MiB.

**The cause.** `Reader.locate` pins nothing, so pieces of the index evict each other before use. A test of whole nodes in virtual time had not ended after 80 s of computing, so ours has 64 partitions and a tiny cache.

**The fix.** No piece that a replay waits for has to stay in the cache. A cursor takes its ref from a page as that arrives, and a replay keeps the heads that it has asked for, within a share.
A head shows where the other partitions of its pack are, so most pages are never read. Pages that lie side by side share a get.

Admitting only as many cursors as fit was the first idea. It would read each pack once for each such set. A first version left early heads in the cache, and with a tiny one read a pack each two round trips: 4,480 of the test's 8,960 events.

**The tests.** `TestAConsumerReplaysATopicOfManyPartitions`, and on random mixes of widths, caches, stand-ins and consumers that never advance, `TestEveryConsumerThatAdvancesGetsItsEventsInOrderAndWithinTheMemoryWhateverOthersDo`.

**The cost.** Replays together may hold about a fifth of the reader's memory on top, in heads and pages, and each one page and two heads beyond that.
