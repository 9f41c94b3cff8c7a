# L19: a batch that is sent again in a new epoch is stored twice

**How it shows.** After a delivery timeout, Java and librdkafka begin a new epoch, and send their other unanswered batches again from sequence 0. Those that had been stored are stored twice. Kafka does the same. franz-go got there by using a sequence again, which [is prevented](l1-false-acks.md).

**What the clients do.** We read the sources of librdkafka 2.15 and of Java's producer. Neither asks a broker for the new epoch, so no server can refuse it or learn its reason.

- librdkafka raises its epoch when any queued event times out, in any partition (`rd_kafka_toppar_producer_serve`). Once nothing is in flight, each partition's oldest queued event gets sequence 0 (`rd_kafka_toppar_pid_change`), whether or not it was sent before.
- Java raises it when a batch gets an error or loses its connection after its deadline (`Sender.completeBatch`). It then numbers that partition's unanswered batches from 0 (`TransactionManager.bumpIdempotentProducerEpoch`), and new ones after them.

So sequence 0 goes to the oldest event that the client has no ack for, and no request says which acks it has had.

**No server can tell, once an ack may have been sent.** Take two histories. In both, a producer sends event E at the end of epoch 0, and the server stores it and sends an ack. In both, the connection breaks, another event times out, and the producer then sends E at sequence 0 of epoch 1.

1. The ack was lost with its connection. The second E is the first one again.
2. The ack arrived just before the connection broke. The second E is a new event with the same bytes, and with the same timestamp, which the application sets.

The server receives the same bytes at the same times. To store the second E is a duplicate in the first history. To acknowledge it at the first one's offset loses an event in the second.
To refuse it makes the client fail an event that is stored, or begin yet another epoch. Only the loss cannot be undone by a reader, so the batch is stored.

**Nor can it tell if no ack was ever sent.** Say that E was stored, and only ever answered with a timeout. Another producer then gets an ack for F, behind E. Again E comes at sequence 0 of epoch 1.

1. Another event timed out, and this is E again.
2. E itself timed out, and the application was told so. Later, perhaps because it has read F, it makes a new event with the same bytes and timestamp.

To acknowledge it at E's offset puts the new event before F, which was acknowledged before it was sent. If F has the same key, the newer value is lost to compaction and to every reader that keeps the last.

**One case could be answered safely:** no node ever sent an ack for E, and nothing is behind E in its partition. Then both histories have a true answer at E's offset, since an event that timed out may be absent.
But an owner cannot know the first half. The ack is sent by the client's node, after the commit, and a node that freezes or dies cannot say whether it did. Each node would have to store that it is about to send an ack, which adds a write to every append,
and would still be in doubt of the last ones before it failed. That leaves a producer that is alone in its partition, with nodes that never fail, and only if its client builds the same batch again. We did not build it.

**Test.** `TestABatchThatIsSentAgainInANewEpochIsStoredOnce` is expected to fail, as `new-epoch-duplicates`.
