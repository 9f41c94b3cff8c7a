# The figures after the work on failures and bytes

But for [the last section](#the-final-build), these are of e962ba06, in turn with 5d572859, on an AMD EPYC virtual machine of 32 cores that ran nothing else. The method is that of [joining-the-trees](joining-the-trees.md#what-it-measured), whose figures are of another such machine.

## The main job

An outside rig ran 2,000 stock franz-go producers, 30,000 events of 1 KB a second and twelve groups, on a store of 30 to 150 ms. The events are random bytes, so compression gains nothing here.
Every run kept every promise. The run with * is void, since the rig's own sends were 73 ms late at p99. The host stole 1.0% of the time in one run, the second quiet one through doors, and 0.4% at most in the others.

Four nodes and no failures, over the last 20 s of 30:

| | ack p50, ms | p99 | p99.9 | longest | events a core-second, in the nodes | puts a second |
|---|---|---|---|---|---|---|
| target | 90 | 155 | | | 20,000 | 180 |
| 5d572859 | 133*, 129, 127 | 186*, 175, 173 | 234*, 206, 183 | 386*, 340, 315 | 11,800*, 13,600, 14,100 | 186*, 185, 186 |
| directly | 94, 95, 93 | 168, 170, 163 | 188, 204, 188 | 289, 325, 324 | 12,200, 11,500, 12,600 | 179, 179, 179 |
| through doors | 94, 95, 95 | 170, 170, 168 | 196, 191, 191 | 316, 336, 338 | 12,700, 11,900, 12,200 | 179, 179, 179 |

Six nodes, of which one is killed, one frozen, one stopped and one cut off, over all 80 s:

| | ack p50, ms | p99 | p99.9 | longest | events a core-second | puts a second |
|---|---|---|---|---|---|---|
| 5d572859 | 131, 129, 130 | 804, 571, 701 | 1,649, 1,485, 1,546 | 20,636, 20,486, 12,434 | 9,900, 10,100, 10,100 | 259, 260, 258 |
| target, directly | | 400 | 1,000 | | | |
| directly | 127, 127, 127 | 479, 458, 458 | 1,423, 1,403, 1,362 | 20,788, 10,624, 10,679 | 10,900, 11,600, 10,700 | 259, 257, 259 |
| target, through doors | | 250 | 700 | 1,000 | | |
| through doors | 126, 126, 127 | 265, 224, 260 | 804, 742, 835 | 1,095, 1,165, 1,349 | 10,200, 11,100, 10,500 | 259, 258, 257 |

The first 10 s have no failure. The p99 without them is in the next table, beside the longest ack of each failure, in seconds.

| | p99 over 70 s, ms | killed | frozen | stopped | cut off |
|---|---|---|---|---|---|
| 5d572859 | 886, 653, 794 | 1.6, 1.5, 1.6 | 21, 20, 11 | 3.2, 1.1, 0.5 | 2.4, 2.3, 12 |
| directly | 566, 535, 530 | 1.4, 1.1, 1.2 | 21, 11, 11 | 3.8, 1.0, 1.1 | 2.1, 2.0, 2.2 |
| through doors | 293, 227, 283 | 1.0, 0.9, 0.7 | 1.0, 1.2, 1.3 | 0.5, 0.4, 0.8 | 1.1, 0.9, 1.1 |

The four doors took 2.0 to 2.2 cores, by the median of their processes' times every 2 s under load. The rig's own figure for all else on the machine was 1.3 to 1.7 cores. The two were not reconciled.

**Failures cost less, and the quiet load is where it was.** The median p99 with failures was 671 ms directly and 361 ms through doors on bd24b882, and is now 458 and 260 ms. 5d572859 had 712 ms then and 701 ms now.
Only the target for puts is met in every run. Two figures are worse than on 5d572859, and neither cause was traced:

- A core does about a tenth less in the quiet load than in the two valid runs of 5d572859.
- A quiet event took 239 to 250 ms at p99 from when it was due until a direct group had it, against 191 to 209 ms. Through doors it took 186 to 250 ms.

## The project's own loads

They ran on another such machine as `make bench WORKLOAD=... SET='duration=20s events=random'`. 5d572859 has only random events. Time ran out in the third round, so some cells have two runs.
The machine's processors waited for the host's 9, 9 and 4 s in all in the rounds of 5d572859, and 39 and 1 s in those of e962ba06. In the runs with *, the generator was 0.5 and 1.3 s late at p99.

| workload | | ack p50, ms | p99 | target | events a core-second |
|---|---|---|---|--:|---|
| `swarm` | 5d572859 | 169*, 135, 135 | 911*, 179, 180 | | 19,400*, 19,700, 20,600 |
| | e962ba06 | 106, 104 | 182, 181 | 165 | 18,800, 21,300 |
| `fan-out` | 5d572859 | 172, 173, 172 | 221, 225, 225 | | 28,300, 27,600, 28,700 |
| | e962ba06 | 173, 170 | 253, 224 | 185 | 26,200, 30,200 |
| `kestrel-rate` | 5d572859 | 501*, 180 | appends failed*, 255 | | 79,900*, 99,100 |
| | e962ba06 | 181, 178 | 256, 244 | 185 | 94,500, 102,300 |

`swarm` has the p99 of 5d572859 again, and `fan-out` had it in the round with the quieter host. All three miss their targets. No append failed on e962ba06, and no event was wrong.

## The final build

These are of e0d08466, on another such machine, with the same rig. Each of three rounds ran the quiet load on 5d572859, the quiet load directly on e0d08466, and the failures through doors on e0d08466.
There was no time for the other rows above. Every run kept every promise.
The run with * is void, since the rig's own sends were 191 ms late at p99. The machine's processors waited for the host's 33, 0.6 and 0.6 s in all in the rounds of 5d572859, and 3, 2 and 6 s in the longer ones of e0d08466.

| | ack p50, ms | p99 | p99.9 | longest | events a core-second | puts a second |
|---|---|---|---|---|---|---|
| quiet, 5d572859 | 134*, 129, 129 | 188*, 173, 173 | 229*, 198, 204 | 366*, 319, 321 | 10,700*, 12,500, 12,900 | 187*, 185, 185 |
| quiet, directly | 99, 95, 95 | 175, 173, 165 | 201, 201, 191 | 300, 300, 292 | 12,300, 13,800, 12,900 | 178, 179, 179 |
| failures, through doors | 130, 129, 129 | 306, 242, 280 | 814, 794, 794 | 1,082, 1,088, 1,194 | 10,200, 11,300, 11,000 | 259, 260, 259 |

The quiet rows are over the last 20 s. Over all 30 s, the p99 was 681*, 229 and 216 ms on 5d572859, and 219, 221 and 227 ms on e0d08466. The row with failures is over all 80 s. The next table has the longest ack of each failure, in seconds.

| | p99 over 70 s, ms | killed | frozen | stopped | cut off |
|---|---|---|---|---|---|
| through doors | 356, 250, 316 | 0.7, 0.8, 0.8 | 1.1, 1.1, 1.2 | 0.9, 0.6, 0.8 | 1.1, 1.1, 1.2 |

**No gain on e962ba06 shows.** The median p99 with failures is 280 ms, where it was 260. The ranges overlap and the machines differ, so three runs cannot say whether that is a loss. Only the target for puts is met in every run.

- A core does about as much as in the two valid runs of 5d572859. It did a tenth less before, but 5d572859 itself did less on this machine.
- A quiet event took 245, 209 and 170 ms at p99 from when it was due until a group had it, against 209*, 196 and 193 ms.
- The most memory that a node took was 900 to 990 MiB in the quiet load, against 710 to 870. With failures it was 1,770, 2,810 and 1,970 MiB, of 4,096.
