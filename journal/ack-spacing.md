# Acknowledging later, to acknowledge sooner

## The problem

With one event a request, the ack's p99 is 1.16 R, close to what pipelined puts allow. With busy
producers it was 1.6 to 1.9 R on the same nodes and store. The difference is in the client. An
idempotent one has at most five requests in flight on a connection, and an event that finds them all
taken waits for an ack before it is even sent.

Five requests spread evenly over a round trip of 116 ms would cost an event 23 ms at most. They do
not stay spread. Slots commit in order, so one slow put releases several acks at once. The client
refills all those places within a few lingers, and then nothing leaves for most of a round trip. The
unlucky event pays for two round trips. TCP has the same trouble, and calls it ack compression.

## Options

| way | |
|---|---|
| a longer linger | works (a model gives 190 ms at 25 ms), but it is the user's setting, and stock is 5 ms |
| two broker ids a node, for two windows | doubles 40,000 connections a node |
| always two puts, at twice the interval for the same money | model: 221 to 209 ms; the bunching stays |
| reading a slot back early, to learn of a put before its answer comes | gains only because the stand-in store applies a put halfway through its latency. S3 answers as soon as it has. Not built: it would flatter the benchmark and no user. |
| **spacing the acks** | chosen |

When a connection's window is full, an ack goes no sooner than 1.2 round trips over the window after
the one before, and is never held past 1.3 mean round trips from its request's arrival. That is
151 ms on this store: less than it might have taken anyway. The round trip is the connection's own
recent mean, so nothing is tuned to one store. Readers are not held, and see the events sooner too.

## Figures

`make bench WORKLOAD=fan-out SET='duration=20s groups=2'` with three builds of 40471aa in turn,
three times, on a quiet 32-core machine. R is 150 ms.

| gap, latest | ack p50 | ack p99, each run | due-to-read p50 | due-to-read p99, each run |
|---|---|---|---|---|
| no spacing | 146-157 | 294, 245, 250 | 151-164 | 309, 254, 260 |
| 1.1, 1.45 | 165 | 215, 218, 215 | 142 | 216, 218, 216 |
| **1.2, 1.3** | 167 | **212, 209, 216** | 142 | **214, 212, 217** |

So p99 falls by 15%, from 1.67 R to 1.41 R, and the median ack pays 21 ms for it. In a model with a
heavy tail or log-normal latencies the gain at p99 is only about 5%, for the same cost at the median,
because there the slow puts themselves set the p99.

## What it must not cost

Held acks mean about a quarter fewer requests a second. That is free only if each request can carry
whatever has piled up. It is not so for a client whose batches are full, such as Java's at 16 KB, nor
for librdkafka, which sends one partition a request. Both are recognised and never held.

## A wrong turn on the way

The first measurement showed p99 getting *worse* with spacing, 326 to 369 ms. Both were being set by
something else. Zipf keys on eight nodes make one lane hot enough to shed partitions early in the
run. A refusal for a moving partition was held until it could name the new owner, and replies leave
in order, so for half a second it held every ack behind it. Such a hold now gives way as soon as any
later reply is ready. That also matters in a failover for Java and librdkafka, which ask for metadata
on the connections that they append on.
