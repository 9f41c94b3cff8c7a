# An aiokafka producer never recovered from an outage

**How it showed.** An [independent review](../reviews/dates-and-members.md) made the store hang for 45 s. An idempotent aiokafka 0.14 producer got no more acks: every event failed with OutOfOrderSequenceNumber.

**The cause.** With idempotence, aiokafka retries a refused batch for ever. But if Metadata says that the partition has no leader, it drops a batch that is older than `request_timeout_ms`, which is 40 s.
That batch has its sequences, and the client never begins a new epoch. So every later batch follows a gap, and a node is right to refuse it. The first failure came at 40.0 s, with LeaderNotAvailableError.

**The fix.** aiokafka is never told that a partition has no leader. The node that answers names itself, and refuses the batch with an error that the client retries.
In the same outage the producer then had all 232 events acknowledged, the first 0.9 s after the store was back. The test is `TestAiokafkaIsNeverToldThatAPartitionHasNoLeader`.

To accept the batch behind a gap would also have freed the producer. But a client that was mistaken for aiokafka could then [infer an ack](l3-acks-without-offsets.md) for a batch that is not stored.

**The cost.** Through an outage such a client sends requests that are refused, where it only asked for Metadata. An idempotent producer's events wait for as long as the outage lasts.
The node encodes that client's Metadata anew for each reply. Any client that asks for Metadata v5 or less, and greets without naming its software, is treated so.

**What is left,** as `aiokafka-gap`. aiokafka also forgets the leaders of a topic that has an error. A node gives it one if it lost the store before it heard of that topic, and has no partitions to name.
That is read from the client's source. `TestAiokafkaKeepsTheLeadersOfATopicThatANodeHasNotHeardOf` shows the node's answer.
