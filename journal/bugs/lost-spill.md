# A retry was stored again after its producer's spill was lost

**Who found it.** A review of what each failed read leads to.

**How it showed.** The store loses an object under `producers/`, or a proxy cuts it short, and retention or DeleteRecords has removed an idle producer's last batch. Its retry was then stored at a new offset.

**The cause.** The log stands in for a lost spill, and a batch that it lacked was taken for new, unless the topic had been cleaned. That was a choice of availability.

**The fix.** A log that is not whole must show the producer's last batch, or the append is left in doubt ([search.go](../../internal/log/producers/search.go)). That also holds for a transaction with an open part, whose batches DeleteRecords can remove.

**The cost.** After such a loss, a producer whose id is in that spill's range, and which has no batch left in the partition, gets timeouts there until it is restarted. The node's log names it.

**The tests.** `TestARetryOfAnExpiredBatchIsNotStoredAgainThoughItsSpillIsLost` and `TestATransactionsRetryOfADeletedBatchIsNotStoredAgainThoughItsSpillIsLost`. The first had shown nothing: it trimmed only part of a chunk, where the search still found the original.
The mutant that took a failed get of a spill for damage does no harm now, so it takes it for an empty spill instead.
