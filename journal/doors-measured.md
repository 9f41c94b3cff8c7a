# Doors, measured from outside

**The question.** Does a door get every stock client over a failed node in two seconds? The rigs here were written apart from the door and the node's side of it.
[docs/failover.md](../docs/failover.md#through-a-door) has the method and the current table. This page has every run, and what each miss turned out to be.
All ran on a 32-core machine that had other work: a run had four to eight cores of its own, unless it says "shared".

## The rig, and its mistakes

`driftlog-chaos stock` reuses the fault rig's cluster and proxies, and the drivers of `test/clients`. A door's way to each node has a proxy that passes resets on as resets, which the older proxies do not.

| mistake | how it showed | what changed |
|---|---|---|
| It struck a member that had just been restarted. | Every "member" row looked like no failure: the node had one connection. | It waits for the victim to have clients, and reports how many. |
| It took Metadata's word for "the lanes have owners". | Acks seemed 3.4 to 4.2 s late after all nodes were replaced. Metadata names a node that only serves readers, 3.2 s before the takeover. | It asks `driftlog_lanes_owned` too. |
| All libraries shared a topic as they wrote it. | KafkaJS cannot read franz-go's Snappy. | The topic has `compression.type=uncompressed`. |
| It ran groups on 5,000 partitions. | They had not caught up after 40 s, with no failure. Sarama asks about one partition at a time. | That run has producers only, as its target does. |

## The table

A cell is the longest ack / the longest read in seconds, and `+` counts rebalances. No event was wrong unless the text says so.

### First, at a800498d

The last three failures ran on shared cores. The member rows are void, as above.

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | its connections | machine late by |
|---|---|---|---|---|---|---|---|
| stop coordinator | 0.25 / 0.08 | 0.35 / 0.36 | 0.41 / 0.22 | 0.72 / 4.71 | 0.61 / 2.29 | 0.31 / 0.26 | 83 ms |
| stop owner | 0.28 / 0.03 | 0.30 / 0.29 | 0.39 / 0.22 | 0.56 / 0.98 | 0.74 / 2.44 | 0.45 / 0.10 | 57 ms |
| stop member | 0.19 / 0.02 | 0.20 / 0.02 | 0.19 / 0.02 | 0.31 / 1.03 | 0.58 / 2.30 | 0.28 / 0.08 | 66 ms |
| kill coordinator | 0.69 / 0.05 | 0.75 / 0.02 | 0.67 / 0.02 | 0.75 / 2.14 | 0.95 / 1.74 | 0.67 / 0.08 | 66 ms |
| kill owner | 0.68 / 0.15 | 0.60 / 0.14 | 0.66 / 0.13 | 0.58 / 1.03 | 1.11 / 1.91 | 0.62 / 0.16 | 75 ms |
| kill member | 0.20 / 0.03 | 0.19 / 0.03 | 0.20 / 0.02 | 0.32 / 1.02 | 0.49 / 0.11 | 0.31 / 0.06 | 71 ms |
| freeze coordinator | 1.08 / 0.04 | 0.99 / 0.04 | 1.05 / 0.04 | 0.96 / 6.12 | 0.91 / 1.94 | 0.91 / 0.07 | 114 ms |
| freeze owner | 1.18 / 0.03 | 1.17 / 0.03 | 1.25 / 0.04 | 1.16 / 3.72 | 1.47 / 2.05 | 1.21 / 0.10 | 85 ms |
| freeze member | 0.19 / 0.02 | 0.18 / 0.02 | 0.19 / 0.01 | 0.32 / 0.99 | 0.60 / 0.12 | 0.28 / 0.07 | 80 ms |
| client-cut coordinator | 1.04 / 0.11 | 1.12 / 0.01 | 1.11 / 0.18 | 1.10 / 8.15 | 1.18 / 2.13 | 1.07 / 0.12 | 48 ms |
| client-cut owner | 0.90 / 0.02 | 1.05 / 0.01 | 1.09 / 0.23 | 1.20 / 12.86 +2 | 1.24 / 2.30 | 1.20 / 0.17 | 63 ms |
| client-cut member | 0.94 / 0.01 | 1.06 / 0.01 | 1.14 / 0.16 | 1.13 / 2.02 | 0.96 / 3.15 | 0.98 / 0.07 | 56 ms |
| peer-cut coordinator | 1.28 / 0.45 | 1.32 / 0.49 | 1.31 / 0.49 | 1.41 / 6.28 +1 | 1.52 / 1.74 | 1.25 / 0.45 | 79 ms |
| peer-cut owner | 1.31 / 0.55 | 1.30 / 0.52 | 1.31 / 0.55 | 1.55 / 1.06 | 1.65 / 1.88 | 1.36 / 0.58 | 78 ms |
| peer-cut member | 0.20 / 0.03 | 0.19 / 0.02 | 0.19 / 0.03 | 0.32 / 1.05 | 0.82 / 0.10 | 0.30 / 0.07 | 89 ms |
| store-cut coordinator | 1.51 / 0.10 | 1.49 / 0.04 | 1.51 / 0.07 | 1.60 / 7.53 | 1.42 / 2.89 | 1.51 / 0.24 | 149 ms |
| store-cut owner | 1.83 / 0.18 | 1.80 / 0.07 | 1.90 / 0.09 | 1.89 / 1.42 | 1.93 / 1.82 | 1.89 / 0.29 | 276 ms |
| store-cut member | 0.37 / 0.20 | 0.41 / 0.14 | 0.34 / 0.12 | 0.61 / 1.79 | 0.82 / 0.17 | 0.68 / 0.76 | 267 ms |
| slow-store coordinator | 3.90 / 0.22 | 3.72 / 0.10 | 2.57 / 0.11 | 3.43 / 8.87 | 6.08 / 2.96 | 3.11 / 0.32 | 258 ms |
| slow-store owner | 4.35 / 0.22 | 3.66 / 0.21 | 2.45 / 0.23 | 3.61 / 10.76 +2 | 6.76 / 2.45 | 2.94 / 0.54 | 255 ms |
| slow-store member | 0.43 / 0.17 | 0.36 / 0.16 | 0.38 / 0.14 | 0.55 / 1.80 | 0.75 / 0.22 | 0.55 / 0.51 | 240 ms |

| miss | cause | what was done |
|---|---|---|
| KafkaJS read 4.7 to 8 s late. | After an error in one fetcher it waits for all to stop, and one whose broker has none of its partitions sleeps for 5 s (`fetchManager.js`, `consumerGroup.js`). It had four virtual brokers, which also undid the `one-leader` workaround. | It is told of one broker (948d2dd3). |
| KafkaJS rebalanced when the coordinator was cut from its peers. | A deputy answered a commit with NOT_COORDINATOR, which its `isRebalancing` takes for a rebalance. | Its connection is ended instead (948d2dd3). |
| KafkaJS read 12.9 s late. | One retrier wraps the whole life of its fetching (`runner.js`), so each broken request doubles its wait for good. The sixth restarts it. | Left. A FIN on a fetch does not count, so it now gets a FIN (0fb01239). A broken commit still does. |
| Sarama read 2.3 s late, even at a stop. | `Consumer.Retry.Backoff` is 2 s, after any end of a connection (`consumer.go`, `dispatcher`). | Left. |
| A slow store held acks for 2.5 to 6.8 s. | The node called itself storeless after 1.0 s, well again at its first late answer, and slow only after 4.9 s. | f31b0c9e |

### At b3739770

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| stop coordinator | 0.31 / 0.15 | 0.49 / 0.29 | 0.46 / 0.21 | 0.82 / 2.04 | 0.62 / 2.33 | 0.38 / 0.19 | 36 | 91 ms |
| stop owner | 0.34 / 0.06 | 0.36 / 0.01 | 0.46 / 0.26 | 0.71 / 2.12 | 0.69 / 2.24 | 0.45 / 0.08 | 37 | 87 ms |
| stop member | 0.19 / 0.07 | 0.30 / 0.50 | 0.47 / 0.55 | 0.61 / 1.54 | 0.64 / 0.15 | 0.31 / 0.09 | 40 | 68 ms |
| kill coordinator | 0.62 / 0.05 | 0.66 / 0.03 | 0.64 / 0.26 | 0.82 / 3.55 | 1.37 / 1.84 | 0.55 / 0.12 | 52 | 64 ms |
| kill owner | 0.73 / 0.03 | 0.77 / 0.02 | 0.70 / 0.26 | 0.84 / 1.53 | 0.78 / 1.86 | 0.72 / 0.06 | 26 | 66 ms |
| kill member | 0.26 / 0.08 | 0.35 / 0.21 | 0.48 / 0.25 | 0.54 / 1.45 | 0.67 / 0.17 | 0.31 / 0.08 | 28 | 77 ms |
| freeze coordinator | 1.07 / 0.05 | 1.02 / 0.02 | 1.03 / 0.02 | 1.18 / 5.19 | 1.15 / 2.78 | 1.08 / 0.10 | 45 | 121 ms |
| freeze owner | 1.16 / 0.07 | 1.11 / 0.02 | 1.17 / 0.24 | 1.28 / 8.42 | 1.33 / 1.80 | 1.22 / 0.15 | 29 | 105 ms |
| freeze member | 0.80 / 0.50 | 0.88 / 0.41 | 0.96 / 0.67 | 0.89 / 10.54 +2 | 0.57 / 0.14 | 0.32 / 0.08 | 36 | 66 ms |
| client-cut coordinator | 1.06 / 0.79 | 1.16 / 0.67 | 1.22 / 0.87 | 0.32 / 1.50 | 1.59 / 2.90 | 1.08 / 0.69 | 60 | 56 ms |
| client-cut owner | 0.18 / 0.56 | 0.67 / 0.01 | 0.19 / 0.01 | 1.10 / 1.76 | 1.23 / 2.94 | 0.86 / 0.70 | 25 | 60 ms |
| client-cut member | 1.08 / 0.69 | 1.17 / 0.63 | 1.19 / 0.90 | 1.23 / 1.94 | 1.29 / 2.87 | 1.16 / 0.64 | 62 | 56 ms |
| peer-cut coordinator | 1.31 / 0.47 | 1.29 / 0.47 | 1.29 / 0.47 | 1.46 / 3.57 | 1.67 / 1.88 | 1.30 / 0.48 | 33 | 147 ms |
| peer-cut owner | 1.23 / 0.39 | 1.22 / 0.39 | 1.18 / 0.39 | 1.36 / 2.75 | 1.70 / 1.98 | 1.21 / 0.37 | 38 | 100 ms |
| peer-cut member | 0.88 / 0.65 | 0.95 / 0.57 | 1.09 / 0.85 | 1.08 / 4.56 | 0.65 / 0.15 | 0.30 / 0.15 | 36 | 98 ms |
| store-cut coordinator | 1.76 / 0.09 | 1.57 / 0.02 | 1.73 / 0.02 | 1.79 / 5.65 | 2.48 / 1.50 | 1.67 / 0.43 | 49 | 68 ms |
| store-cut owner | 1.74 / 0.06 | 1.72 / 0.02 | 1.72 / 0.27 | 1.89 / 7.09 | 2.12 / 1.48 | 1.82 / 0.15 | 30 | 87 ms |
| store-cut member | 0.21 / 0.08 | 0.37 / 0.02 | 0.47 / 0.30 | 0.54 / 13.42 +2 | 0.60 / 0.12 | 0.32 / 0.09 | 38 | 74 ms |
| slow-store coordinator | 2.12 / 0.05 | 2.18 / 0.03 | 2.00 / 0.21 | 2.14 / 3.73 | 2.49 / 1.14 | 2.15 / 0.07 | 31 | 139 ms |
| slow-store owner | 1.79 / 0.03 | 1.98 / 0.02 | 1.74 / 0.22 | 2.06 / 1.54 | 2.25 / 2.02 | 2.01 / 0.22 | 29 | 127 ms |
| slow-store member | 0.22 / 0.10 | 0.37 / 0.15 | 0.47 / 0.28 | 0.38 / 1.52 | 0.51 / 0.15 | 0.33 / 0.13 | 21 | 74 ms |

### At e8989be2

These were built just before it landed: a47cfb82 with its one change. The machine was busier, as the last column shows.

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| stop coordinator | 0.48 / 0.29 | 0.51 / 0.11 | 0.60 / 0.22 | 0.97 / 2.27 | 1.54 / 2.27 | 0.79 / 0.60 | 34 | 232 ms |
| stop owner | 0.50 / 0.20 | 0.43 / 0.08 | 0.53 / 0.32 | 0.82 / 1.62 | 0.89 / 0.15 | 0.58 / 0.33 | 31 | 205 ms |
| stop member | 0.42 / 0.18 | 0.65 / 0.58 | 0.72 / 0.39 | 1.11 / 1.77 | 1.66 / 2.84 | 0.79 / 0.60 | 52 | 238 ms |
| kill coordinator | 0.62 / 0.10 | 0.68 / 0.07 | 0.58 / 0.23 | 0.78 / 3.86 | 0.94 / 1.99 | 0.69 / 0.25 | 47 | 232 ms |
| kill owner | 0.70 / 0.12 | 0.77 / 0.07 | 0.73 / 0.27 | 0.70 / 3.87 | 1.14 / 0.12 | 0.82 / 0.20 | 29 | 174 ms |
| kill member | 0.20 / 0.18 | 0.40 / 0.06 | 0.50 / 0.31 | 0.34 / 7.03 | 0.57 / 0.12 | 0.32 / 0.15 | 32 | 134 ms |
| freeze coordinator | 0.89 / 0.13 | 0.84 / 0.03 | 0.92 / 0.03 | 1.04 / 5.38 +2 | 0.99 / 2.84 | 0.99 / 0.17 | 56 | 124 ms |
| freeze owner | 1.10 / 0.09 | 1.01 / 0.04 | 1.07 / 0.24 | 1.14 / 1.55 | 0.94 / 1.89 | 1.04 / 0.18 | 28 | 147 ms |
| freeze member | 0.54 / 0.51 | 0.80 / 0.45 | 0.82 / 0.69 | 0.93 / 2.33 | 0.79 / 0.10 | 0.41 / 0.25 | 40 | 220 ms |
| client-cut coordinator | 0.97 / 0.71 | 1.10 / 0.65 | 1.24 / 0.88 | 0.33 / 1.00 | 1.06 / 2.86 | 1.14 / 0.85 | 59 | 111 ms |
| client-cut owner | 0.22 / 0.05 | 1.03 / 0.66 | 0.35 / 0.96 | 0.33 / 0.99 | 1.30 / 2.88 | 1.13 / 0.72 | 23 | 118 ms |
| client-cut member | 0.98 / 0.06 | 1.10 / 0.03 | 1.20 / 0.26 | 1.17 / 2.69 | 1.54 / 2.08 | 1.12 / 0.78 | 62 | 113 ms |
| peer-cut coordinator | 1.16 / 0.45 | 1.11 / 0.48 | 1.19 / 0.43 | 1.38 / 2.69 | 1.25 / 1.70 | 1.16 / 0.52 | 35 | 252 ms |
| peer-cut owner | 1.17 / 0.48 | 1.18 / 0.48 | 1.07 / 0.48 | 1.19 / 2.41 | 1.50 / 2.25 | 1.18 / 0.53 | 39 | 227 ms |
| peer-cut member | 0.92 / 0.70 | 1.01 / 0.57 | 1.04 / 0.84 | 1.28 / 3.25 | 0.74 / 0.13 | 0.37 / 0.17 | 39 | 177 ms |
| store-cut coordinator | 1.55 / 0.15 | 1.59 / 0.05 | 1.59 / 0.06 | 1.68 / 5.56 | 1.83 / 1.97 | 1.68 / 0.18 | 58 | 179 ms |
| store-cut owner | 1.60 / 0.12 | 1.71 / 0.08 | 1.54 / 0.25 | 1.77 / 5.75 | 2.19 / 1.91 | 1.80 / 0.41 | 29 | 246 ms |
| store-cut member | 0.32 / 0.50 | 0.40 / 0.43 | 0.58 / 0.48 | 0.38 / 7.10 +2 | 0.78 / 0.17 | 0.37 / 0.22 | 31 | 256 ms |
| slow-store coordinator | 1.94 / 0.06 | 1.95 / 0.03 | 1.51 / 0.23 | 2.01 / 2.85 | 1.94 / 3.06 | 1.97 / 0.16 | 34 | 166 ms |
| slow-store owner | 1.63 / 0.08 | 1.62 / 0.08 | 1.63 / 0.28 | 1.78 / 1.15 | 2.15 / 1.89 | 1.64 / 0.16 | 38 | 143 ms |
| slow-store member | 0.20 / 0.08 | 0.41 / 0.02 | 0.45 / 0.29 | 0.51 / 1.00 | 0.63 / 0.10 | 0.31 / 0.14 | 21 | 104 ms |
| none | 0.24 / 0.06 | 0.30 / 0.04 | 0.52 / 0.25 | 0.39 / 1.13 | 0.61 / 0.12 | 0.33 / 0.25 |  | 213 ms |
| its acks' p50 / p99 | 0.12 / 0.20 | 0.12 / 0.23 | 0.13 / 0.41 | 0.20 / 0.36 | 0.13 / 0.43 | 0.13 / 0.28 |  |  |

Stops missed their target there for every library but Java. To tell the machine from the code, the same build had six more stops on eight cores:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| stop coordinator | 0.24 / 0.02 | 0.28 / 0.31 | 0.36 / 0.26 | 0.33 / 0.94 | 0.47 / 2.33 | 0.33 / 0.07 | 35 | 50 ms |
| stop owner | 0.19 / 0.08 | 0.34 / 0.01 | 0.41 / 0.30 | 0.57 / 1.17 | 0.45 / 2.31 | 0.28 / 0.14 | 36 | 39 ms |
| stop member | 0.18 / 0.07 | 0.30 / 0.49 | 0.42 / 0.53 | 0.53 / 0.95 | 0.59 / 0.09 | 0.29 / 0.05 | 37 | 36 ms |
| stop coordinator | 0.26 / 0.10 | 0.25 / 0.01 | 0.38 / 0.29 | 0.38 / 1.22 | 0.52 / 2.32 | 0.30 / 0.09 | 52 | 31 ms |
| stop owner | 0.35 / 0.09 | 0.33 / 0.01 | 0.42 / 0.25 | 0.39 / 0.92 | 0.45 / 2.32 | 0.36 / 0.06 | 25 | 36 ms |
| stop member | 0.18 / 0.07 | 0.29 / 0.46 | 0.45 / 0.49 | 0.31 / 0.95 | 0.61 / 0.08 | 0.27 / 0.11 | 27 | 57 ms |

### At d89dc812

On six cores. This is the published one.

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| stop coordinator | 0.25 / 0.09 | 0.36 / 0.02 | 0.41 / 0.26 | 0.40 / 1.06 | 0.66 / 2.51 | 0.31 / 0.09 | 37 | 84 ms |
| stop owner | 0.24 / 0.07 | 0.32 / 0.32 | 0.42 / 0.26 | 0.69 / 0.95 | 0.60 / 2.31 | 0.28 / 0.15 | 38 | 64 ms |
| stop member | 0.18 / 0.02 | 0.33 / 0.44 | 0.41 / 0.48 | 0.56 / 1.64 | 0.59 / 0.09 | 0.28 / 0.09 | 27 | 71 ms |
| kill coordinator | 0.38 / 0.12 | 0.44 / 0.12 | 0.39 / 0.21 | 0.48 / 2.95 | 0.56 / 1.91 | 0.38 / 0.13 | 61 | 51 ms |
| kill owner | 0.49 / 0.12 | 0.52 / 0.12 | 0.54 / 0.26 | 0.64 / 0.99 | 0.64 / 1.88 | 0.49 / 0.12 | 35 | 45 ms |
| kill member | 0.19 / 0.02 | 0.28 / 0.57 | 0.45 / 0.22 | 0.58 / 0.94 | 0.72 / 0.10 | 0.28 / 0.06 | 26 | 27 ms |
| freeze coordinator | 0.95 / 0.07 | 0.94 / 0.01 | 0.90 / 0.01 | 0.99 / 4.87 | 1.05 / 1.90 | 1.06 / 0.08 | 56 | 38 ms |
| freeze owner | 1.10 / 0.07 | 1.02 / 0.01 | 1.01 / 0.01 | 1.10 / 0.93 | 1.07 / 1.74 | 1.07 / 0.08 | 34 | 32 ms |
| freeze member | 0.57 / 0.37 | 0.72 / 0.35 | 0.40 / 0.29 | 0.88 / 0.88 | 0.58 / 0.11 | 0.28 / 0.12 | 17 | 31 ms |
| client-cut coordinator | 0.88 / 0.77 | 0.85 / 0.70 | 1.04 / 0.95 | 0.32 / 2.56 | 0.88 / 3.05 | 0.89 / 0.70 | 61 | 33 ms |
| client-cut owner | 0.90 / 0.76 | 0.22 / 0.02 | 0.91 / 0.84 | 1.12 / 6.70 | 1.43 / 2.93 | 1.05 / 0.64 | 38 | 38 ms |
| client-cut member | 1.08 / 0.74 | 0.99 / 0.68 | 1.20 / 0.94 | 1.20 / 1.29 | 1.05 / 3.04 | 1.15 / 0.68 | 60 | 37 ms |
| peer-cut coordinator | 1.19 / 0.46 | 1.17 / 0.46 | 1.08 / 0.46 | 1.34 / 2.13 | 1.11 / 1.83 | 1.16 / 0.46 | 37 | 0 ms |
| peer-cut owner | 1.40 / 0.56 | 1.33 / 0.52 | 1.11 / 0.48 | 1.49 / 1.83 | 1.69 / 2.10 | 1.34 / 0.56 | 41 | 0 ms |
| peer-cut member | 0.75 / 0.47 | 0.94 / 0.70 | 0.90 / 0.70 | 0.31 / 2.85 | 0.39 / 0.12 | 0.25 / 0.09 | 23 | 0 ms |
| store-cut coordinator | 1.47 / 0.05 | 1.47 / 0.01 | 1.57 / 0.26 | 1.48 / 3.89 | 1.59 / 1.75 | 1.52 / 0.04 | 58 | 0 ms |
| store-cut owner | 1.51 / 0.01 | 1.55 / 0.00 | 1.47 / 0.26 | 1.62 / 0.89 | 1.57 / 1.85 | 1.50 / 0.08 | 40 | 0 ms |
| store-cut member | 0.18 / 0.01 | 0.29 / 0.48 | 0.43 / 0.53 | 0.54 / 0.91 | 0.55 / 0.11 | 0.27 / 0.06 | 20 | 0 ms |
| slow-store coordinator | 1.75 / 0.07 | 1.80 / 0.01 | 1.83 / 0.20 | 1.77 / 2.54 | 2.18 / 2.05 | 1.95 / 0.05 | 55 | 27 ms |
| slow-store owner | 1.48 / 0.00 | 1.48 / 0.01 | 1.45 / 0.18 | 1.55 / 5.12 | 1.90 / 1.93 | 1.72 / 0.07 | 36 | 25 ms |
| slow-store member | 0.18 / 0.10 | 0.39 / 0.46 | 0.43 / 0.51 | 0.43 / 4.25 +2 | 0.51 / 0.14 | 0.30 / 0.06 | 19 | 26 ms |

| miss | what is left |
|---|---|
| KafkaJS's acks at a stop, 0.69 s | It waits 240 to 360 ms before its first retry (`retry/defaults.js`), and its acks take up to 0.39 s with no failure. |
| Sarama's, 0.66 s | They take up to 0.61 s with no failure, since it has one request in flight. It waits 100 ms before a retry. |
| Sarama's with a slow store, 2.18 s | The others took up to 1.95 s in that row, and it sends a failed request's partitions again one at a time (`retryBatch`). |

## All nodes are replaced, with 5,000 partitions

Producers only. A figure is the longest ack, counted from when both lanes had owners, which was about 4.5 s after the failure.

At 1dd42f40 the door needed 11 to 13 s more when the old nodes were frozen. Its one seed was a balancer that still listed them, and each draw of a frozen one cost 3 s. b3739770 cured that. Then, on four cores:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| replace-all | 0.58 | 1.16 | 0.41 | 0.76 | 5.25 | 0.51 |  | 118 ms |
| replace-all-in-silence | 1.29 | 0.91 | 2.50 | 0.45 | 3.60 | 2.59 |  | 174 ms |
| replace-all | 2.79 | 1.02 | 2.75 | 0.40 | 2.51 | 1.30 |  | 180 ms |
| replace-all-in-silence | 1.43 | 1.39 | 2.60 | 0.56 | 4.79 | 3.04 |  | 241 ms |
| replace-all | 2.65 | 0.87 | 2.74 | 0.44 | 2.47 | 2.34 |  | 196 ms |
| replace-all-in-silence | 1.22 | 1.42 | 3.21 | 0.59 | 3.57 | 2.39 |  | 175 ms |

The first guess was lack of cores. On ten, at dcf31a3c:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| replace-all | 0.50 | 0.64 | 0.40 | 0.76 | 4.51 | 0.48 |  | 36 ms |
| replace-all-in-silence | 1.56 | 1.12 | 2.29 | 0.57 | 2.96 | 2.62 |  | 61 ms |
| replace-all | 2.89 | 0.84 | 1.48 | 0.38 | 1.84 | 0.85 |  | 49 ms |
| replace-all-in-silence | 0.93 | 0.90 | 1.68 | 0.36 | 2.73 | 1.18 |  | 74 ms |
| replace-all | 1.27 | 0.79 | 0.79 | 0.43 | 1.30 | 0.94 |  | 37 ms |
| replace-all-in-silence | 1.45 | 1.17 | 3.12 | 0.57 | 4.46 | 2.74 |  | 76 ms |

The second was Sarama's load on the others. Without it, on four cores:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|
| replace-all | 0.49 | 1.83 | 0.40 | 0.35 | 0.42 |  | 158 ms |
| replace-all-in-silence | 1.17 | 0.81 | 2.39 | 0.32 | 3.43 |  | 205 ms |
| replace-all | 3.71 | 1.11 | 1.76 | 0.53 | 2.62 |  | 176 ms |
| replace-all-in-silence | 2.05 | 0.94 | 0.91 | 0.37 | 1.97 |  | 193 ms |
| replace-all | 1.23 | 0.84 | 1.10 | 0.45 | 1.19 |  | 108 ms |
| replace-all-in-silence | 2.83 | 0.98 | 2.84 | 0.44 | 2.54 |  | 177 ms |

Java and franz-go alone had 0.4 to 1.4 s in two trials, which was luck. The libraries that missed are those whose acks [are spaced](ack-spacing.md). A new connection's first ack had waited 3.5 s for an owner, and that was taken for the round trip.
Now a first ack counts for 200 ms at most (e8989be2). That took Java's worst from 2.9 s to 1.2 and kafka-python's from 2.7 to 1.5, here on four cores:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| replace-all | 0.37 | 0.83 | 4.73 | 0.70 | 2.27 | 0.43 |  | 123 ms |
| replace-all-in-silence | 0.63 | 1.27 | 0.60 | 0.65 | 7.17 | 0.69 |  | 295 ms |
| replace-all | 0.73 | 1.30 | 0.72 | 0.57 | 6.69 | 0.86 |  | 260 ms |
| replace-all-in-silence | 0.61 | 1.43 | 0.61 | 0.64 | 7.55 | 0.89 |  | 276 ms |
| replace-all | 0.54 | 1.04 | 2.29 | 0.53 | 2.15 | 0.55 |  | 257 ms |
| replace-all-in-silence | 1.17 | 2.37 | 1.16 | 0.97 | 8.65 | 1.48 |  | 251 ms |

franz-go's two misses are of another kind. In the one that was traced it was refused half a second before the takeover, and then waited its 5 s to ask for Metadata.

**Sarama failed 5, 11 and 15 appends** in the three runs that had it, and lost none. New nodes serve for 3.5 s before they take the lanes, and after 3 s they turned away the appends that waited.
Sarama's partitions share a `Broker` object, and close it under each other ("broker not connected"), which uses up their three retries.

Since [appends wait for an owner](doors.md#waiting-for-an-owner), on six cores, with no failed append among 30,396:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | machine late by |
|---|---|---|---|---|---|---|---|
| replace-all | 0.36 | 1.06 | 0.39 | 0.39 | 1.08 | 0.36 | 104 ms |
| replace-all-in-silence | 0.40 | 0.74 | 0.42 | 0.40 | 2.11 | 0.40 | 182 ms |
| replace-all | 0.31 | 0.85 | 0.42 | 0.32 | 1.82 | 0.31 | 125 ms |
| replace-all-in-silence | 0.31 | 0.84 | 0.45 | 0.35 | 3.78 | 0.38 | 112 ms |
| the same two, once only an append with no owner waited so long | 0.32 | 0.75 | 0.43 | 0.31 | 3.53 | 0.32 | 140 ms |
| | 0.29 | 0.99 | 0.41 | 0.34 | 1.52 | 0.29 | 159 ms |

**On crowded shared cores that last build did far worse.** Sarama failed 66 appends and waited 15.7 s, franz-go 6.2, librdkafka 3.6 and kafka-python 3.3. Held appends were refused just after the second lane was taken. We have not found why.

What is left of Sarama's on its own cores is its own, and stays open as `replaced-behind-a-door`. In the fourth row its logs have one reset for each connection, and for four seconds after it only errors on sockets that were dead already or that it had closed itself.
In `async_producer.go`, `handleError` closes the shared `Broker`, and `retryBatch` sends each partition's batch in a request of its own, with one in flight.

## The traps

**librdkafka at 5,000 events/s,** on 512 partitions, at dcf31a3c. It gets its wide map. The prototype's run with no door had 0.24 / 0.60 s.

| | confluent-kafka | its connections | machine late by |
|---|---|---|---|
| kill owner | 1.93 | 13 | 82 ms |
| none | 1.12 |  | 45 ms |
| its acks' p50 / p99 | 0.24 / 0.53 |  |  |
| kill owner | 1.31 | 16 | 41 ms |
| none | 1.15 |  | 45 ms |
| its acks' p50 / p99 | 0.24 / 0.51 |  |  |

**Without idempotence, through stops,** on shared cores at f2f9e605. Of 47,561 events none failed, was stored twice or was out of order. Java waits 2 s when an owner stops. A member that has been restarted gets no such producers back, so two rows say little.
Java's wait is the node's own doing, and is open as `paused-behind-a-door`. A stopping node pauses it for 2 s, and `ClusterConnectionStates.connecting` keeps that for the broker's id.
A shorter pause could end while batches are in flight, and those that then crossed the end of the connection would be sent again in reverse. We kept the order.

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| stop coordinator | 2.14 | 0.45 | 0.65 | 0.80 | 1.03 | 0.89 | 15 | 108 ms |
| stop owner | 2.05 | 0.37 | 0.81 | 0.84 | 0.87 | 0.40 | 18 | 78 ms |
| stop member | 0.21 | 0.19 | 0.32 | 0.63 | 0.54 | 0.22 | 2 | 121 ms |
| stop coordinator | 1.99 | 0.47 | 0.83 | 0.70 | 1.15 | 1.13 | 22 | 105 ms |
| stop owner | 1.97 | 0.55 | 0.93 | 0.68 | 0.77 | 1.08 | 30 | 131 ms |
| stop member | 0.80 | 0.78 | 1.12 | 1.50 | 1.66 | 1.24 | 3 | 519 ms |

**Old releases,** on shared cores at 1dd42f40. franz-go 1.18.1 never rejoined.

| | franz-go-1.18.1 | java-3.9.2 | confluent-kafka-2.0.2 | aiokafka | its connections | machine late by |
|---|---|---|---|---|---|---|
| stop coordinator | 0.50 / 0.04 | 0.34 / 0.07 | 0.31 / 0.03 | 0.48 / 0.16 | 25 | 164 ms |
| stop member | 0.46 / 0.20 | 0.23 / 0.27 | 0.34 / 0.05 | 0.38 / 0.08 | 33 | 145 ms |
| kill coordinator | 0.90 / 0.03 | 0.82 / 0.08 | 0.82 / 0.03 | 0.93 / 0.04 | 27 | 126 ms |
| kill member | 0.48 / 0.01 | 0.18 / 0.06 | 0.50 / 0.01 | 0.30 / 0.01 | 15 | 82 ms |
| freeze coordinator | 1.02 / 0.05 | 0.89 / 0.21 | 0.85 / 0.09 | 1.01 / 0.07 | 28 | 204 ms |
| freeze member | 0.28 / 0.07 | 0.94 / 0.47 | 0.86 / 0.42 | 0.38 / 0.10 | 23 | 178 ms |

**Two doors behind one name,** on shared cores at 1dd42f40. The frozen door wakes after 4 s, and its clients wait for that. In `resets` every connection is reset about every 2 s for 40 s, while a third member joins and leaves each group four times.

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | sarama | kafka-python | its connections | machine late by |
|---|---|---|---|---|---|---|---|---|
| door-stop | 1.33 / 0.94 | 0.79 / 0.33 | 0.75 / 0.68 | 1.15 / 3.76 | 3.40 / 2.75 | 1.08 / 1.97 |  | 333 ms |
| door-kill | 0.26 / 0.08 | 0.28 / 0.06 | 0.25 / 0.06 | 0.42 / 1.75 | 0.69 / 0.20 | 0.34 / 0.25 |  | 148 ms |
| door-freeze | 4.35 / 0.23 | 4.38 / 0.14 | 4.38 / 0.12 | 4.50 / 6.17 | 4.85 / 0.35 | 4.41 / 4.14 |  | 216 ms |
| resets | 0.87 / 45.94 +2 | 2.34 / 9.38 +6 | 3.98 / 3.20 +5 | 1.80 / 72.14 +3 | 3.11 / 15.28 +9 | 1.05 / 3.37 +8 |  | 264 ms |

Java's 46 s are traced: a reset hit a LeaveGroup in flight. Java does not send that again, so the rebalance waited out the member's session. KafkaJS's 72 s fit its doubling wait. The 9 and 15 s of librdkafka and Sarama were not traced.

## The known issues

Most of their tests script one node's answers to a direct client, and have no door to go through. So `make known-doors` plays their failures on real nodes, with stock clients on two partitions and consumers that name a rack, and fails on a wait of 10 s or a rebalance.

| issues | shown by |
|---|---|
| stays-at-frozen, reader-at-frozen | `freeze` |
| named-while-cut, cut-while-idle, cut-coordinator, queued-dials, steered-again | `client-cut`. The node had clients, but a door goes by its own pings. |
| reset-coordinator | `client-reset` |
| refused-twice, refused-then-silent, refused-at-an-alias | `kill-two` and `kill-after-a-freeze`. These bugs need luck to show, so one run proves little. Their cause is a refused dial, and a door refuses none. |
| marooned-in-steps | `marooned` |
| replaced-in-silence, silent-seed | `replace-all-in-silence` |
| kafkajs-stays-at-frozen, old-franz-go-rejoins, commit-given-up | their own tests' `door` subtests, in CI |
| killed-while-asked, stale-watermarks | new tests in `test/clients/doors_test.go`, in CI |
| dead-member-under-pauses, joins-never-meet | their own test with `-door`, once: three libraries and both protocols read again after 46.3 to 51.1 s, where 53.5 are promised. The second bug is rare anyway. |
| the three of Connect | its own exactly-once test with `-door`, once. Connect caught up 2 s into the freeze that lasts for up to 70. |

At dcf31a3c:

| | java-4.4.0 | confluent-kafka | confluent-kafka-2.0.2 | franz-go | its connections | machine late by |
|---|---|---|---|---|---|---|
| freeze coordinator | 1.17 / 0.01 | 1.04 / 0.01 | 0.95 / 0.01 | 0.99 / 0.01 | 22 | 95 ms |
| client-cut coordinator | 0.93 / 0.74 | 0.89 / 0.63 | 1.04 / 0.00 | 1.04 / 0.84 | 25 | 31 ms |
| client-reset coordinator | 0.16 / 0.01 | 0.23 / 0.00 | 0.20 / 0.00 | 0.16 / 0.01 | 5 | 0 ms |
| kill-two coordinator | 0.76 / 0.01 | 0.78 / 0.01 | 0.84 / 0.01 | 0.84 / 0.01 | 5 | 49 ms |
| kill-after-a-freeze coordinator | 0.37 / 0.07 | 0.50 / 0.01 | 0.48 / 0.01 | 0.37 / 0.01 | 19 | 35 ms |
| marooned | 1.59 / 0.02 | 1.32 / 0.00 | 1.24 / 0.00 | 3.96 / 0.00 |  | 47 ms |
| replace-all-in-silence | 0.73 / 0.15 | 0.25 / 0.25 | 0.36 / 0.26 | 0.37 / 0.25 |  | 173 ms |

| | java-3.9.2 | kafkajs | kafka-python | aiokafka | its connections | machine late by |
|---|---|---|---|---|---|---|
| replace-all-in-silence | 0.64 | 0.42 | 0.49 | 0.69 |  | 128 ms |

An earlier run of five of those failures, with members as victims too, had 3.5 s at worst. It was cut off by a time limit. Another, on shared cores, had eight libraries wait 3.8 to 4.4 s in `marooned`.

**frozen-with-the-store** is `outage-with-a-freeze`: the coordinator freezes as a 50 s outage begins, and waits count from the store's return. At b3739770 on shared cores, with no door:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | its connections | machine late by |
|---|---|---|---|---|---|---|
| outage-with-a-freeze | 30.39 / 6.82 | 3.60 / 54.69 +1 | 5.38 / 22.82 +1 | 42.20 / 39.22 +1 |  | 856 ms |

Through a door acks took 3.2 to 9.6 s, and librdkafka's and KafkaJS's groups 34 to 47 s. KafkaJS failed 620 appends, and aiokafka's driver ended at its own timeout.
Every node had shed its doors' clients again and again, as if others would do better, and librdkafka's wait to reconnect had reached 10 s. 8dbc2f56 ended that.
At e8989be2, with groups and then without:

| | java-4.4.0 | confluent-kafka | franz-go | kafkajs | its connections | machine late by |
|---|---|---|---|---|---|---|
| outage-with-a-freeze | 3.51 / 0.20 | 2.81 / 48.24 +1 | 2.90 / 5.60 +1 | 0.00 / 33.18 +1 |  | 908 ms |

| | java-4.4.0 | confluent-kafka | franz-go | its connections | machine late by |
|---|---|---|---|---|---|
| outage-with-a-freeze | 1.66 | 0.64 | 0.78 |  | 854 ms |

KafkaJS's 0.00 is no ack at all: it ran out of retries in the outage, and never recovered. With no door it did the same in a second run.
Groups whose sessions end in so long an outage rebalance either way.

**Workarounds.** Twenty are applied only by `steer.Direct`, or are replaced by a door's fixed map, and are marked so. That is by reading the code. Four of those that were expected to go still apply to a door's clients: no-racks, wake-offsets, routes-in-turn and always-a-coordinator. Whether they are needed there was not tried.

With `-door`, the tests of Kafka's tools, kcat, passwords, certificates and KIP-848 pass, but for three that name a node's own address, id or replicas.

## The fault run

`make chaos-doors` has seed 3601, which was chosen before its first run.

| commit | cores | result |
|---|---|---|
| af9dbce5 | shared, load average 160 | Safety kept. A stock producer waited 20 s, which failed the run. The rig's own timers show that it had almost no core for those 20 s, and all clients stalled alike. |
| af9dbce5 | 8 | Passed, in 3:23. But librdkafka's group read up to 19 s late, as below. |
| 1dd42f40 | 8 | Passed. |
| b3739770 | 8 | Passed, with librdkafka's debug log on. |
| a47cfb82 | 8, in a whole run of CI | Passed, in 3:30. No group read over 3.1 s late. |
| e8989be2 | 8 | Passed. No group read over 5.6 s late. |

In the second run, librdkafka was refused 7 to 14 of its 48 partitions every 500 ms, from a move of partitions until one of its connections closed. The first guess, its wait to reconnect, was wrong: it was connected throughout.
Two runs with its debug log did not show it again, so the cause is not known. Since 8dbc2f56 a node that refuses a reader, and is not of that lane's crew, also ends the connection.
