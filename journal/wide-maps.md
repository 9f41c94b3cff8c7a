# Wide maps

## The problem

An idempotent librdkafka producer sends one partition a request, and has five requests in flight to a broker. At 130 ms an ack, that is 38 batches a second to a node.
With 128 partitions there, each has a turn every 3 s at best. One stock producer at 5,000 events/s on 512 partitions had an ack p50 of 2.8 s and a p99 of 17 s, where Java, which gathers
partitions in one request, has 0.2 s. [Aliases](leaving-a-frozen-node.md) did nothing for it: they only move a silent broker's id.

## Options

The limit is by broker id, not by address. A prototype listed each of four nodes under several ids:

| ids a node | 1 | 8 | 16 | 32 | 128 |
|---|---|---|---|---|---|
| ack p99 at 2,000 events/s, ms | 8,058 | 765 | **278** | 336 | 267 |
| at 20,000 | unanswered | 1,057 | **535** | 537 | it collapses |

So a wide map has 64 ids in all, over the nodes that the client uses. What was left to decide is who gets one, and who knows.

| option | |
|---|---|
| Every librdkafka client | 40,000 light producers would each have 64 threads and connections. |
| Each node remembers whose window it has seen full, as the prototype did | The client asks for Metadata on each new connection, and drops the brokers that a reply leaves out. One node that is new, or has less of its load, would undo the map again and again. |
| **The node that sees it says so in its statement** | All nodes make the same map from the same view, as they do for crews. It is a hint of four bytes a client, and 64 clients a node at most. |

A window counts as full when 4.2 requests are in flight on average over 32 acks and half a second, none of which took a second. That leaves out a light producer after a takeover, and any producer
in an overloaded cluster, where more requests would do harm. 300 ms later, when all nodes know, one batch is refused, so that the client asks for Metadata. It stays wide while a node gives it ten acks a second.

## Measured

With a script that has since become `make bench PRODUCERS=librdkafka`, and one lane at first: librdkafka 2.16, four nodes, 512 partitions, after 15 s of warm-up.

Each case had six cores of an idle machine. These are the ranges of three runs, in ms.

| events/s | before: ack p50, p99 | after | target for p99 |
|--:|---|---|--:|
| 5,000 | 2,620-2,790; 16,700-20,000 | 200-204; **467-479** | 500 |
| 20,000 | 2,490-2,830; 6 to 10% failed or were not answered | 268-269; **650-670** | 1,000 |

Release 2.10.0 had 214 and 490 at 5,000, in one run on a busy machine.

With a wide map and a frozen node, at 500 events/s, every event had its ack within 3 s, since the alias is given to each of that node's ids.

## A wrong guess

We first gave wide maps to every release. 2.0.2 takes a second id at an address that it knows for a change of id, and keeps one broker for them all. `kcat` then took 39 s over what had taken 5.
So they are for 2.10 and later. An older producer is named in the log.

## What is left

- A client is known by its address and `client.id`, so producers on one host that keep the default id are wide together. Consumers are spared, by asking for Metadata without `allow.auto.create.topics`.
  A producer that sets that to false is spared too.
- The first seconds of a load are as slow as before. The refusal waits for a batch that is not its partition's first, so a producer that sends one burst and ends is not helped.

## Producers that only a setting can help

Java's batches are 16 KB, and five of them a round trip are 640 KB/s a partition. That is what `kafka-producer-perf-test` shows a newcomer: 635 events/s, against 34,800 with `batch.size=1000000 linger.ms=20`,
on three cores of a busy machine. No answer of a server makes a batch larger. So when a window has stayed full of full batches for some seven seconds, the node's log names the producer once, with those settings.
A full window alone is no reason: Java's is always full at 5,000 events/s on 512 partitions, and each request carries all that has piled up.

## Since then

64 ids for any number of partitions made [the client spin](librdkafka-spins.md), so a map now uses one for each six. Producers that only a setting can help have [a metric and an alert](held-back.md), and other advice.
