# The retry of a cleaned batch got another event's append time

**Found by** an independent check of clients' requests under faults.

**How it showed.** On a compacted topic with LogAppendTime, a batch was stored, superseded and cleaned. Its retry got the right offset, and the time of the next batch that had survived.

**The cause.** A retry's time is read from the batch at its offset, and a cleaned batch covers the gap before it.

**The fix.** The time is given only if that batch still has one of the retry's events. Otherwise the answer is -1, as for a batch that has expired.

**The test.** `TestTheRetryOfACleanedBatchGetsNoOtherEventsAppendTime`.

**The cost.** Such a retry may have one batch decompressed.

## A batch that DeleteRecords has cut in two

[An independent test](../reviews/merged-batches.md#two-misses-that-merging-does-not-cause) found that its retry got -1, though some of its events were still there. The node read from the batch's first offset, which was out of range.
It now reads on from the partition's start, if that lies within the batch. `TestARetryGetsItsAppendTimeForAsLongAsOneOfItsEventsIsKept` fails without that.

A batch that is gone entirely still gets -1, which means "no time" and claims nothing false. Its time is stored nowhere else: a producer's entry has 80 bytes, and five times would add half as much again to twenty million of them.
