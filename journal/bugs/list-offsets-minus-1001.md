# list-offsets-minus-1001

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** librdkafka's admin list_offsets gives -1001 as a partition's end, with no error, if a node is killed or frozen while it asks. That is the call which empty-watermarks advises in place of query_watermark_offsets.

**Promise.** docs/guarantees.md, "An answer that claims to be the latest covers all that was acknowledged before the question. That goes for ListOffsets". No known bug has it.

**Cause:** the client's, and Kafka 4.4 gives the same when its broker is killed. It ignores the error of a broker's whole request, as when its connection ends, and leaves those partitions as they were.
A door (door.cut in internal/door/clients.go) ends connections for a node that is merely frozen too, where a direct client would have waited for its answer.

**Without the trigger.** CONTROL=1 has no fault, and passes.

**Test.** `make cases RUN=list-offsets-minus-1001` runs `test/cases/list_offsets_minus_1001.py`, and expects it to fail.
