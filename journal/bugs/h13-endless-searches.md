# H13, H25: a search of the log never ended, and its batches held up all appends

**How it showed.** franz-go purged a topic and began again at sequence 0. The owner searched the gigabyte between its batches, gave up after a minute, and began afresh for the next retry. A true late retry under LogAppendTime
could do the same. And 60 MB of stale batches, each waiting for a search, took all of a node's memory for requests.

**Cause.** A search had a deadline and kept nothing past it. It had one of the node's two turns throughout, and its appends waited with it.

**Fix.**

- A search goes on while it gets somewhere and its batch keeps coming. After a failed read it goes on from where it was.
- Searches take turns of half a second, and only two of a partition's wait for the node's turns ([search.go](../../internal/log/laneio/search.go)).
- Batches wait for 3.5 s at most, and 2 MiB of them in a lane. The others get REQUEST_TIMED_OUT, and a later try gets what was found ([recall.go](../../internal/log/lane/recall.go)).
- A search that has no time to go by ends at a later sequence that was made earlier, if the batch is older than its producer's last five and its client is not Java. That is a new start, and no other client waits for so old a retry.

**Tests.** `TestASearchThatTakesMinutesComesToAnEnd`, `TestLongSearchesHoldUpNoShortOneAndEndOnceNobodyAsks`, `TestBatchesThatWaitForASearchKeepLittleMemory`, `TestAProducerThatBeginsAgainDoesNotWaitForTheLogToBeRead`.

**Cost.** A late retry may be sent once more. A search that stands in for a lost spill still has its minute, and its batches still wait, since nothing else keeps its answer.
