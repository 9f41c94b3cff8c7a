# A fair comparison with Kafka

## The problem

The target is three times Kafka's events a core-second. Our first comparison had three faults. Driftlog's readers fetched 8 MiB a partition and Kafka's the stock 1 MiB.
Neither side had TLS, which costs Kafka its `sendfile`. And Kafka's settings were reasoned, not swept. Some rounds never reached `runs.tsv`, since rows were added by hand.

Now both get stock clients. With TLS, Kafka also encrypts between brokers, as our nodes do between themselves and to the store. The program adds each run to the table as it ends.

## The sweep

Three brokers or nodes of two cores, TLS, 512 partitions, 15 s after the warm-up, one run each. `swarm` had 2,000 producers and 30,000 events/s, and `fan-out` 50 and 37,500.
That is less than either workload, since we had 13 cores at most. Figures are events a core-second, and ack p99 in ms.

| Kafka 4.4, on Java 17 | `swarm` | `fan-out` |
|---|---|---|
| `server.properties` alone | 5,316; 1,640 | 6,620; 1,822 |
| followers wait 50 ms for 1 MiB | 5,401; 2,179 | 6,615; 1,538 |
| followers wait 150 ms for 8 MiB | 5,519; 3,744 | **7,207**; 2,943 |
| that, with half the threads | 5,532; 2,533 | not run |
| that, with AES-128 and the parallel collector | **6,129**; 1,807 | 7,155; 2,101 |
| Driftlog at 72792b4 | 11,912; 185 | 22,675; 203 |

We had expected followers that wait to save Kafka most of its replication. They saved 4 to 9%. Its brokers used 5.0 to 5.7 of their six cores in every run, and clients made up for that with larger requests.
So Kafka's figure is close to the load divided by its cores, and a comparison at a light load would flatter us. The final one therefore keeps each workload's load for each core.

The generator's stall spoiled the latencies of the first two swarms, and part of the fifth. They are in the table all the same. We did not sweep the heap, the number of fetchers or the release of Java.

## The result

Three nodes of two cores are three quarters of `swarm`'s cluster and three eighths of `fan-out`'s, so they got that much of each load:

    make bench-kafka WORKLOAD=swarm SET='producers=3000 rate=45000 cluster.nodes=3 cluster.tls=true duration=15s' BENCH_FLAGS="--kafka-settings '$BEST'"
    make bench-kafka WORKLOAD=fan-out SET='producers=75 rate=56250 cluster.nodes=3 cluster.tls=true duration=15s' BENCH_FLAGS="--kafka-settings '$BEST'"

`BEST` is the last line of `test/benchmark/kafka/sweep`. On `fan-out` the sweep could not tell that from the line without its cipher and collector.

| events a core-second, in two rounds | Kafka | Driftlog at 0eae0c5 | ratio | Driftlog in plain text, one run |
|---|---|---|---|---|
| `swarm` | 8,478, 8,592 | 19,321, 21,978 | **2.28, 2.56** | 22,657 |
| `fan-out` | 10,677, 11,064 | 30,006, 29,771 | **2.81, 2.69** | 33,883 |

**The target is missed by 15 to 24% on `swarm`, and 6 to 10% on `fan-out`.** TLS is not what is missing on `swarm`: even in plain text we would have 2.65 times Kafka's figure with TLS.
Kafka gets its figure by being full. Its acks took 1.7 to 1.9 s at the median, so its clients could gather many events in a request, while ours took 131 to 171 ms.
Our nodes used about a third of their cores. Our figure also leaves out the store, which does the replicating.

The generator's lateness was 2 to 5 ms at p99 in all eight runs. In the first 5 s of `swarm` with TLS, our ack p99 was about 990 ms, against 210 in plain text: 3,000 producers then shake hands with two more nodes each, from the bench's six cores.
