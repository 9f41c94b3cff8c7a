# Idempotent Sarama 1.38 stores an event twice (open)

**Found by** an independent test of clients, in [three runs of five with kills](kafkajs-overlapping-sends.md).

**The cause** is the client's, and it [does the same on Apache Kafka 4.4](../reviews/clients-defects-on-kafka.md#sarama-138). By its source:

1. Each event that fails raises the producer's epoch, and its sequences begin again. Events also fail by [the client's own assertion](old-sarama-idempotent.md).
2. When a connection breaks, the events that have no answer are put in new batches. Each keeps its sequence, but the batch gets the producer's present epoch.
3. So one with the sequence 0 begins an epoch twice. It is stored twice, and so are those behind it.

**Why the [refusal of copies](l19-new-epochs.md#the-fix) misses it.** That compares timestamps too. Unless the application has set one, Sarama reads the clock whenever it puts an event in a batch.

**Nothing was built.** The copy is just what an application sends that makes the same event again later, which `TestANewEpochMayBeginWithTheSameBytesAtALaterTimeAndReadsNothing` requires a node to take.
To set `Timestamp` on each message should let the refusal work, but that was not tried.

**The test.** `TestACopyIsRefusedThoughItsClientHasDatedItAnew` is expected to fail.
