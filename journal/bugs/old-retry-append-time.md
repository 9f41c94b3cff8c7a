# An old retry was refused under LogAppendTime

**This bug is fixed,** but for the retry of a producer's first batch that is dated ahead of the clock. It was found by an independent test of retries, with a raw client.

**How it showed.** Ten batches had falling timestamps. Retries of the first five got OUT_OF_ORDER_SEQUENCE_NUMBER, though their events were in the log.

**The cause.** A search ended at the first later sequence with an earlier timestamp, which it took for a producer that had [begun again](h13-endless-searches.md).

**What was tried.**

| attempt | |
|---|---|
| Ignore that sign for the first twelve reads. | The sign may not come again, so a producer that had begun again waited for 995 gets. Never ending the search would do the same. |
| Remember the sign, and end the search after twelve reads. | The case above passes, as does the test of new starts. A retry from 1,800 segments back is still refused. Kept. |
| Take it for a sign only if the retry's timestamp is after the time at which that later batch was stored. | A retry was made before its followers were stored, and a new start after. So the retry from 1,800 segments back is found, and the test of new starts passes. Kept. |
| Take it for a sign only if the batch has the sequence 0. | A new start has that, and franz-go 1.18.1 to 1.22.5 send nothing behind it until it has an ack. Three of ten retries that were dated ahead had been refused, and now none. Kept. |

**The tests.** `TestAnOldRetryGetsItsOffsetUnderLogAppendTimeThoughTimestampsFall` and `TestAnOldRetryFromFarBackGetsItsOffsetThoughItIsDatedAhead`.

**The cost.** Under LogAppendTime, a producer that begins again waits for twelve reads before it is refused. If its timestamps are old, or it goes back to another sequence than 0, it waits for the whole search.

**What is left.** A retry of the sequence 0 from far back, whose timestamp was in the future, looks just like a new start until the log has been read. `TestAnOldRetryOfAFirstBatchGetsItsOffsetThoughItIsDatedAhead` shows it.
Only the whole search can tell them apart, and that held stock franz-go up for minutes with nothing wrong. Any other error than this one would keep franz-go from beginning its new epoch.
A digest of each producer's first batch would tell them apart too. We did not build that: every producer of every partition would carry it, and an owner of 5b3c11be would drop it.
