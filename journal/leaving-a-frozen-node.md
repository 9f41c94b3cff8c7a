# Leaving a frozen node

A frozen node closes no connection. A client with no settings waited 30 to 60 s for what it had sent there, though the cluster had recovered
in 1.4 s. It will not send a batch again while the first request is open, so a living node has to make it drop that connection.
Under crews it talks to several nodes, and any of them can serve any partition.

Who is told, and when, has since [changed](one-nudge.md).

## Aliases

A hint (KIP-951) lists brokers' addresses. If an address has changed, franz-go and librdkafka close their connections to that broker, and send
what was waiting to the new address. So 1 s after a node falls silent, each other node gives its id the address of an **alias**, once on each connection.

- All nodes choose the same alias for a client, by hash. Otherwise each hint would break its connection again.
- The hint lists every living node too, in case the client still has one of them at an earlier alias.
- franz-go names the broker that it expects in ApiVersions (KIP-1242). An alias accepts that id while the broker is absent.
- A node that misses more nodes than it has left names no alias. It may be the one that is cut off, and would draw every client to itself.
- A wrong guess moves a client to a node that serves it just as well. Its next Metadata has the true addresses.

A node that is cut off from all but the store proves that it lives, by its heartbeats, and so did not count as silent. Stock franz-go waited over 40 s on it.
It counts now, once it has yielded.

Consumers get the same hint on the nudge that they had before. That nudge alone sent them to a random broker for Metadata, which was at times the frozen one.

## A true leader epoch

librdkafka reads a hint on an ack. franz-go reads it only on a refusal whose leader epoch is newer than its own, and a member's failure changes no epoch.

| option | |
|---|---|
| A refusal with no hint. | It asks a random broker for Metadata, and not within 5 s of the last time. A prototype took 5 to 32 s. |
| REBOOTSTRAP_REQUIRED on a new connection. | It needs no epoch, but the next seed may be the frozen node, and then all its partitions stall. |
| Tell a higher epoch than the lane has. | It is false, and a client that has seen too high an epoch ignores the truth. |
| Add a count in the catalog to every epoch that is told. | Batches and ListOffsets would have one epoch, and Metadata another. |
| Each owner hands its lane to itself. | Every lane would stall for a seal and an open record. |
| **A record in the chain that raises the lane's epochs.** | Built (`lane/raise.go`). It costs no round trip but its own. |

Every owner raises when any node falls silent, since a client's other connections may all be for other lanes. It does so at most once in 2 s.
A leader epoch had three other uses, and each needed care:

- **Batches are stamped** when their segment is cut, which may be before the raise is committed. The owner counts the raises that are in flight.
- **A release** carries the epoch that the partition had, and the next owner adds one. A raise in between would give two owners one epoch, and their
  spills one name. So nothing is raised while partitions are frozen, and the fold refuses such a release.
- **A forwarded batch** is fenced by its epoch. Had a raise counted, every lane's producers without idempotence would have had errors, and duplicates.
  The owner takes any epoch since the partition came to it, and a member withdraws nothing.

The cost to a consumer is that Java and franz-go check their positions, which is one round trip, when they next see the epoch.

## Java

Nothing in a hint or in Metadata makes Java close a connection. From 4.0, REBOOTSTRAP_REQUIRED (KIP-1102) closes all that it has Metadata for. So one batch
is refused, and the Metadata request that follows gets that code. Consumers never do, since they would rebalance.

Four runs of 33 still took 30 s. One node's nudge had sent the producer to another whose own was not yet due, and that Metadata left the frozen node out.
The rebootstrap then closed every connection but that one. So a node lists a silent broker for these producers until its own nudge. None of the next 42 was slow.

If the frozen node is among its seeds, it may pick that one: 17 of 60 producers did in a prototype, and then all their partitions stalled for 30 s.
A node cannot see what a client bootstraps from. So this is off unless the operator gives `--healthy-bootstrap`, and without that a Java producer is left alone.

Every Java producer starts again, even one that never used the silent node. In a large cluster that is most of them, and we have not measured that storm.

## Kills and stops

A killed member cost franz-go 5.3 s in one run of two. It asks for Metadata the moment that its connection breaks, and the node that it asked had not yet heard.
The next dial is refused, and after that only Metadata releases those partitions: no alias can help. It may ask again after 5 s.
So such a request is now held for 150 ms. A client that is starting, or that asks often, is not held.

A member that is stopped refuses its producers with a hint. Its owner now raises the epochs for that, and the member names an alias for itself.

A wrong guess: we first gave the hint to franz-go's consumers after a kill or a stop too. A hint keeps it from asking for Metadata at once, and one read took 5 s.

## What is left

[docs/failover.md](earlier-figures/failover.md#clients-with-no-settings) has the figures, and the clients that cannot be reached.

Two fault tests stayed eased, since nothing here bears on them, and were [narrowed later](strict-again.md#three-more-on-group-members). franz-go's members still dialled through `bench.Patient`: two refused dials in a row end a session,
and no node hears of them. Java's consumer was still excused after every node that it knew has gone. A frozen coordinator is not excused, and
`TestLibrdkafkaOutlivesAFrozenMemberAndThenItsCoordinatorWithoutARebalance` now deals the two faults that cost librdkafka its session.
