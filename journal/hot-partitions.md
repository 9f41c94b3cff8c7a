# Catching up on a hot partition

## The problem

On separate machines a late group never caught up with a partition that grew by 39 MB/s ([kestrel-runs.md](kestrel-runs.md)). On one machine the same reader did 249 MB/s, so
[the stock fetch size had been cleared](cold-reads.md#shares-by-weight) of blame. That machine had no round trip.

A consumer has one fetch in flight to a node, asks for 1 MiB of each partition, and asks again only when the application has taken the reply. So it reads 1 MiB of the hot partition
for each round trip, transfer and poll, and that poll also handles every other partition's events. If the three take 27 ms it gains nothing on the log. A member that commits after each poll reads 15 MB/s.

## The options

| option | |
|---|---|
| Read further ahead, or wait less between fetches. | Nothing to gain. Packs are read 64 MiB ahead, and a fetch that is behind is answered at once: at a round trip of 20 ms, a fetch took 22. |
| Tell users to raise `max.partition.fetch.bytes`. | It works, and they find out when a group has fallen behind for good. |
| A larger limit for every partition. | Two partitions with backlogs would fill each reply, and a live one would wait its turn. librdkafka changes their order by one partition a fetch. Not built. |
| **The partitions that are behind share 7 MiB more** | Chosen (`internal/kafka/compat/fetch_backlog.go`). A reply is at most that much larger than the client had allowed for, and never over `fetch.max.bytes`. |

Kafka passes the limit only for a first batch, but that is enough to keep clients from enforcing it. We searched the sources of the three that get more:

| client | what it does with the limit |
|---|---|
| Java | Sends it (`AbstractFetch`), and quotes it in an error for brokers from before 0.10.1 (`FetchCollector`). |
| librdkafka | Sends it (`rdkafka_fetcher.c`), and doubles it if a reply has no whole batch. A reply is held to `receive.message.max.bytes`, which is kept above `fetch.max.bytes`. |
| franz-go | Sends it (`source.go`). A reply is held to `BrokerMaxReadBytes`, which may not be under the limit for the whole fetch. |

**This departs from Kafka.** A consumer that is behind on one partition holds up to 8 MiB from a node where it held 1, and a poll of franz-go returns all of that. So only a request for exactly 1,048,576 bytes
is treated so. Any other value is somebody's choice, and is kept to.

## Measured

One node on the 30-150 ms store, with 700 MB of 1 KB events in one partition, all in packs. A proxy delays each request. Stock clients read from the start for up to 3 s, on four cores with the node and the store.
MB/s in two runs each, old and new in turn:

| round trip | | franz-go | Java 4.4 | librdkafka | franz-go that commits after each poll |
|---|---|--:|--:|--:|--:|
| 2 ms | before | 203, 187 | 160, 156 | 271, 268 | 15, 15 |
| | after | 256, 247 | 255, 248 | 357, 355 | 119, 115 |
| 20 ms | before | 47, 47 | 40, 40 | 47, 47 | |
| | after | 226, 223 | 161, 156 | 253, 257 | |

So a round trip of 2 ms does not alone explain the run on separate machines. We infer that its polls took the rest, on consumers that were reading and checking other partitions too. **That run has not been repeated.**
