# The greatest timestamp was not found behind an open transaction

**Found by** an independent check of clients' records under load.

**How it showed.** A partition had a committed event, and a newer one in an open transaction. ListOffsets for MAX_TIMESTAMP under `read_committed` answered -1.

**The cause.** `trySeeks` found the greatest timestamp up to the log's end, and then dropped an answer that was not stable.

**The fix.** The search ends at the stable offset. It opens the run, or the pages and the chunk, that this offset cuts in two, as it did for the partition's start.
That may cost one more get for each level of the index. As on Kafka, an aborted event can still be the answer.

**The tests.** `TestTheNewestCommittedTimestampIsFoundBehindAnOpenPart`, and for packs `TestSearchesAgreeWithReadingEveryEvent`, which now has 2,000 searches with an end.
`TestForReadCommittedASeekByTimeFindsNothingFromTheFirstOpenTransactionOn` asserted the old answer on real nodes, and now wants the committed event.
