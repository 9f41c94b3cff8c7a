# Performance

*This stood in the manual, in `performance.md`, until release 0.2. [The current figures](../../docs/performance.md) are there.*

## The present build

The README has the medians. They are from an independent rig that checks every event, on an AMD EPYC virtual machine of 32 cores, with two cores a node.
Latency runs from when an event was due. The doors' own processor time is not counted. No append failed, and no answer was wrong.

| | runs | ack p50, ms | ack p99, ms | events a core-second |
|---|--:|--:|--:|--:|
| direct | 3 | 94-103 | 168-183 | 11,300-13,000 |
| through doors, in turn with those | 3 | 94 | 165-168 | 12,200-12,900 |
| through doors, with four failures | 2 | 97-99 | 268-275 | |

**`fan-out` does worse on a new cluster than at commit 5b3c11be.** A quarter of it on two nodes, in three runs, does 2 to 15% less with a core, and its ack p99 is 243 to 271 ms where it was 204 to 212.
A quarter of `kestrel-rate`, in one run, does 19% more, with a p99 of 250 ms where it was 241. Both begin on one lane, which splits: p99 in their first five seconds is over 600 ms.

A transaction's commit takes [three writes to the store](../bugs/early-end-txn.md#what-it-costs), where it took two at 7108f58.

A node of four cores held 70,000 one-event appends a second with TLS in one run, and 5,000 quiet groups take 17% of a core on each of three nodes.
[The journal](../fewer-wakings.md) has the method, the targets that are missed, and where an event's time goes.

**The rest of this page is of earlier builds.** "Today" below is one between commits 145381b and 4149cb2, and the other figures are of release 0.1.
The history between those two commits was lost, so 0eae0c5, 7aece86 and 1055e9d cannot be checked out. 4149cb2 is the nearest.

## Today against 0.1

The first three rows are medians of three short runs [on two nodes, side by side with 0.1](../against-01.md) (7aece86, but for TLS), and the next two [of three on an idle machine](../overload.md#against-01) (1055e9d). The others are single runs, on machines that were shared. Ack p99 is in ms.

| | 0.1 | today |
|---|---|---|
| `swarm`, `fan-out` and `heavy-tail`, for **2 to 3% more puts** and **13**, 6 and 6% more CPU | 176, 204, 223 | 175, 213, 220 |
| their first five seconds, in which the producers connect | 208, 287, 281 | 217, 267, 294 |
| `swarm` and `fan-out` with TLS to clients and to the store, for [1.19 and 1.24 times the CPU](../tls.md) | | 177, 212 |
| 200,000 events/s at once on a new cluster of six nodes, from the first second | 267 | 253 |
| the same, with one restart of all nodes | 7,393 | 4,411 |
| the longest ack, if that load comes to a cluster that has merged its lanes | | 1,900 to **3,400** |
| the share of the load that six nodes of 1 GiB acknowledged after a long outage of the store | 99% | **57%**, and they passed `--memory` |

**Under overload, nodes admit less, and events wait in the producers.** A flood's [worst five seconds](../throttle-by-backlog.md#where-it-stands) keep a third to a half of its best, where the target is 80%.
The last row above is from before that: in `store-away`, at 60,000 events/s, a backlog now clears as fast as on 0.1,
and within `--memory` ([figures](../overload.md#before-these-changes)).

## How 0.1 was measured

An ack takes little more than one write to the store. The unit here is **R, the p99 of one bare put** in the same run: about
152 ms on the 30-150 ms local store. Latency runs from when an event was due. Nodes have two cores and default settings, with
packing and collection running. Clients are franz-go, sending incompressible 1 KB events with Zipf keys into 512 partitions, and every
event is checked: no run of Driftlog had a failed append or a wrong answer. benchmarks.md has the workloads.

The machine was a 32-core AMD EPYC virtual machine with nothing else on it, on a shared host. Runs were of 12 to 40 s, small ones two
to five side by side, and CPU figures differ by 10 to 20% between them. Most are rows of runs.tsv, with their commit.

## Against the targets

`make bench WORKLOAD=...`. Where there were several runs, all are shown but [the worse ones](#the-worse-runs). **Bold** misses.
The first three workloads ran for 20 s on d702adb, which lacks two small fixes, to fetch sessions and to late retries. The rest are of earlier commits.
Two of them ran on two hosts, and the figures before a semicolon are from the busier.

| workload | target | measured |
|---|---|---|
| `swarm`: 4,000 producers, 60,000 events/s | ack p99 1.25 R | 1.16 R in all three (176 to 178 ms) |
| `fan-out`: 150,000 events/s, 12 groups | ack p99 1.6 R | 1.53, **1.64, 1.65**; 1.41, 1.48, 1.49 R |
| | due to read, p99 1.8 R | 1.55, 1.66, 1.68; 1.45, 1.51, 1.55 R |
| | live reads cause no gets | at most 2.0 gets/s a node; 1.7 with no readers |
| `kestrel-rate`: 600,000 events/s | held, at 1.7 R | held, at 1.55, **2.05, 2.64**; 1.57, **1.72, 1.80** R |
| `heavy-tail` | 2.5 R of the plain store | 1.33, 1.34, 1.36 R |
| `like-s3` | ack p99 500 ms | 351, 365, 369 ms |
| `burst`, the busiest node killed | 99% within 1 s | 99.29%, 99.36%, 99.64% |
| all of those | 50 puts and lists a second a node | 44 to 45; 48 in `burst` |
| `cpu-requests` | 35,000 a core-second | **29,400**; earlier commits had 30,500 and 32,100 |
| `cpu-batches` | 4 core-seconds a GB | 3.1, 3.5 |
| `cpu-reads` | 1 core-second a GB | **1.25, 1.46**, appends included; the second is 0.90 without them |
| one node, `--memory 1GiB` | 50 MB/s | held with two groups, in 901 MiB; with 2 GiB no node passed 1,806 MiB |

### What is missed

- **`kestrel-rate` misses in four runs of six, and `fan-out` in two.** The bench, the store and the nodes share one machine, and the worst
  runs were those in which it waited longest for its host's cores: 21, 86 and 130 s in all for the three on the busier host. In the one at
  2.64 R the bench itself ran 82 ms late. But the baseline, which needs a fifth less CPU, stayed at 1.77 to 1.83 R beside them.
- **One-event requests miss by 8 to 16%.** Of 31 µs, 45% is system calls, mostly the write of each reply, which on loopback also
  delivers it. About a tenth is what a flushing node costs with no load. See [journal/cpu.md](../cpu.md).
- **Live reads miss by 25 to 46%** when charged all that the nodes do. A third is writing to sockets, and over a third is the appends.

### The worse runs

**A run that contains a move is worse.** Zipf keys leave one lane 1.2 to 1.5 times as busy as the mean, and the partitions that it sheds wait
for up to a second. Until 2d81f76 that happened a few seconds into most runs, and 12 to 40 s runs gave 1.16 to 1.86 R on `swarm`, 1.45 to
1.78 R on `fan-out` and 1.59 to 1.84 R on `kestrel-rate`. So mild an imbalance must now last three minutes. The move still comes, once,
and the runs in the table are too short to hold it.

On a fresh virtual machine whose memory had never been touched, the bench itself ran 7.9 s late on `fan-out` and 2.5 s on
`kestrel-rate`: ack p99 was 10.9 and 3.1 s, and in the first a node made 77 puts a second. That machine also had `swarm` at 630 ms and
`cpu-requests` at 24,700. Three swarms with `--flush-savings 0` gave 1.60, 2.00 and 2.31 R, each from one stall.

## Latency for money

`--flush-interval` is the one knob. The bill follows the number of busy lanes.

![ack p99 against dollars a month](flush-interval.svg)

That is a quarter of the swarm on four lanes, at S3's prices. Below the default of 23 ms there is little to gain.
Where that makes acks quicker, a lane spends the same money on [several copies of each put](../copies-of-puts.md), less often.
That takes about 30 ms off a loaded cluster's median, and took `heavy-tail`'s p99 from 289 to 203 ms. In the plot,
`--twins always` is pairs at the interval shown; the flag now doubles the interval by itself.
[Layouts](../layout.md) and [ways to flush](../flushing.md) are compared in the journal.

```
test/benchmark/trade-offs intervals      # or plain, tail, busy
test/benchmark/without fast/busy/{nothing,spacing}   # what one mechanism buys: see journal/tuning.md
scripts/plot journal/earlier-figures/flush-interval.tsv > journal/earlier-figures/flush-interval.svg
```

## Against Apache Kafka

**With TLS on both and Kafka tuned, today's code does 2.3 to 2.8 times as much with a core. The target is 3.** Both had stock clients and three nodes of two cores, under
the same load for each core as the whole workload has. Kafka had [the best settings of a sweep](../against-kafka.md), which also has the commands. Driftlog was at 0eae0c5.

| two rounds | events a core-second: Kafka | Driftlog | ratio | ack p99, ms: Kafka | Driftlog |
|---|---|---|---|---|---|
| `swarm`, 45,000 events/s | 8,480, 8,590 | 19,300, 22,000 | **2.28, 2.56** | 2,800, 2,701 | 182, 177 |
| `fan-out`, 56,250 events/s | 10,700, 11,100 | 30,000, 29,800 | **2.81, 2.69** | 2,613, 2,288 | 211, 210 |

Release 0.1 was compared at full size, in plain text, and with larger fetches for Driftlog's readers than for Kafka's.
`make bench-kafka WORKLOAD=... ROUNDS=3 SET=duration=15s`: Kafka 4.4 with three replicas on tmpfs, on the same cores, after 45 s of
warm-up, in turn with Driftlog at d702adb. Kafka's settings were reasoned, not swept. The target is three times its events a core-second.

| | events a core-second: Kafka | Driftlog | ratio in each round | ack p99, ms: Kafka | Driftlog |
|---|---|---|---|---|---|
| `swarm` | 7,720-8,190 | 23,900-26,400 | **2.92**, 3.43, 3.10 | 2,329-2,685 | 175-176 |
| `fan-out` | 9,710-9,830 | 32,600-34,500 | 3.55, 3.46, 3.32 | 1,096-1,763 | 218-230 |
| `kestrel-rate`, with `groups=0` | 38,800-39,700 | 146,200-161,300 | 4.15, 4.07, 3.69 | 1,389-1,539 | 212-225 |
| 2,000 events/s; one earlier round, on a busy machine | 510 | 3,290 | 6.4 | 67 | 182 |

**At a load that it carries easily, Kafka acknowledges several times sooner.** In the other three its cores were full, which is why it is
slow there, and in earlier swarms of Kafka's the bench itself ran half a second late. With readers, `kestrel-rate` cannot be compared: Kafka's fell behind
the ten seconds of retention in all three rounds that we tried. Our CPU leaves out the store, which does the replicating.

## Against the baseline

`NODE_BINARY=` the commit tagged `baseline`, in turn with d702adb, three times each. The baseline has no packs, collection, moves or
crews, so it writes each byte once, not twice. Busy producers' median and the CPU have paid for those, and for ack spacing.

| | ack p99 in ms: baseline | 0.1 | ratio of the medians: ack p99 | due-to-read p99 | ack p50 | events a core-second |
|---|---|---|---|---|---|---|
| `swarm` | 176, 175, 176 | 176, 176, 178 | 1.00 | 1.00 | 1.01 | 0.91 |
| `fan-out` | 253, 269, 261 | 237, 256, 254 | 0.97 | 0.91 | 1.14 | 0.89 |
| `kestrel-rate` | 284, 276, 274 | 240, 409, 318 | **1.15** | 1.00 | 1.12 | 0.80 |

**On `kestrel-rate` there is no gain in p99, and on a busy host a loss.** Earlier comparisons had 0.88 (2d81f76) and 1.04 (27da443), and 0.88 on `fan-out`.
The last changes are not the cause: in turn with 4884671, on a quieter host, d702adb had 0.98 times its ack p99 there and 1.04 on `fan-out`.

## Clients

An idempotent client has at most five requests in flight to a node, and each takes a store write. So a busy one must fit all that piles up
into one request. These are ack p50 / p99 in ms, on four nodes and a shared 32-core Xeon. They are of commit f2457de or earlier, but for librdkafka's on 512 partitions, which are "today's". Java's and librdkafka's runs have no readers:
`make bench WORKLOAD=baseline PRODUCERS='java linger.ms=25 batch.size=65536' SET='producers=1 rate=20000 groups=0 cluster.nodes=4 warmup=15s'`.

| | a swarm at 15 events/s each, no linger | one producer, 20,000 events/s | settings for a busy one |
|---|---|---|---|
| franz-go | 4,000 producers: 130 / 175, as above | 146 / 181 | stock; a 25 ms linger gave 147 / 179 |
| Java 4.4 | 500: 122 / 230 | 146 / 178 | `linger.ms=25 batch.size=65536 max.request.size=8388608 buffer.memory=134217728` |
| librdkafka | 2,000: 132 / 178 | 8 partitions: 162 / 277 | `enable.idempotence=true linger.ms=80`, and few partitions |

- **Java's stock 16 KB batches cannot carry that load**: the hottest partition falls ever further behind, with or without a linger.
  A swarm of 1,000 in one JVM had a p99 of 2.6 and 5.0 s, and 2,000 of 13 s. We suspect the one JVM, but have not shown it.
- `kafka-producer-perf-test` sends about 640 events/s to one partition with Java's default batches of 16 KB, and over 30,000 with
  `--command-property batch.size=1000000 linger.ms=20`. A node's log names a producer that is held back so.
- **One busy librdkafka needs release 2.10 or later for 512 partitions.** It sends one partition a request, about 40 a second to a broker, so nodes give it [more connections](../wide-maps.md).
  With stock settings it then has 203 / 474 at 5,000 events/s, and 268 / 664 at 20,000. An older release has a median of over 2 s: give each instance a few partitions.

Keep their stock timeouts, and add the few settings in failover.md.
