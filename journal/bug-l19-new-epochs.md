# L19: a batch that is sent again in a new epoch is stored twice

**How it shows.** After a delivery timeout, Java and librdkafka begin a new epoch, and send their other unanswered batches again from sequence 0. Those that had been stored are stored twice. franz-go before 1.20.7 gets there by using a sequence again. Kafka does the same.

**No server can fix it.** Take two histories. In both, a producer sends event E at the end of epoch 0, and the server stores it and sends an ack. In both, another event times out, and the producer then sends E at sequence 0 of epoch 1.

1. The ack was lost with its connection. The second E is the first one again.
2. The ack arrived just before the connection broke. The second E is a new event with the same bytes, and with the same timestamp, which the application sets.

The server receives the same bytes at the same times, since no request says which acks its client has had. To store the second E is a duplicate in the first history. To acknowledge it at the first one's offset loses an event in the second.
To refuse it makes the client fail an event that is stored, or begin yet another epoch. Only the loss cannot be undone by a reader, so the batch is stored.

The second history is rare, but a guess would not catch much either: librdkafka builds new batches from what is left, so their digests differ.

**Test.** `TestABatchThatIsSentAgainInANewEpochIsStoredOnce` is expected to fail.
