# The figures of release 0.2

## The problem

The manual mixed figures of five builds, and its only Kafka was starved of processor. This page has every run behind [the figures that replace them](../docs/performance.md), and then [every target](#every-target).
[An earlier page](earlier-figures/first-candidate.md) has those of a candidate that was set aside.

Each set had a new AMD EPYC virtual machine of 32 cores, and three rounds in which its builds took turns. No run is left out. The host has other tenants, so *stolen* is the share of the machine's time that it took.
Earlier sets always lost their first run, so these touched 80 GiB of the machine's memory first. The first run was then sound in A and B, and still void in C, whose host was busy.

| set | our build | how it differs from the release |
|---|---|---|
| A, B | 7b9f4239 | As C, and also: a door's new connection is refused in a cut and not held, members do not yet spare a store whose reads take 500 ms, and one start in eight zeroes 450 MB. |
| C, D | dde7db56 | A member does not yet borrow a body that it has no room to load. That was not timed. |

None of those is on the way of a quiet append, so the manual calls both builds release 0.2. The change to doors can act under failures, so C repeats the failures through doors.

## The main job

An independent test's `checkout` and `checkout-churn`: 2,000 stock franz-go producers, 30,000 random events of 1 KB a second, 512 partitions and twelve groups. A cell has the three runs in order, and times are in ms.
Every event was acknowledged. Every run of ours and of 5d572859 kept every promise, and 854446d failed one check only because it has no `verify` command.

Four nodes and no failures, over 20 s, after 10 s of warm-up. Kafka had 45 s, or 40 at a quarter of the load.

| | set | cores a node | ack p50 | p99 | p99.9 | longest | due to read, p99 | events a core-second | puts a second | stolen, % |
|---|---|--:|---|---|---|---|---|---|---|---|
| through doors | A | 2 | 95, 94, 97 | 165, 163, 165 | 186, 191, 186 | 402, 322, 315 | 250, 165, 170 | 13144, 14300, 12388 | 179, 179, 179 | 0.2 at most |
| directly | A | 2 | 95, 94, 95 | 170, 168, 170 | 196, 191, 191 | 340, 296, 331 | 242, 234, 224 | 13995, 13765, 13002 | 179, 179, 179 | 0 |
| 5d572859 | A | 2 | 130, 129, 129 | 175, 173, 173 | 204, 214, 186 | 323, 316, 327 | 196, 193, 191 | 12713, 13275, 13389 | 185, 186, 185 | 0 |
| 854446d | A | 2 | 126, 126, 126 | 173, 173, 173 | 204, 183, 180 | 322, 314, 330 | 188, 186, 191 | 16132, 16600, 16182 | 171, 171, 171 | 0 |
| directly | B | 4 | 89, 89, 90 | 158, 158, 157 | 175, 173, 180 | 285, 272, 272 | 219, 209, 219 | 12721, 12179, 11528 | 180, 180, 180 | 0, 0.1, 0.6 |
| Kafka | B | 4 | 52, 44, 83 | 149, 154, 1111 | 211, 260, 1444 | 361, 540, 2083 | 165, 178, 1172 | 2081, 1964, 2361 | | 3.4, 0.1, 8.6 |
| directly, a quarter of the load | C | 4 | 125, 124, 122 | 173, 173, 173 | 180, 180, 180 | 311, 309, 306 | 175, 175, 173 | 5840, 6291, 6632 | 95, 95, 95 | 1.4, 0.2, 0 |
| Kafka, a quarter; the first is void | C | 4 | 16, 26, 16 | 53, 120, 52 | 77, 175, 74 | 129, 284, 131 | 59, 135, 56 | 579, 624, 563 | | 9.2, 10.9, 5.3 |

Six nodes of two cores, or of three for Kafka. One is killed at 12 s, one frozen at 26 s for 20, one stopped at 52 s and one cut off at 62 s for 12. Acks are over all 80 s, and the other columns over the last 70.

| | set | ack p50 | p99 | p99.9 | longest | p99 over 70 s | events a core-second | puts a second | largest node, MiB | stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|
| through doors | A | 130, 129, 129 | 250, 237, 280 | 814, 794, 865 | 1197, 1103, 1309 | 255, 247, 298 | 10516, 10975, 10478 | 256, 255, 254 | 2884, 1996, 2015 | 0.1, 0.1, 1.2 |
| through doors | C | 132, 130, 130 | 346, 285, 257 | 937, 835, 804 | 1226, 1130, 1130 | 346, 311, 268 | 9838, 10223, 10731 | 258, 255, 257 | 2116, 2045, 1836 | 8.4, 2.0, 0.1 |
| directly | A | 129, 129, 130 | 489, 417, 463 | 1254, 1162, 1224 | 10688, 10869, 12553 | 561, 448, 525 | 11307, 11205, 10766 | 255, 256, 254 | 1678, 1528, 1316 | 0.3 at most |
| 5d572859 | A | 130, 130, 131 | 753, 596, 617 | 1526, 1587, 1505 | 10807, 20753, 10701 | 835, 691, 701 | 9966, 9705, 9746 | 257, 256, 257 | 1532, 1550, 1540 | 0.3 at most |
| 854446d | A | 132, 129, 132 | 18268, 14828, 18268 | 20234, 19907, 20234 | 20964, 20782, 20974 | 18596, 15483, 18432 | 10039, 12591, 12601 | 239, 252, 242 | 1195, 1219, 1101 | 0, 0.1, 1.2 |
| Kafka | B | 193, 126, 219 | 18104, 17940, 18760 | 21463, 21135, 21791 | 23371, 23007, 24148 | 18596, 18432, 19087 | 2526, 2559, 2549 | | 2090, 2057, 2052 | 0.5 at most |

| the longest ack, in seconds | killed | frozen | stopped | cut off |
|---|---|---|---|---|
| through doors, A | 0.7, 0.7, 0.9 | 1.2, 1.0, 1.1 | 0.4, 0.5, 0.7 | 1.0, 1.1, 1.3 |
| through doors, C | 1.0, 0.8, 1.0 | 1.1, 1.1, 1.1 | 0.7, 0.7, 0.7 | 1.2, 1.0, 1.1 |
| directly | 1.3, 1.3, 1.4 | 11, 11, 11 | 1.0, 1.0, 1.0 | 1.9, 1.7, 13 |
| 5d572859 | 1.6, 1.5, 1.7 | 11, 21, 11 | 1.1, 4.5, 1.0 | 2.3, 2.2, 2.0 |
| 854446d | 5.6, 6.4, 6.5 | 21, 21, 21 | 0.7, 4.4, 0.6 | 18, 18, 18 |
| Kafka | 12, 12, 13 | 23, 23, 24 | 3.1, 3.1, 2.4 | 17, 15, 18 |

The plot has the run with the median p99 from each of A's first two rows, and from Kafka's.

- Through doors the p99 rises with what the host steals, in both sets. So these runs show no difference between the two builds.
- The four doors took 2.0 to 2.3 cores, which is about as much as the nodes took in the quiet load.
- **Direct readers are later than on 5d572859,** by 30 to 50 ms at p99. [Members read some bodies from the store](rounds.md#why-quiet-readers-are-sometimes-a-get-late).

**Kafka 4.4** ran on Java 17, with three replicas in memory, `min.insync.replicas=2`, a heap of 2 GiB, and a controller that was neither counted nor failed. It had the fetch sizes of `test/benchmark/kafka/server.properties`, and one network thread and two for I/O on each core.
Its timeouts for failed brokers were stock, and shorter ones would shorten its waits.

**We guessed wrongly that twice the cores would leave it idle ones.** It used 12.8 to 15.3 of 16 at the full load, and still 12.0 to 13.3 at a quarter, on a host that stole some of the rest. We infer that followers and consumers just fetch more often when they can.
So its events a core-second say little, and its latency is the fairer sign: the median was 173 ms on eight cores in the earlier runs, 52 on sixteen, and 16 at a quarter of the load. Only that last is a Kafka at ease.
Under failures it used 12 of 18 cores on average, and 246 to 286 sampled events a run could not be read within 2 s. In one run "latest" was 74 times at or below an acknowledged offset, first just after the cut. We did not look into that, and claim no loss by Kafka.

## A fast store

The quiet load directly, on a store of 3 to 9 ms, in set B. The host stole 0.5% at most.

| | ack p50 | p99 | longest | commit p50 | events a core-second | puts a second |
|---|---|---|---|---|---|---|
| 5d572859 | 25, 25, 25 | 52, 37, 54 | 91, 68, 94 | 25, 25, 25 | 12522, 12198, 12275 | 265, 268, 273 |
| by default | 29, 28, 28 | 49, 46, 49 | 84, 81, 102 | 28, 26, 26 | 11342, 12058, 11374 | 188, 188, 196 |
| `--put-price 0` | 13, 13, 14 | 35, 33, 41 | 374, 390, 390 | 15, 14, 15 | 4981, 5003, 4762 | 3672, 3656, 3670 |

By default the median is 3 ms later than on 5d572859, for 30% fewer puts. With a price of 0 every run had an ack of nearly 0.4 s, which [may be a split](rounds.md#the-gap-on-a-fast-store).

## The project's own loads

`make bench WORKLOAD=... SET='duration=20s events=random'`, each build with its own bench, in set C. **The host was busy, so these are weak.** A run with \* is void, since the generator was over 20 ms late at p99. No append failed, and no event was wrong.

| workload | | ack p50 | p99 | p99 at the start | events a core-second | generator late, ms | core-seconds stolen |
|---|---|---|---|---|---|---|---|
| `swarm` | 5d572859 | 185\*, 148\*, 137 | 2327\*, 725\*, 184 | 242, 268, 250 | 18705, 18796, 18491 | 242, 43, 5 | 180, 86, 55 |
| | ours | 147\*, 107, 107 | 900\*, 188, 184 | 892, 239, 239 | 16983, 22549, 20700 | 141, 4, 4 | 134, 0, 9 |
| `fan-out` | 5d572859 | 172\*, 196\*, 175\* | 247\*, 819\*, 252\* | 881, 357, 416 | 28731, 24465, 25381 | 23, 338, 23 | 44, 134, 45 |
| | ours | 173, 172, 176 | 261, 236, 283 | 2349, 527, 602 | 29064, 29445, 26146 | 9, 9, 19 | 25, 1, 52 |
| `kestrel-rate` | 5d572859 | 179, 179, 182 | 262, 230, 248 | 509, 3455, 484 | 106524, 106627, 94891 | 8, 5, 7 | 2, 26, 11 |
| | ours | 185\*, 185, 179 | 433\*, 301, 268 | 1832, 688, 508 | 99286, 96860, 107450 | 44, 11, 5 | 31, 37, 1 |

**`kestrel-rate` had a worse p99 than 5d572859 in all three rounds,** even in the one whose host was quieter for us. [An earlier build](figures-after-failures-and-bytes.md#the-projects-own-loads) was level with it. The cause was not traced.

## Failures, on small clusters

Set D, with no other build. The three [small Kestrels](../test/scale/README.md#a-small-kestrel) ran side by side on ten cores each. The generator was 5 ms late at most, and no append failed.

| ack p99 / p99.9 / longest; the latest read | seed 1, 5% stolen | seed 2, 0.9% | seed 3, 0.1% |
|---|---|---|---|
| `kestrel-small` | 211 / 652 / 1009; 1276 | 206 / 731 / 1108; 1836 | 216 / 627 / 1021; 2128 |
| `kestrel-starved` | 227 / 608 / 1047; 1312 | 309 / 894 / 1750; 2972 | 234 / 649 / 1069; 1799 |
| `kestrel-narrow` | 389 / 846 / 1217; 1945 | 354 / 904 / 1514; 3199 | 719 / 1425 / 4358; 18727 |

Seed 3 of `kestrel-narrow` had a quiet host, and [had done better before](demand-alone.md#measured). Most of its acks over a second followed a move or hand-over, or an owner's stop.

The rest ran side by side too: `heirs` on 16 cores, and an independent test's zone and flood on cores of their own. None found a wrong answer or a failed append.

| | three runs |
|---|---|
| `heirs`, a kill: the lane is taken / the backlog is acknowledged | 376 / 915, 404 / 1036, 350 / 863 |
| a freeze | 427 / 1177, 515 / 1448, 445 / 1020 |
| two kills in a row, from the second | 435 / 1311, 444 / 1180, 481 / 1351 |
| A third of 48 nodes are killed, and the store allows 275 gets a second: lanes have no owner, sampled every 5 s | 10 to 15 s, 5 to 10 s, under 5 s |
| the longest ack | 12.3, 8.2, 6.1 s |
| gets a second in the first 5 s | 2907, 2654, 1678 |
| A flood of 100,000 events/s on three nodes of a quarter core: acks a second | 44411, 52171, 52346 |
| the worst 5 s, as a share of the best | 47, 53, 43% |
| that, with a node killed for 6 s | 33, 29, 32% |

**The zone's loss is far worse than the 3.0 s of [two earlier runs](demand-alone.md#measured).** We did not find whether the build or chance made the difference.

## Every target

A figure with † is of an earlier build, and was not measured again.

| target | | now | met | why not |
|---|---|---|---|---|
| **Keeping the gains of 7c342519** | | | | |
| failures through doors: p99; longest | 0.50 s; 1.6 s | 0.24 to 0.35; 1.1 to 1.3 | yes | |
| the quiet median ack | 107 ms | 94 to 97 | yes | |
| a flood's worst 5 s | 32 to 54% | 43 to 53 | yes | |
| the median ack on a store that allows 50 requests a second | 0.24 s | not measured | | |
| `swarm`, `fan-out`, `kestrel-rate` and a fast store | no slower than 5d572859 | above | no; `swarm` is level, on one valid run | `fan-out` has no valid run to compare with. `kestrel-rate` was not traced. On a fast store we make fewer puts. |
| **Failures:** ack p99 / p99.9 / longest | | | | |
| `kestrel-small` | 250 / 600 / 1,200 | 206 to 216 / 627 to 731 / 1,009 to 1,108 | but for p99.9 | Most late acks follow a freeze or a cut, which takes 0.25 s or more to notice. |
| `kestrel-starved` | 300 / 700 / 1,500 | 227 to 309 / 608 to 894 / 1,047 to 1,750 | two seeds of three | A member's stop, and a starved member. |
| `kestrel-narrow` | 500 / 1,000 / 2,000 | 354 to 719 / 846 to 1,425 / 1,217 to 4,358 | two seeds of three | A move or hand-over, and a starved owner. |
| its latest read | 2 s | 1.9, 3.2, 19 | one of three | Not traced. The late runs had a hand-over or a move. |
| the main job through doors | 250 / 700 / 1,000 | 237 to 346 / 794 to 937 / 1,103 to 1,309 | p99 in two runs of six | A frozen or cut owner costs [suspicion, three trips and a backlog](suspicion.md#measured). |
| directly | 400 / 1,000 | 417 to 489 / 1,162 to 1,254 | no | A silent node's clients also wait out half a second of doubt, and their own back-off. |
| from a kill / a freeze until the backlog is acknowledged | 0.5 / 0.7 s | 0.86 to 1.04 / 1.02 to 1.45 on a whole lane; 0.58 / 1.01† on a small one | no | The lane is taken in 0.35 to 0.5 s, and the backlog takes longer again. |
| takeovers with no fault, on busy cores | under one an hour | [none in 2.6 hours](suspicion.md#measured)† | too short to tell | |
| lanes have no owner after a zone's loss | 3 s | up to 10 to 15 | no | Nodes send the store 6 to 11 times the gets that it allows. Not traced further. |
| a flood's worst 5 s; with a kill | 80%; 60% | 43 to 53; 29 to 33 | no | [At first a request has one event](demand-alone.md#a-flood-with-a-kill). After a kill, acks probably wait behind the dead lane's. |
| partition-seconds that a fault run excuses behind doors | under 10% | [0%](quicker-doors.md#late-deliveries-behind-doors)†, in one run | yes | |
| **Bytes and processor** | | | | |
| bytes stored, and sent, for a byte of payments | 0.40 | [0.40 and 0.39](merged-batches.md#measurements)†; about 0.45 of packs at full size | on one lane | Quiet partitions compress less. |
| what merging adds to ack p99 | 5 ms | 8 to 18†, within the runs' noise | no | Probably the 5 ms of compressing in each flush. |
| what it adds to the processor time of random events | 5% | 0.3%† | yes | |
| bytes between zones for a byte appended, from outside; from inside | 0.1; 0.3 | 0.38 at full size; 0.50† | no | Leading producers to the owner's zone [overloaded its nodes](zones.md). |
| the main job's ack p50 / p99, at 180 puts a second | 90 / 155 ms | 95 / 165 to 170, at 179; 89 / 158 on nodes of four cores | the puts only | An owner takes 81 / 147, and [the hop, the write and the client](rounds.md#where-checkouts-ack-goes) add the rest. |
| its events a core-second | 20,000 | 12,400 to 14,300 | no | [System calls and wakings](rounds.md), for requests of one event. 854446d does 16,200. |
| ack p99 of `swarm` | 165 ms | 184 to 188; 239 at the start | no | As for the main job, we take it. |
| of `fan-out` and `kestrel-rate` | 185 ms | 236 to 283 and 268 to 301; over 500 at the start | no | Busy producers wait for their window as well as a put, so it is [out of reach at this bill](copies-of-puts.md). |
| Kestrel's month | $30,000 | [$57,300](../docs/sizing.md#kestrels-whole-bill) | no | 576 cores where the goal has 256, 19 lanes where it has about twelve, and traffic between zones. |
| **Busy clients, and a fast store** | | | | |
| idempotent librdkafka, 20,000 events/s | all, with a p99 under 0.7 s | all; 0.29 to 0.59 s up to 64 partitions, up to 1.2 s on 512, and 3.8 s on 20 topics† | up to 64 partitions | On one topic, the second in which it is given more connections. We have no cause for 20 topics. |
| Java, 12 partitions, 50,000 events/s, with the manual's settings | all | [all](held-back.md#measured)† | yes | |
| Java with a hot key | an alert within a minute | the metric names the partition and the setting†; the alert's time was not measured | | |
| a consumer that commits after each poll | the store's limit | 7,600 a second of a possible 8,300, and all with the advice† | nearly | |
| a store of 3 to 9 ms: ack p50 / p99; a commit | 10 / 20 ms; 10 | 13 to 14 / 33 to 41; 14 to 15 | no | The nodes use six of their eight cores, since [each flush has a fixed cost](put-price.md#measured). |
| every feature timed beside Kafka | | not measured | | |
