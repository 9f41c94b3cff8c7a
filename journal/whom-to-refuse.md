# Whom to refuse a good batch

## The problem

A node [nudges](crews-measured.md) a producer whose map is out of date: it refuses one idempotent batch that it could have stored, so that the client asks
for Metadata. We had taken any idempotent client's retry to be harmless. An independent review added a second node under a KafkaJS producer, with no
fault at all, and found events stored twice and sends that failed.

## What each client does with one refused batch

| client | by its source | nudged |
|---|---|---|
| Java | Puts that batch back in the order of its sequences, and retries until the delivery timeout. | from 2.4, the first release that gives its name |
| librdkafka | Waits for the partition's other requests, and sends the same messages with the same sequences. | yes |
| franz-go | Goes back to that batch and sends it unchanged, with no limit on tries by default. | yes |
| KafkaJS | Takes one partition's error for the whole request's, and sends it all again, the stored batches too. Events with no key are dealt to partitions afresh, so the same sequences have other contents. | no |
| Sarama | Has three retries by default, and a nudge would spend one of them for that batch and for every message behind it. | no |
| `aiokafka` | Retries safely, but gives no name in ApiVersions. | no |
| `kafka-python` | Retries, but drops the batch if its producer id has changed meanwhile. Its idempotent producer is young. | no |
| kafka-go | Is never idempotent. | no |

## Options

| option | |
|---|---|
| Spare KafkaJS alone. | It gives no name either, only a `client.id` that most programs set. And the next client with such a fault would be found by its users. |
| Refuse only a request that has one batch. | That spares KafkaJS, which would then seldom be nudged anyway. It does nothing for Sarama. |
| Close the connection. | Every request in flight is then in doubt, which is worse. |
| **A list of those that may be refused**: `nudge-producer` in `internal/kafka/compat` | Chosen. `produce.nudge` is the one place that refuses by choice, and asks the list once. |

**The price.** Any other producer stays where it is until its own timer asks for Metadata, which is 5 minutes for most and 10 for Sarama. Any node takes any append, so that costs it
some latency. One that was started against a single node learns of the others only then, so give it a name that outlives the nodes.

`TestAddingANodeCostsKafkaJSNoErrorAndNoDuplicate` runs the real client beside a franz-go producer, whose nudge shows that the moment has passed.

A node must still refuse what it cannot store, as when it stops or has no memory for a batch. KafkaJS may then [send events again](../docs/compatibility.md#clients), as it would with Kafka.
