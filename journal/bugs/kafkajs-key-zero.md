# KafkaJS delivered aborted events, from one whose key was zero

**Found by** an independent test of applications, with KafkaJS 2.2.4 and keys that are 32-bit integers. Kafka 4.4 gives the same.

**How it showed.** Of an aborted transaction with the keys 7, 0, 8 and 9, a `read_committed` consumer got the last three.

**The cause.** The client takes any event whose key is four zero bytes for an abort's marker, without asking whether its batch is a control batch.

**The fix.** A reply to KafkaJS has one marker in place of each run of aborted batches and markers, and no list of aborts. To leave them out would have needed the skips that librdkafka and kafka-go have, since a reply with nothing in it moves no reader on.

**The first form went too far.** KafkaJS does not name itself, so an independent test's own reader passed for it, and found markers where others had read aborted events. A reply is now changed only if an aborted batch is compressed, or has that key's bytes.
`TestOnlyAnAbortedBatchThatMayHaveTheKeyZeroIsBlanked` tests that. Under `read_committed` neither the batch nor the marker reaches an application.

**The cost.** One pass over the batches' headers and the aborted batches, in a reply that has aborts.

**The test** is `TestKafkaJSReadsNoAbortedEventThoughOneHasTheKeyZero`.
