# A group was out of range though it had missed only a transaction that was then aborted

**Found by** an independent test of transactions, with a stock librdkafka consumer.

**How it showed.** A producer died with a transaction open. A trim or retention deleted its event, and its successor aborted it and committed five more. A group that stood before the dead transaction was reset to the end, and skipped those five.

**The cause.** [A trim's gap](commit-at-a-deleted-marker.md) was worked out once, and an open transaction's batches counted as events.

**The fix.** The search goes on past them, and the trim records a second, *open* gap: what the first will be if every transaction that is open before the new start aborts. The fold makes it the gap at the last such abort, and drops it at any commit.
It counts those transactions, so a marker that comes between the search and the trim's commit is not missed.

| considered | why not |
|---|---|
| Stop trims at the last stable offset. | Kafka does not, and a dead producer would hold retention and DeleteRecords up for an hour. |
| Search again at the abort. | The events may be gone by then. |
| A gap for each open transaction. | A `read_committed` reader is before them all, so it has missed an event if any commits. |

**The tests.** `TestAReaderBeforeAnOpenTransactionThatIsDeletedIsInRangeOnlyIfThatAborts` has a restart between the trim and the outcome. `TestAnOpenGapHoldsOnlyIfAllItsPartsAreAborted` has the race.

**The cost.** A trim through an open transaction reads a chunk. Each partition takes 8 more bytes of memory. The fields are hints, so they need no write version: an earlier build skips them, and answers as it did.

A reader that asks while the transaction is still open is out of range, since it may have missed an event. Under `read_committed` the end is then the start, so a reset skips nothing.
