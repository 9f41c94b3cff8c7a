# Keeping the bench out of its own figures

The target for the swarm is 1.25 R, about 190 ms, of which 167 ms is the design. A load generator that is 20 ms late
for one event in a hundred uses up the whole margin. So the bench times itself: the delay from when an event is due until
its client has it. All figures here are from a 32-core virtual machine that other work kept at a load of 15 to 60, so
small differences mean nothing.

## Checking 1.8 million reads a second

A group can read an event before its producer hears the ack, so "compare reads with acks" has no fixed order. Instead
whoever first sees an offset writes a 62-bit hash there, and every later witness, ack or read, must agree. That is 8 bytes an
event and no history to sort afterwards. Only the foremost group checks producers' order, since the others are checked to
read the same. In a profile of `kestrel-rate` (against one Kafka broker) hashing took 1.7% of the bench's CPU, and recording acks
1.7%. Making the random bytes took 6.3%, with `rand.PCG`, and sleeping on a shared context 5.8%; both were replaced. The rest
is franz-go and the kernel.

## The garbage collector

The guess was that checking would be the bottleneck. It was the collector. 4,000 franz-go clients held 0.8 GB of small
objects at 128 partitions. One collection marked them for 90 ms, and with one such in 12 s the p99 of lateness was 42 ms.

| policy | workload | lateness p99 |
|---|---|---|
| `GOGC=400` | `swarm` on one Kafka broker, 128 partitions | 52 ms |
| **`GOGC=1000`, and a collection just before the load** | `swarm` on Driftlog | **3.8 ms** |
| | `fan-out`, six runs | 13 to 85 ms, median 25 |
| | `kestrel-rate`, three runs | 24, 120, 219 ms |
| no collection until 24 GiB | `fan-out` / `kestrel-rate` | 206 ms / 7,348 ms |
| `GOGC=2000` | `fan-out`, three runs | 13, 24, 1,174 ms |
| forced collections at 11 times the live heap | `fan-out`, four runs | 15 to 43 ms |
| | `kestrel-rate`, one run | 17 ms |

Not collecting was the obvious cure and by far the worst, presumably because every allocation then touches fresh pages. Forcing
collections could not be told from the noise, and is more code.

`fan-out` allocates 2.8 GB/s, mostly fetch buffers that franz-go cannot pool, so `reading_shares` runs the groups in other processes.
On a quiet machine that took the lateness p99 of `kestrel-rate` from 14 ms to 5, and it is on there. On `fan-out` it made no difference
(10 ms without, 7 and 11 with), and it is off. What mattered more was the virtual machine: the first runs on a fresh one were 2.5
and 7.9 s late, and none was once its memory had been written to beforehand.

## The stall of 0.45 s

Now and then the generator ran half a second late, mostly in Kafka's swarms. A line of progress now names such a second, and with `GODEBUG=gctrace=1` every one but the load's first
held a collection. A franz-go client keeps 0.45 MB for 512 partitions, so marking 2,000 of them costs about a core-second, on cores that the clients nearly fill. In a trace of one,
goroutines stood runnable for up to 257 ms. `GOGC=1000` leaves room for about 40 s of a swarm. That covers 5 s of warm-up and 30 s of window, but not Kafka's 45 s of warm-up.

All with half the swarm and TLS:

| | the generator was late by |
|---|---|
| Go's own pacing, with `GOGC=200` to have three collections in 30 s | 186, 290 and 300 ms |
| The collector off, and collections begun by hand, far from its goal | 185 and 291 ms |
| The same, with one collection in the 15 s after Kafka's warm-up | 944 ms, and 286 at p99 |
| **A collection 2 s before the timed part** | 8 ms at most in the timed part |

We had guessed that Go starts too late, so that producers must stop and help it. The second row shows that it makes no difference: the work is the same, and has to be done somewhere.
So it is done while nothing is timed. A swarm that is timed for over 40 s still meets one collection in each 40. In a minute's run that left the p99 of lateness at 1.7 ms, and took p99.9 to 45.

## 4,000 producers in 20,000 files

Four nodes need 16,000 connections for appends, and franz-go opens about two more a client for metadata and its producer id.
Sharing clients would have made the swarm's requests larger, which is the very thing that it tests. So each producer
appends once, all wait for a 4 s idle timeout to close everything, and the load reopens only what it needs.

## First figures

`make bench WORKLOAD=... SET=duration=...`, with no failed append and no wrong answer in any. The first row is of commit 6417c57.
The others were taken before packing ran in the node.

| workload | s | ack p99 | in R | due-to-read p99 | node CPU | bench cores | lateness p99 |
|---|---|---|---|---|---|---|---|
| `baseline` | 30 | 256 ms | 1.68 | 265 ms | 53,300 events per core-s | 2.1 | 5 ms |
| `swarm` | 20 | 175 ms | 1.16 | 194 ms | 31,100 | 7.6 | 4 ms |
| `fan-out` | 10 | 259 ms | 1.67 | 276 ms | 40,600 | 9.4 | 20 ms |
| `kestrel-rate` | 10 | 610 ms (264 ms in the best of three) | 3.94 | 714 ms | 157,200 | 9.1 | 219 ms |
| `heavy-tail` | 10 | 288 ms | 1.85 | 298 ms | 40,800 | 3.7 | 2 ms |
| `like-s3` | 10 | 622 ms | | 663 ms | 98,100 | 5.4 | 4 ms |
| `burst` | 20 | 99.1% within 1 s, gap 1,173 ms | | | | 3.9 | 6 ms |
| `cpu-requests` | 10 | | | | 37,600 | 7.6 | 7 ms |
| `cpu-batches` | 10 | | | | 2.6 core-s per GB appended | 0.9 | 6 ms |
| `cpu-reads` | 10 | | | | 1.24 core-s per GB read | 2.6 | 2 ms |

`make bench-kafka WORKLOAD=baseline ROUNDS=1`: Kafka 11,500 events per core-second and ack p99 1,739 ms (579 ms in a quieter
run). With `SET='rate=2000 duration=10s'`: Kafka's ack p50 / p99 21 / 88 ms, Driftlog's 131 / 182 ms. Kafka's settings were
chosen by reasoning, and [swept later](against-kafka.md).
