# The retry of a cleaned batch got another event's append time

**Found by** an independent check of clients' requests under faults.

**How it showed.** On a compacted topic with LogAppendTime, a batch was stored, superseded and cleaned. Its retry got the right offset, and the time of the next batch that had survived.

**The cause.** A retry's time is read from the batch at its offset, and a cleaned batch covers the gap before it.

**The fix.** The time is given only if that batch still has one of the retry's events. Otherwise the answer is -1, as for a batch that has expired.

**The test.** `TestTheRetryOfACleanedBatchGetsNoOtherEventsAppendTime`.

**The cost.** Such a retry may have one batch decompressed.
