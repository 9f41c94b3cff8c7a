# KafkaJS stores events with no key twice

**How it shows.** A `send` of an idempotent KafkaJS producer is stored, in whole or in part, and the client does not get its ack, as when its node dies. Events that have neither a key nor a partition can then be in the log twice.
If the retry puts other events under sequences that are stored, the `send` fails as well, since [a batch is a retry only if its events match](../answers-to-appends.md).

**The cause** is in the client (2.2.4). It runs its partitioner at each attempt (`producer/sendMessages.js`), and that deals such events in turn, by a counter that never goes back.
So the retry has them in other partitions, with those partitions' sequences and with new timestamps. Kafka stores them twice too.

**No one request tells.** Take two histories of a topic with two partitions. In both, a producer sends event E to partition 0 at sequence 0, and its node stores it, sends an ack and dies.
In both, the producer then asks another node for Metadata, and sends it E for partition 1 at sequence 0.

1. The ack was lost with its connection. The second E is the first one again.
2. The ack arrived. The application has sent a new event with the same bytes, and the client asked for Metadata because its map had expired.

The nodes receive the same bytes at the same times. To store the second E is a duplicate in the first history. To acknowledge it without storing it loses an event in the second.
To refuse it fails a good producer in the second, whenever two of its events are alike. Only the duplicate can be undone by a reader, so the event is stored.

**Nor can a server prevent the retry, or steer it.** The client retries a broken connection without asking anyone. It would choose the same partition again only if Metadata gave just one a leader whose id is not negative.
All its unkeyed events would then go to that one. Its keyed events would need a second leader, and [several leaders lose events](l9-kafkajs-one-leader.md).

What nodes can do, they do: KafkaJS is [never nudged](../whom-to-refuse.md), and a node that stops takes all of a request or none.

## A refusal that makes the client tell

The proof leaves out a fourth answer: an error that may be retried. The client then deals the events on, and in the end to their first partition. There the sequence tells the two histories apart.
Dealing in turn keeps each batch whole, so its digest is the same in every partition.

**The fix.** A request of idempotent KafkaJS with unkeyed events is compared if, within the last minute, its connection's last request was left in doubt or stored in part, or some node has failed and the connection has had no ack.
The node asks the topic's owners for the digest of that producer's last batch in each partition. A batch that matches another partition's, and not its own, gets REQUEST_TIMED_OUT with all its request.
One that comes to the same partition again is taken, since its application has chosen that one. An orderly stop starts no comparison.

In a trial with the real client and eight partitions, a node was killed before its ack was read. Before, both events of that send were stored twice, and two later sends failed as out of order. Now all were stored once, with no error.

**The first form did harm.** It compared a batch with every partition's last, and always asked for a retry. In an independent test with 24 partitions and 20 distinct values, one kill stalled 8 to 13 of 20 producers for over 10 s, and failed their sends.
Now only the five partitions count from which a retry could have come. A producer two of whose last batches are alike is not compared at all. And if five retries cannot bring the batch round, the send fails at once, with UNKNOWN_SERVER_ERROR.

**The cost.** Such a request waits for one more round trip to the store, and is refused if an owner of the topic stays silent for 5 s. Coming round takes the client up to 10 s of its own pauses.
On more than five partitions, a send that was stored twice and succeeded is now mostly stored once and fails. Its later sends to that partition are then out of order, as they were before. Just after a fault, so can a new send whose events equal those of one of the last five.

**What is left.**

- A connection that merely breaks, or a node that has started since the failure. The same bytes come from a producer that connects for each send of one value, and comparing those would fail sends with nothing wrong.
- A later send that is acknowledged before the retry. Comparing for longer would keep refusing a producer that has few distinct values.
- A batch that mixes keyed and unkeyed events, since a retry parts them, and a producer that often repeats itself anyway.
- An owner of an earlier build, which tells no digest.

**Tests.** `TestKafkaJSOnManyPartitionsIsRefusedAtOnceAndOnlyWhatCouldBeARetry`, `TestAnEventThatKafkaJSDealsAgainAfterAFaultIsStoredOnce` and `TestANewEventOfKafkaJSThatIsLikeTheLastIsStored`.
`TestAnEventThatKafkaJSDealsAgainAfterABrokenConnectionIsStoredOnce` is expected to fail. It replaces a test of one lane, which no fix at the front could pass.
