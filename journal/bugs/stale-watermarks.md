# A librdkafka scan never ends

**This bug is fixed for an outage of the store, and open for a node that is replaced or cut off,** as `stale-watermarks`. It loses nothing, and no node gives a wrong answer.

**How it showed.** Once, in `make chaos-features`, librdkafka began a scan as the store went away, and never finished it. Only a run with `--features` has scans, so no fault run in CI can meet this.

**Cause.** A scan first asks where its partition ends, with `query_watermark_offsets`, until that succeeds. The call goes by the client's cache of Metadata, and asks a broker only if the topic is not there.
If the cached partition has no leader, or one that a later reply has left out, it fails at once with "Unknown partition" (`rd_kafka_topic_partition_list_get_leaders`).
The client's timers renew only the topics that it reads or writes. Any other entry stays for `metadata.max.age.ms`, which is 15 minutes. By the source, the same would follow on Kafka.

We ran the fault run's own script, with librdkafka 2.16, on real nodes.

| | what happened |
|---|---|
| The store hangs for 20 s. Three consumers that have never read the topic begin a scan meanwhile. | None had finished after 70 s. |
| The same, with three that have read it before. | All finished as the store came back. |
| The same outage, and a client that only asks for offsets. | It got "Unknown partition" until it called `list_topics`, 45 s after the outage. |
| No outage. Nodes are killed and replaced in turn, and such a client asks about three topics. | Nine partitions of twelve failed until it called `list_topics`, with that error or a timeout. |

## The fix for an outage

A node names a stand-in as the leader of a partition that nobody serves, as it does [for aiokafka](aiokafka-sequence-gap.md). Its refusal makes the client drop the entry, and ask again.

| choice | why |
|---|---|
| Only if the request would create no topic, and the connection has carried no append | A producer's batches are better left in its queue than put in doubt. |
| From release 2.1 | Earlier ones have no leader epochs, by which to ignore a stand-in that is out of date. |
| Not at a node that is [sending its clients away](h18-marooned.md) | They would dial it again as their leader. |

With that, all six scans finished as the store came back, and the client that only asks recovered within a second of it.

A node cannot tell that request from an assigned consumer's, so in an outage those too move their partitions. At first each node named itself, and now [all name the same three](reader-at-frozen.md). Such moves have [stopped librdkafka for good](../librdkafka-deadlock.md#a-second-way-to-stop) before,
so we looked for harm. These are stock consumers with assigned partitions, on three nodes, and a first form of the fix without the limits above.

| consumers that read on | before | with a stand-in |
|---|--:|--:|
| at once, after an outage of 16 s | 120 of 120 | 120 of 120 |
| within 25 s, if a node also froze 2 s before the outage ended, and stayed frozen | 78 of 120 | 84 of 120 |
| after one node of two lost the store and its peer | 14 of 14 | 14 of 14 |

Two short fault runs with librdkafka and transactions passed on the fix itself, at 300 events a second. One had 15 outages and cuts from the store, and kept every promise. The other had faults of all kinds, and showed the listed `late-delivery` in a franz-go group.

**The test** is `TestALibrdkafkaConsumerIsNotToldThatAPartitionHasNoLeader`.

**The cost.** In an outage a consumer's fetches are refused, where it used to send none, and its `list_topics` shows a leader for a partition that nobody serves.

## What is left

The entry still goes stale if its leader leaves for good, and no living node is asked about that topic. So it does if the client is older than 2.1, or asks a node that has lost both the store and its peers.
`TestALibrdkafkaConsumerIsNotLeftWithMetadataThatItWillNotRenew` shows the replies that begin it.

**Tried, and failed:** each node listed the ids of those that had gone, at its own address. Three nodes were replaced in turn by others at new addresses, under eight clients that only ask for offsets.
All twelve partitions still failed for each client, as without it. A node knows only of those that left while it was there, and a client that asks nobody hears of nothing.

**No complete fix is possible, and none is left to try.** The client fails that call from its cache, or at the old address, so no living node need hear from it. And a broker can only answer.
