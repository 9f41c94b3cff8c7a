# What the restructuring and the fixes cost

The question was whether the new layout, the races of puts and the checks on reads had made anything slower or less safe than 7108f58.

## Speed

`make bench SET=duration=20s`, old and new in turn, on a machine of 32 cores that ran nothing else. Each cell has its three runs in order. A star says that the bench itself was overloaded.

| | build | `swarm`: ack p99, ms | events a core-second | `fan-out`: ack p99, ms | events a core-second |
|---|---|---|---|---|---|
| before `node` was split | 7108f58 | 1,006\*, 182, 179 | 18,300, 22,400, 21,700 | 237, 222, 232 | 27,400, 30,700, 29,500 |
| | c534b9f | 556\*, 179, 180 | 22,100, 21,600, 21,400 | 225, 219, 225 | 29,200, 30,600, 29,900 |
| on a crowded host | 7108f58 | 1,098\*, failed, 9,364\* | | 969\*, failed, 1,652 and failed | |
| | 22bf48e | failed, 2,112\*, 902\* | | failed, 5,026 and failed, 1,249\* | |
| the final node | 7108f58 | 900\*, 178, 176 | 20,100, 22,500, 23,100 | 222, 224, 224 | 30,200, 31,800, 32,200 |
| | 9728b89 | 177, 177, 178 | 22,000, 22,500, 22,000 | 226, 221, 218 | 30,500, 30,800, 32,200 |

Acks are no slower. In the last set the medians of work for a core are 2 and 3% lower, which is inside the old build's range. Leaving out the starred runs, `swarm` was about 2% lower in both sound sets, so that may be real.
Each node makes about one more get a second.

The middle set says nothing. The machine's processors waited 200 to 560 s for the host's in each pair of runs, against 1 to 5 s in the others. We did not keep why its runs failed.
The first `swarm` of every set was overloaded. A warm-up run of the new build beforehand did not prevent that.

## The independent check

With its own seeds, at c3fbea2, seven workloads of eight passed and none broke a promise of safety, as at 7108f58.
`single-faults` had 72 late probes of 30,318 (`named-while-cut`), against 76 before. In `outage`, 4.7% of live deliveries took over 2 s and the worst 2.8 s, against 0.1% and 2.3 s in one earlier idle run.

Of its 169 trials, 152 passed, with up to 24 at a time. All but one of the others were then run on 7108f58.

| trials | now | at 7108f58 |
|---|---|---|
| four of `late-batch` | failed | failed |
| eight that no longer reach their state | failed in set-up, or void | the same |
| running out of epochs | void: they rise too slowly | not run; InitProducerId's wait has not changed |
| securing a bucket at write version 1 | void, since no node runs there | passed. `make test-upgrade` has its subject. |
| `steered-again` | void: franz-go with no version is no longer steered | failed |
| librdkafka's transfers | failed, as the trial started a process after its own context had ended. The books were right. | passed |
| all nodes replaced in silence | failed: kafka-python's producer had not resumed after 120 s | passed; it resumed after 69 s |

The last is of the known issue `replaced-in-silence`. One run of each does not show whether it has become worse.
