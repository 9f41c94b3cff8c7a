# What each tuning mechanism buys

An independent review counted about fifteen mechanisms that only make things faster or cheaper, and 166 durations, many of which
suit the local store's 150 ms. We ran without each mechanism to see what it buys, and made the waits follow the store.

## Measured for this page

`test/benchmark/without STORE/LOAD/MECHANISM ...` switches one off, by a flag or a build overlay. Each case is three nodes, the store and
the load on four cores of a quiet machine, for 20 s. Figures are medians of three runs, and latencies are ack p50 / p99 in ms. The
stores are *plain* (30-150 ms), *tail* (that, and 1% take 0.5-2 s more), *fast* (5-15 ms) and *log-normal* (median 60 ms, p99 400 ms).
The workload `like-s3` is not log-normal, so the local store now has `--latency 60ms~400ms`.

| mechanism | store, load | with | without | |
|---|---|---|---|---|
| [overlapping puts](layout.md) | plain, small | 125 / 175 | 158 / 279 | kept |
| | fast, small | 28 / 46 | 28 / 48 | |
| [late twins](twins.md), pairs being off | tail, small | 127 / 271 | 153 / 1,180 | kept |
| | log-normal, small | 148 / 369 | 178 / 709 | |
| [pairs](pairs.md) | tail, small | 100 / 177 | 127 / 271 | kept |
| | log-normal, small | 76 / 232 | 148 / 369 | |
| | log-normal, busy | 107 / 269 | 214 / 458 | |
| [the put budget](flushing.md#one-budget-for-the-node) | plain, one of two nodes killed | 50 puts a second | 84 | kept: it is the bill |
| [saved flushes](flushing.md#fixed-or-adaptive) | plain, quiet | 113 / 154; 44 puts a second | 115 / 169; 34 | kept |
| | fast, quiet | 14 / 34; 44 | 21 / 39; 34 | |
| | log-normal, quiet | 129 / 334; 48 | 118 / 334; 37 | it costs here |
| [ack spacing](ack-spacing.md) | plain, busy | 165 / 201 | 146 / 237 | kept |
| | fast, busy | 34 / 53 | 33 / 51 | |
| | log-normal, busy | 107 / 269 | 92 / 270 | it costs here |
| [the poller's rounds](connections.md) | plain, small | 9,900 events a core-second | 8,500 | kept |
| | fast, small | 9,600 | 8,700 | |
| one write for a burst's replies | plain, small | 9,900 | 9,800 | **removed** |
| | plain, eager (six runs) | 15,800 | 15,500 | |
| | fast, piped (six runs of 8 s) | 14,800 | 15,100 | |

The last handed a reply to a goroutine if the next request had come within 2 ms of it. It had never been measured. We did not try it with
librdkafka, whose requests come in bursts; forty producers on one connection (*piped*) stood in. Its case is in the script at 0a4e882.

Pairs buy far more on the log-normal store than we expected. Saved flushes and ack spacing buy their gains only where latencies have a
hard upper end. They stay, because the targets are set on such a store. If S3 proves log-normal, they are the next to go.

## Measured earlier

These need a throttle, a full network or a particular client, and were not run again. The figures are those of the linked pages, from
when each was built. The script builds a program without any of them but the pace: `test/benchmark/without --build volleys`.

| mechanism | with | without |
|---|---|---|
| [the pace of catching up](store-priorities.md) | under a throttle, ack p99 is 1.01 times its quiet value | 102 times |
| [volleys](store-priorities.md) | 1.03 times, under the tightest throttle | 1.11 times |
| [the window of gets](catching-up-on-a-full-network.md) | 89,000 acks a second while a group catches up | 10,000 |
| [a standby skips to a checkpoint](a-kill-in-a-storm.md) | 0.4 requests refused a second, after a kill under a throttle | 54, when it gave up after 2 s |
| [relays](relays.md) | no node sends over 40 MB/s of a hot partition | one sends 122 |
| [nudges](failing-by-chance.md#nudges) | librdkafka reads again 2.1-2.6 s after a node freezes | 49 s |
| [fetch portions](a-run-from-many-machines.md#readers-that-never-catch-up) | 669 MB/s sent for 573 read | 958 for 600 |

The last is one run of each, with other changes between them, so it is the weakest case on this page.

## Pairs for serial commits stay

They were built for [one test](failing-by-chance.md#kafkajs-near-its-limit), which has 240 s, and we meant to remove them. The test, on a busy machine:

| | with | without |
|---|---|---|
| four of each, side by side | 170-186 s | 193-211 s |
| three of each, side by side | 180-187 s, and 180-196 s with the decision moved | 202-227 s |
| not side by side, at a load average of 140 or more | 221-234 s, and one of four failed | 231-234 s, and six of eight failed |

So there is no room to spare. The cause is no defect of the nodes: with its stock settings KafkaJS commits after each partition's batch and waits, some
1,500 times in this test, and a commit is one put. Only a quicker put shortens that, or a different workload. Any such consumer gains a tenth or more.

Whether a flush is a pair was decided in four files. Now `Budget.pair` alone decides. The store client reports two facts in its
`Health`, that the store straggles or throttles, and sends what it is told to.

## Waits follow the store

A `store.Wait` is so many round trips at the measured 90th percentile, plus what is not the store's, and with a floor for the network or
the scheduler. It replaced `cluster`'s `scaled`, which knew the 150 ms and could only lengthen a wait, and five formulas elsewhere.
The cluster's are all in `internal/cluster/waits.go`. In ms, by arithmetic:

| | was, up to 150 ms | fast (14 ms) | plain (138) | log-normal (171) |
|---|--:|--:|--:|--:|
| a chain has stalled, if its owner hung up | 300 | 250 | 298 | 342 |
| and if it fell silent | 550 | 424 | 548 | 581 |
| a node says that it has no store | 700 | 500 | 692 | 824 |
| it gives up its lanes | 3,000 | 2,456 | 2,952 | 3,084 |
| a knock has been heard | 1,500 | 1,300 | 1,552 | 1,684 |
| a standby looks again for a checkpoint | 150 | 50 | 138 | 171 |

Three kinds of duration stay fixed. Some are set by a client's timeout, such as the 700 ms for which Metadata waits for an owner, and end
early when the store is quick. Some are shares of a promise in seconds, such as how stale a mirror or a relay may be. The rest are
intervals that set the bill, or that time the network between nodes.

The longest gap in seconds, from `chaos failover --rate 3000 --repeats 2 --latency ...` on four cores. Each figure is the worse of two
trials, and there were three runs of each build, in turn.

| | | SIGTERM | SIGKILL | pause | cut from the store | ack p99, small |
|---|---|---|---|---|---|---|
| plain | before | 0.19-0.28 | 0.86-0.98 | 1.55-1.66 | 1.63-1.67 | |
| | after | 0.22-0.28 | 0.79-1.03 | 1.58-2.23 | 1.55-1.65 | |
| fast | before | 0.07 | 0.41-0.42 | 1.17-1.19 | 1.11 | 43-96 ms |
| | after | 0.07-0.09 | 0.39-0.41 | 0.94-2.07 | 0.90-0.91 | 43-44 ms |
| log-normal | before | 0.30-0.43 | 0.68-1.05 | 1.43-1.56 | 1.45-1.80 | 227-230 ms |
| | after | 0.28-0.46 | 0.84-1.41 | 1.31-1.64 | 1.86-1.93 | 219-226 ms |

All are within their targets. The one clear gain is 0.2 s when a node is cut from a fast store. Two pauses took over 2 s after the change and
none before; we did not find out why. Three minutes of `chaos --latency` kept every promise on the fast store (seed 803797045) and on the
log-normal one (630950418).

**Takeovers that should not happen** came with both builds, on all three stores: in 13 of 54 trials of cuts between nodes and busy cores
before, and in 7 of 54 after. So the waits did not cause them, and have not cured them. All but one in each were trials in which the load
stops, where logs show a node taking its clients for gone. In the other kind, two nodes on one side of a cut lose each other for a moment,
in a cluster that is some ten seconds old. 0.1 has needless takeovers in such a trial too (seed 182762477).
