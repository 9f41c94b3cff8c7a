# A Produce request of over 32,768 topics and partitions was never answered

The node closed its connection, and the client sent the same request again. Java's and librdkafka's requests are too small for that by default. franz-go can get there if it has events for that many partitions at one node.

**Cause.** The limit bounds a request's memory, at 256 bytes an entry, and was the same for every node.

**Fix.** It is now what fits in the node's room for large requests, and no less than before. With the default memory that is more than a cluster has partitions. Such a request waits for that room, as before.
The test is `TestAProduceOfAllTheClustersPartitionsIsAnswered`.

**A small node** still closed the connection. It now takes the entries that fit, and gives the rest REQUEST_TIMED_OUT straight from the request's bytes, keeping nothing for each.
franz-go before 1.20.7 hears nothing of those, [as of any batch that it must send again](l1-false-acks.md). No later batch passes one of them: without idempotence the connection stores no more and is closed after the reply,
and with it no later batch counts as its producer's oldest. A request that is larger than all memory had a second limit, of 512 KiB for all but its batches. That is now a third of the memory for requests, which is enough to name all that fits the node's catalog.
A request that names more than twice a cluster's partitions is no client's, and is still refused.

The tests are `TestASmallNodeAnswersAProduceOfVeryManyPartitions` and the three after it.

**Cost,** which was not measured. The reply to such a request can take 7 MB more than its room, and there is only one at a time. A producer without idempotence connects again after each.
