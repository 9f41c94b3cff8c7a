# librdkafka's close() commits past unread events of a transactional topic

**This bug is open, as `close-skips`. No fix has been tried yet.**

**How it showed.** In an independent test of clients, a confluent-kafka consumer polled 3 of 20 events in ten transactions, and closed. Its commit was the partition's end.
That held for releases 2.6.1, 2.16.1 and 2.17.0, under both group protocols, and on Kafka 4.4 too. Without transactions the commit was right.

**The cause** is in the client, and partly inferred. It stores the offset of each marker that it takes from its queue of fetched events. `close()` drains that queue, drops the events, and commits the last marker's offset.

**Left to try.** A node cannot tell that commit from a true one, but it decides what is in the queue. Give such a client an empty batch in place of each marker and, under `read_committed`, of each aborted batch.
Its commits would then stay one short of the end. Ending a reply at a marker is not enough, since the client fetches ahead. The same filter would serve [kafka-go](kafka-go-reads-aborted.md).

**The test.** `TestLibrdkafkaCommitsNothingUnreadOfATransactionalTopicWhenItCloses` is expected to fail.
