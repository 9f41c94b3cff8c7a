# The figures of a first candidate for release 0.2

## The problem

The manual had figures of 22 commits, most of them single runs on crowded machines, and none compared the main job with Kafka. This page has every run behind the figures that replaced them. [The release has its own](../release-figures.md).

Each set had a fresh AMD EPYC virtual machine of 32 cores, and its builds took turns. The machine's host has other tenants. A run is marked *noisy* if its turn, of one to five runs, waited over 100 core-seconds for the host; a quiet turn waits 1 to 66.

| set | our build | |
|---|---|---|
| A | d1f0906cf | before d77a1a679, since which five to twelve new nodes begin with a lane each |
| B, C | af4be142b | C repeats B, which was noisy |
| D | 94fc744e3 | lacks two of E's fixes, to a new replica's reads and to transactions |
| E, F | 03752959d | the release, but for a later change to replicas' reads, which was not timed |

## The main job

An outside rig, 20 s after 10 s of warm-up, or 45 s for Kafka. Times are in ms, and each cell has the runs in order. No append failed.

| quiet | set | ack p50 | p99 | longest | events a core-second | puts a second |
|---|---|---|---|---|---|---|
| ours, direct | E | 94, 94, 93 | 173, 168, 168 | 338, 279, 303 | 12322, 12377, 13246 | 177, 177, 177 |
| ours, doors | E | 95, 94, 93 | 170, 165, 168 | 325, 289, 304 | 12280, 12659, 12633 | 177, 177, 177 |
| 7108f58 | E | 129, 129, 129 | 175, 173, 173 | 366, 318, 333 | 13840, 13559, 13681 | 177, 177, 177 |
| Kafka | E | 173, 158 | 1183, 1121 | 2313, 2076 | 3861, 3845 | |
| ours, direct | A | 94, 92, 94 | 170, 165, 170 | 338, 301, 283 | 13256, 12561, 12746 | 177, 177, 178 |
| ours, doors | A | 95, 95, 95 | 170, 170, 165 | 310, 326, 307 | 12382, 11917, 12338 | 177, 177, 177 |
| 7108f58 | A | 129, 129, 129 | 173, 173, 175 | 331, 312, 325 | 13507, 13994, 12953 | 177, 177, 178 |
| 854446d | A | 126, 126, 125 | 173, 173, 173 | 327, 332, 397 | 15934, 16636, 16649 | 171, 171, 171 |
| Kafka, *noisy*, and void since the rig ran late | A | 586 | 1833 | 3454 | 3897 | |
| Kafka, followers wait 50 ms for 1 MiB | A | 824 | 1853 | 3277 | 3947 | |
| Kafka, followers wait 150 ms for 8 MiB | A | 1997 | 2847 | 4954 | 4180 | |

| four failures in 70 s | set | ack p50 | p99 | longest | events a core-second | puts a second | longest ack to read |
|---|---|---|---|---|---|---|---|
| ours, doors | E | 127, 127, 126 | 463, 422, 479 | 1284, 1392, 1455 | 11647, 11867, 12331 | 250, 250, 251 | 712, 870, 963 |
| 7108f58 | E | 134, 134, 134 | 19087, 19087, 19087 | 22436, 21636, 21806 | 11252, 10664, 11089 | 241, 241, 243 | 9498, 1341, 1214 |
| ours, direct | D | 133, 131, 131 | 18924, 18924, 19087 | 21543, 21859, 21947 | 11579, 11557, 10713 | 253, 253, 251 | 413, 580, 10371 |
| 854446d; the second and third *noisy* | D | 133, 148, 133 | 18432, 19087, 18432 | 20790, 22036, 20839 | 13777, 9428, 13726 | 241, 239, 242 | 13342, 6361, 5188 |
| Kafka; likewise | D | 2427, 4035, 3666 | 29983, 38175, 29655 | 40093, 46351, 45047 | 3577, 3182, 3315 | | 35364, 21488, 25720 |
| ours, doors | A | 97, 99, 97 | 381, 397, 371 | 1356, 1494, 1445 | 10289, 9729, 10459 | 248, 248, 248 | 702, 1280, 1041 |

Every run of ours and of 7108f58 passed the rig's checks. 854446d fails one, only because it has no `verify` command. The plot has the first run of D and of E, each of which has the median p99.

- **Beginning with a lane a node cost the run with failures 30 ms at the median and 80 ms at p99,** if the difference between A and E is that change's, as we infer: six lanes leave nothing to pay for copies. We had quoted 272 ms from a still earlier build, and that does not hold.
- **A core does less than it did:** 0.90 of 7108f58's work in E and 0.94 in A, and 0.77 of 854446d's. The target was 1.5 times 7108f58's.
- **Four doors took 3.0 to 3.4 cores, which is more than the nodes' 2.4.** That is all that the machine used besides the rig and the nodes, and it is 0 without doors. At 110 µs an event it is three times a busy door's cost. We did not find out why.
- In two runs of A, p99 stayed near 290 ms from a second or three after the cut-off node returned until the load ended. No run of E did that.
- The groups' automatic commits took 92 to 99 ms at the median, and 125 to 135 on 7108f58. Commits after each poll were not timed.

**Kafka 4.4** had three replicas in memory, `min.insync.replicas=2`, a 2 GiB heap, and a controller that was neither counted nor failed. It had the threads and fetch sizes of `test/benchmark/kafka/server.properties`.
Followers that wait saved up to 8% of its processor time and made acks far slower, so the manual has it without them. Its brokers used 7.3 to 7.9 of their eight cores in the quiet runs, so its latency is that of a full cluster, and says nothing of a Kafka with cores to spare.
Its timeouts for failed brokers were stock. Under failures the rig's probes were told 1 to 7 times a run that an acknowledged offset was out of range, in each first example just after the cut ended. We did not look into it, and claim no loss by Kafka.

## Other loads

`make bench WORKLOAD=... SET=duration=20s`, with `NODE_BINARY` for 7108f58. A cell has ack p50 / p99 / longest in ms, events a core-second, and puts a second. No answer in this table was wrong.

| round | | `swarm` | `fan-out` | `kestrel-rate` |
|---|---|---|---|---|
| B1 | 7108f58 | 134 / 178 / 362; 21053; 179 | 173 / 223 / 379; 29351; 360 | 182 / 253 / 444; 100058; 361 |
| | ours | 116 / 230 / 857; 19824; 170 | 171 / 239 / 385; 30701; 360 | 180 / 258 / 475; 103623; 365 |
| B2 | 7108f58, *noisy* | the bench crashed | 204 / 1059 / 1865; 27572; 378 | 194 / 380 / 641; 97922; 363 |
| | ours, *noisy* | 234 / 2134 / 4817; 17537; 177 | 184 / 353 / 900; 27735; 362 | **389,679 appends failed** |
| B3 | 7108f58, *noisy* | 142 / 536 / 926; 19949; 179 | 204 / 1009 / 1975; 27833; 365 | 187 / 353 / 634; 97440; 366 |
| | ours, *noisy* | 112 / 345 / 989; 20334; 175 | 171 / 273 / 697; 31363; 361 | **3,401,827 appends failed** |
| C1 | 7108f58 | 135 / 180 / 364; 21232; 179 | 170 / 215 / 367; 32709; 361 | 178 / 244 / 456; 112130; 363 |
| | ours | 121 / 340 / 1015; 20628; 162 | 171 / 288 / 715; 31850; 361 | 178 / 248 / 452; 111680; 363 |
| C2 | 7108f58 | 132 / 176 / 353; 24030; 179 | 171 / 218 / 340; 32043; 361 | 179 / 239 / 408; 111918; 361 |
| | ours | 112 / 242 / 934; 19313; 174 | 170 / 315 / 815; 31425; 362 | 178 / 255 / 435; 111687; 361 |
| C3 | 7108f58 | 132 / 179 / 391; 24512; 179 | 171 / 216 / 339; 31848; 361 | 179 / 251 / 436; 111794; 362 |
| | ours, *noisy* after `swarm` | 125 / 316 / 1235; 18537; 158 | 211 / 2607 / 4493; 28216; 357 | the bench crashed |

The manual has B1, C1 and C2, the rounds in which both builds had a quiet host.

- **`swarm` and `fan-out` have a worse p99 than on 7108f58 in every quiet round.** We had expected d77a1a679 to cure `fan-out`.
- Where appends failed, the generator itself was 0.9 and 7.9 s late at p99, and an append fails once 2 GiB wait. We take the host for the cause, but 7108f58 failed none in its noisy turns, so that is not proved.
- The crash was the bench's own. A starved run that reached the end of its warm-up with one sample of the nodes divided by 292 years, and asked for a bare put of petabytes. 94fc744e3 fixes it. Only the second crash's stack was kept.

Longest acks of about a second suggested that a lane splits or moves within the measured time, so set F had `warmup=40s`. All but its last run were *noisy*.

| | 7108f58 | ours |
|---|---|---|
| `swarm` | 146 / 198 / 403; 17426; 177 | 115 / 186 / 432; 18505; 172 |
| `fan-out` | 186 / 294 / 437; 26554; 355 | 181 / 360 / 897; 26021; 355 |
| `swarm` | 137 / 179 / 328; 19355; 176 | 124 / 190 / 436; 20338; 158 |

So most of `swarm`'s loss belongs to a new cluster's first seconds. `fan-out`'s remained, and its cause is unknown.
In the first run of 7108f58 the bench counted 14 wrong answers, whose kind we did not keep. Acks took up to 28 s at that run's start, so its groups may have fallen behind the 10 s of retention, which counts as skipping.

**One stock librdkafka producer,** set B, with the second and third rounds *noisy*: `make bench WORKLOAD=baseline PRODUCERS=librdkafka SET='producers=1 rate=5000 groups=0 cluster.nodes=4 warmup=15s duration=20s'`.
Ours had 202 / 471, 200 / 446 and 195 / 448 ms, at 88 puts a second. 7108f58 had 202 / 466, 203 / 477 and 202 / 469, at 176. The target of 300 ms is missed.

**One partition on six nodes:** `make bench WORKLOAD=hot-partition SET='rate=100000 producers=6000 light.producers=6000 linger=0s groups=1 ramp=4s warmup=8s duration=10s max_drain=20s'`. Each event is a batch.

| batches a second | round | 7108f58: ack p50 / p99 | ours |
|--:|---|---|---|
| 60,000 | B1 | 142 / 586 | 145 / 282 |
| 100,000 | B2, *noisy* | 658 / 3936 | 163 / 618 |
| 100,000 | C1 | 176 / 2691 | 150 / 829 |
| 100,000 | C2 | 152 / 1381 | 146 / 781 |
| 100,000 | C3, ours *noisy* | 154 / 1447 | 1529 / 8659, and only 87,000 a second |
| 140,000 | B3, *noisy* | 301 / 2061 | 547 / 2210 |

Both builds carried 140,000 a second, and neither's limit was found. Nothing here shows the target, which is twice 7108f58's rate.
