# Why a busy librdkafka producer collapsed

## The problem

One idempotent producer with stock settings was offered 20,000 events of 1 KB a second. On 24 to 128 partitions it got 3,000 to 15,000, and fell 8 to 15 s behind. On 12 and on 512 it kept up.
The nodes' acks were as quick as ever, and so was the library's own latency. It was the application that was behind, while its process used every core that it had.

## The cause

Three rules in librdkafka's broker thread (`rd_kafka_toppar_producer_serve`), for a round trip T of about 130 ms:

1. A request has one partition. Five are in flight to a broker, and one more waits behind them. That is 38 a second.
2. A partition is sent nothing while five of its *events* are in flight. The limit is meant for requests, but the counter that it is held against counts events. So a partition with over 40 events a second has one request in flight.
3. If a partition has events whose linger is over, the thread sets its next wake-up to now, and only then finds that rule 2 forbids them. So it polls without sleeping. It skips that step while a request waits behind a full window.

Six busy partitions fill the window and the place behind it. Five do not, and the thread spins. One producer on one node, at 150 events/s a partition, for 30 s:

| partitions at the broker | 5 | **6** | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| cores used | **0.87** | 0.05 | 0.05 | 0.05 | 0.06 | 0.06 | 0.06 | 0.06 |
| p99, ms | 285 | 377 | 423 | 507 | 587 | 682 | 774 | 885 |

**Our own [wide map](wide-maps.md) was the trouble.** It spread any number of partitions over 64 broker ids, so 24 to 128 of them made 24 to 64 spinning threads. With 512 each had eight, and 12 got no wide map.
Kafka answers in milliseconds, and has few brokers, so rule 2 seldom holds a partition for long there.

The p99 rises by most of a round trip with each partition, since turns are not fair. The thread's starting point moves on with every pass of its loop, so the next partition is nearly drawn by lot.

## The experiments that confirmed it

64 partitions on three nodes, the producer on two cores, one run each on a busy machine:

| | acked a second | cores | the application was behind by | p99 after 5 s, ms |
|---|--:|--:|--:|--:|
| 64 ids, as it was | 7,600 | 1.86 | 9.4 s | 594 |
| the same, with `poll` made to sleep 5 ms where it was asked for 0 | all | 0.43 | 0.1 s | 324 |
| 18 ids | 10,100 | 1.83 | 7.3 s | 574 |
| 9 ids | all | 1.77 | 0.1 s | 837 |
| 6 ids | all | 0.29 | 0.0 s | 1,234 |

So no fixed width would do. Nine ids make seven partitions each on average, but nodes lead unequal shares, and so some threads spun while others had too many.

## Options

| option | |
|---|---|
| A throttle time, which stops the spinning while it lasts | librdkafka obeys one only from 2.17. It would also be untrue. |
| Spacing the acks | The thread spins for as long as a request is in flight, so a later ack makes that longer. |
| Telling users to set `linger.ms=150` | It works, since a partition's events are then not yet due. It is in the manual for what is left. |
| Filling an id with other nodes' partitions | It costs those a hop, so it is only for [clusters of many lanes](#many-lanes). |
| **Count each node's partitions, and use one id for each six** | Chosen. It needs no new fact: Metadata is made in two passes. |

With ten or eleven partitions at a node, one id is too slow and two cannot both have six. They get six and the rest, so one thread spins.

Four smaller things came with it:

- **A busy producer is found after ten acks,** where it took 32 and half a second. The first batch of a partition may now be refused to send it for Metadata. On 128 partitions a second batch had taken seconds to come.
- **Each topic is refused once.** librdkafka asks again only about the topic that was refused, so a producer of many topics had kept its narrow map for five minutes.
- **Small topics share ids.** A node counts the partitions that it has seen in turn, and names the client in its statement once more for each doubling. Earlier builds read that as they did.
- **A topic of over 256 partitions gets 128 ids.** On three nodes with two lanes, one led 256 of 512 partitions with 22 ids, and the p99 was 3 to 4 s, in the old build too.

## Measured

librdkafka 2.16.0 on two cores and three nodes on two more, with eight such loads side by side on a quiet 32-core machine. The old build is 57b8b26d. Each had three runs of 30 s, in turn.
The p99 is the library's own, and leaves out how far the application was behind.

| partitions | before: acked a second | behind, s | p99, ms | after: acked | p99 | p99 after 5 s | cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| 12 | all | 0 | 339-460 | all | 283-287 | 284-287 | 1.9-2.0 |
| 24 | all | 0 | 739-885 | all | 497-522 | 497-520 | 0.2 |
| 24, door | all | 0 | 505-713 | all | 476-494 | 474-497 | 1.9 |
| 64 | 7,100-9,600 | 16-19 | 1,022-1,357 | all | 564-587 | 505-513 | 0.2 |
| 128 | 5,900-7,200 | 19-21 | 1,486-1,713 | all | 671-**827** | 486-493 | 0.3 |
| 128, door | 6,600-7,300 | 19-20 | 1,172-1,468 | all | 682-**771** | 490-500 | 0.3 |
| 128, Zipf keys | 5,500-6,400 | 20-22 | 1,484-1,712 | all | **725-794** | 500-506 | 0.3 |
| 64, door, 50,000 of 100 bytes | 9,400-11,100 | 23-24 | 1,174-1,268 | all | 550-583 | 509-535 | 0.3 |
| 512 | all | 1 | 3,035-3,909 | all | **1,033-1,163** | 559-563 | 0.4 |
| 512, door | all | 0 | 1,280-1,477 | all | **993-1,044** | 562-567 | 0.4 |
| 12 in each of 20 topics | 18,700-18,900 | 0 | 8,261-9,369 | all | **1,903-3,806** | **1,703-3,838** | 0.3-1.6 |

The new build has other work too, which changes how many lanes a new cluster has. That may be why the row of 12 moved, since no rule here touches it. With 512 through a door, the steady p99 rose by 100 ms against two of the old runs, and we have not found out why.

## What is left

- **The first second.** Ten acks, 300 ms for all nodes to hear, a refusal, Metadata, and one refusal for each partition that moves come to about a second. That is over 1% of a run of 30 s.
- **Many small topics.** They are dealt whole to a number of sets that is a power of two, so some ids have twice their share. An even deal needs all nodes to know which topics a client uses.
- **Threads still spin** where a client has four brokers or fewer and under six partitions at each, where events have no keys, and where few keys leave many partitions idle. In single runs each of those kept up on two cores. With 100 keys on 128 partitions it was 1.2 s behind at worst.
- **Past about 1,000 partitions** the 128 ids are too few, and the alert says so.

## Many lanes

A narrow map can be too wide as well. With eight lanes, a topic of 32 partitions has four at each owner, so eight threads spun, and the producer got 11,600 of its 20,000.
Three or four spinning threads on two cores still kept up. So with more than four lanes, a connection with two to five busy partitions, sent one at a time, also makes its client's map wide.
The places with under six partitions then pool them, and the node that gets a run passes the others' partitions on. Such a client is not nudged for straying.
That producer then had all acknowledged, on 0.4 cores, directly and through a door. With two of the nodes frozen in turn, no event failed.

## Releases 2.2 to 2.7

Behind a door every release got a wide map, and trying 2.3.0 there ended the producer in two runs of five with the old build, and in all three with the new: "Unable to reconstruct MessageSet".
Those releases give each event of a retried batch its own time to wait, so a thread that wakes among those times rebuilds half a batch, and calls that fatal (librdkafka's issue 4736).
Each partition that changes brokers is [refused once](../internal/kafka/compat/produce_runs.go), so a wide map is dozens of chances. Releases 2.4 to 2.7 move no partition unless its leader epoch rises, so 2.5.0 and 2.6.1 ignored a wide map, where 2.8.0 used it. All of these now keep their narrow map. They are slow on many partitions, and the alert says to upgrade.
