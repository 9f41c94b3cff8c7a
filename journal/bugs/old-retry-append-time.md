# An old retry was refused under LogAppendTime

**This bug is narrowed, and still open** as `old-retry-far-back`. It was found by an independent test of retries, with a raw client.

**How it showed.** Ten batches had falling timestamps. Retries of the first five got OUT_OF_ORDER_SEQUENCE_NUMBER, though their events were in the log.

**The cause.** A search ended at the first later sequence with an earlier timestamp, which it took for a producer that had [begun again](h13-endless-searches.md).

**The fix.** It now draws that conclusion only after twelve reads of up to eight chunks each. The test is `TestAnOldRetryGetsItsOffsetUnderLogAppendTimeThoughTimestampsFall`.

**The cost.** A producer that begins again waits for those reads, about a second, before it is refused.

**What is left.** A retry from further back is still refused. Never ending the search would cure that, and bring back a worse bug: stock franz-go waited for minutes while a gigabyte was read.
