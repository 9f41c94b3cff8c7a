# KafkaJS stores events with no key twice

**How it shows.** A `send` of an idempotent KafkaJS producer is stored, in whole or in part, and the client does not get its ack, as when its node dies. Events that have neither a key nor a partition can then be in the log twice.
If the retry puts other events under sequences that are stored, the `send` fails as well, since [a batch is a retry only if its events match](../answers-to-appends.md).

**The cause** is in the client (2.2.4). It runs its partitioner at each attempt (`producer/sendMessages.js`), and that deals such events in turn, by a counter that never goes back.
So the retry has them in other partitions, with those partitions' sequences and with new timestamps. Kafka stores them twice too.

**No server can tell.** Take two histories of a topic with two partitions. In both, a producer sends event E to partition 0 at sequence 0, and its node stores it, sends an ack and dies.
In both, the producer then asks another node for Metadata, and sends it E for partition 1 at sequence 0.

1. The ack was lost with its connection. The second E is the first one again.
2. The ack arrived. The application has sent a new event with the same bytes, and the client asked for Metadata because its map had expired.

The nodes receive the same bytes at the same times. To store the second E is a duplicate in the first history. To acknowledge it without storing it loses an event in the second.
To refuse it fails a good producer in the second, whenever two of its events are alike. Only the duplicate can be undone by a reader, so the event is stored.

**Nor can a server prevent the retry, or steer it.** The client retries a broken connection without asking anyone. It would choose the same partition again only if Metadata gave just one a leader whose id is not negative.
All its unkeyed events would then go to that one. Its keyed events would need a second leader, and [several leaders lose events](l9-kafkajs-one-leader.md).

What nodes can do, they do: KafkaJS is [never nudged](../whom-to-refuse.md), and a node that stops takes all of a request or none. **No fix is left to try.**

**Test.** `TestAnEventThatIsSentAgainToAnotherPartitionIsStoredOnce` is expected to fail, as `kafkajs-unkeyed-duplicates`.
