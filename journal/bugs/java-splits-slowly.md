# A Java producer that splits its batches times out

**Found** by an independent test of clients. It is open, as `java-splits-slowly`.

**How it showed.** A topic had `max.message.bytes=10000`, and stock Java 4.4 sent 8,000 events of 1 KB to one partition. About 3,000 timed out after 120 s, with no fault. Kafka stored all in 9 s.

**Cause,** from what we know of the client, and not traced. Java splits a batch that is refused as too large. A batch that already has a sequence is sent only once it is the partition's oldest in flight, so the parts go one at a time.
Each waits for a put, which makes about 40 events a second. Kafka's acks take a millisecond or two.

| considered, and not built | why not |
|---|---|
| Acknowledge a part sooner. | It is not yet stored. |
| Store the large batch as it is. | The limit is what protects the topic's readers and mirrors. |
| Split it in the node. | A retry of the whole would have to be known by its parts, and the documents promise MESSAGE_TOO_LARGE. This is the one that is left to try. |

**Test.** `TestJavaDeliversABurstWhoseBatchesItHasToSplit`, which also shows that a smaller `batch.size` avoids it.
