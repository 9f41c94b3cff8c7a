# cleaned-retry-wrong-time

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** In a compacted topic with LogAppendTime, the retry of a batch that has been cleaned away is acknowledged with the time of another, later batch.
That happens if the next event that survives is compressed harder than a node does it (here gzip at level 9), or is very large.

**Promise.** "A retry is acknowledged with its original's time, or with none if all the original's events have been deleted" (docs/topic-settings.md).

**Cause:** internal/kafka/api/00_produce_rewrite.go, appendTimeIn, takes a batch with no gaps for the one that holds the offset. But a pass may cover
a gap with an empty batch (Gatherer.skipTo), which reads leave out, so the first batch of the read begins after the original.

**Without the trigger.** CONTROL=1 sends the later event uncompressed. The retry then gets no time, which is right.

**Test.** `make cases RUN=cleaned-retry-wrong-time` runs `test/cases/cleaned_retry_wrong_time.py`, and expects it to fail.
