# A small node sought wrongly in a batch that a larger one had taken (narrowed)

**Found by** an independent test of limits. A node of 2 GiB took a zstd batch of 55 events of 1 MB from stock librdkafka, and was restarted with 256 MiB.
A seek for the time of event 54 then gave offset 0 with no error, and compaction stopped at that batch, so that a deleted value was still served.

**Cause.** One number limited both the memory that opens a batch and the length of its records, for stored batches as for new ones. A seek that hit it answered with the batch's start, on purpose: "too early, but never too late".

**Fix.** A stored batch may be 64 MiB long on any node, and only the codec's memory is limited. Appends are refused as before. A seek that cannot open a batch fails.

**What is left.** One snappy block, a zstd match or a key that is longer than the node's limit cannot be read within its memory, so the seek and the pass fail. That is open as `batch-of-a-larger-node`.
Reading it all the same would break `--memory`, and a pass that skipped it could drop a tombstone and keep the value.

**Cost.** A small node may decompress up to 64 MiB of a stored batch where it gave up sooner.

**Tests.** `TestASmallNodeSeeksInAndCleansALongBatchThatItWouldNotTake` fails without the fix, and the test that found it passes.
`TestSearchPassesOverNoBatchThatItCannotOpen` wanted the batch's start, and now wants the error. `TestASmallNodeOpensABatchWithAMatchBeyondItsMemory` is expected to fail.
