# Cleaning made batches that consumers could not read

**The problem.** An independent review gave a topic a `max.message.bytes` of 32 KiB, and kcat room for four times that. It read the topic until a pass
gathered the survivors into batches of 256 KiB. There were three more cases. A batch at the limit grew by a few bytes when its offset deltas came to span a gap.
An event that its producer had compressed hard grew when a node compressed it again. And a node's zstd frames did not state their size, so kafka-python would inflate only 1 MiB of one.

| option | why not |
|---|---|
| Gather up to `max.message.bytes` | A consumer with a lower limit of its own can read a topic whose batches are all small, and still can after Kafka has cleaned it. |
| Never join batches, as Kafka | An event of 50 bytes that came alone would keep a header of 61. |
| Keep a batch whole if it would grow | Its superseded values could outlive their tombstones. |
| **Join only up to 1,000 bytes, and let no other batch outgrow its source** | Chosen. librdkafka cannot be set to take less. |

A batch may grow by 32 bytes within the topic's limit. One that grows more is halved until it fits. A single event leaves its gap to an empty batch, which no client is sent.
A batch that loses no event keeps its records as they were sent, unless it has a gap to cover and room for it. Our first rule for that case made an empty batch whenever one batch would not do,
which is for most batches of over 32 events behind a gap.

**What it costs.** Events that came in batches of one are no longer compressed together, and each over 440 bytes keeps its header: 6% of an event of 1 KB. Kafka's logs are the same.

**What it leaves.** If a batch loses an event, and one survivor by itself then compresses to more than the whole batch did even at the highest level, that survivor's batch grows.
Kafka compresses such a batch anew too. That is [`survivor-outgrows`](survivor-outgrows.md).
