# H17: librdkafka that met a cluster of one node never learnt of the others

**How it showed.** A cluster grew from one node to three under a librdkafka producer without idempotence. The first node died 45 s later, and the producer got no ack in the next minute.

**Cause.** A producer asks for Metadata only every 5 minutes, or after a failure. An idempotent one is nudged when it knows no other node, but a refusal could reorder one without idempotence, so that heard nothing.

**Fix.** librdkafka reads a list of brokers on any reply that has a hint (KIP-951). One ack now lists the living nodes, beside a hint with leader epoch 0, which moves no partition. Nothing is refused.

The row's other half was fixed already: a node that has no room for a connection resets it, and franz-go tries again.

**Test.** `TestLibrdkafkaWithoutIdempotenceThatKnowsOnlyThisNodeHearsOfAnotherOnAnAck`. The trial with the real client was run once more, and passed.

**Cost.** None. Other producers without idempotence, and librdkafka with `acks=0` or too old for Produce v10, still learn of new nodes only at their next Metadata, as with Kafka.
