# merged-search-memory

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** In a topic that merges (compression.type=zstd), a node goes far past --memory when it looks for a producer's earlier batches,
if the events compress well (here they are padded records, about 400 to 1). No fault is needed.

A chunk of a pack is 256 KiB as stored, which may be 100 MB as sent. An old retry, or the first batch of a producer's new epoch, has the node
take the whole chunk apart into one buffer that is charged to nothing, and up to 16 such comparisons and 2 searches run at once.

By default eight stock librdkafka producers write for 20 s. Later each has one event refused as too large, and so begins a new epoch, as it
also does after a timeout. HOW=retry has one scripted producer send one old batch again, to two partitions.

**Promise.** "Resident memory stays under --memory" (docs/guarantees.md, Nodes; promise 36).

**Cause:** internal/batch/rows.go, asSent (SentBy), called for a whole chunk by sieve.show in internal/log/producers/search.go.
The turns in internal/log/laneio/recaller.go (maxSearches, maxComparisons) bound memory only if a chunk stays as large as it is stored.

**Without the trigger.** CONTROL=1 sends the same events, but leaves out the refused event or the retry, and passes.

**Test.** `make cases RUN=merged-search-memory` runs `test/cases/merged_search_memory.py`, and expects it to fail.
