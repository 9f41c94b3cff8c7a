# What each tuning mechanism buys

An independent review counted about fifteen mechanisms that only make things faster or cheaper, and 166 durations, many of which
suit the local store's 150 ms. We ran without each mechanism to see what it buys, and made the waits follow the store.

## The counts

We aimed at 35 mechanisms and 200 named durations, and **reached neither**.

| | release 0.1 | 145381b | at the last count |
|---|--:|--:|--:|
| named durations: `go run ./test/durations` | 169 | 325 | 272 |
| mechanisms: `scripts/count-mechanisms` | | 55, by a review's own reading | 68 |

With both trees joined and the work on failures done, a node has 400 chosen durations and 82 workarounds for clients, where the aims were 280 and 65. Nothing was removed to meet those.
Tests now hold both numbers, and their limits only fall. Derived durations are not limited, since to derive one is the cure.

A *named duration* is a constant or a package's variable of type `time.Duration` or `store.Wait`, in a node. The review counted 164 and 314 for the same two commits.
A *mechanism* is a rule that could be switched off alone, at a cost in time, money or availability, and has a row on this page. What is one row is a judgement, and the review left no list, so its 55 and our count cannot be compared.

Waits that were one idea under several names now have one, which took the count from 322. Most of the rest are the constants of one controller each, and will go only with their mechanisms.
We tried without seven of the mechanisms whose rows said "not measured" or had only a unit test, and each bought something. [fewer.md](fewer.md) has both. Those that still say so are the next to try.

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
| [pairs](pairs.md), now [copies](copies-of-puts.md) | tail, small | 100 / 177 | 127 / 271 | kept |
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
| [nudges](failing-by-chance.md#nudges) | librdkafka reads again 2.1-2.6 s after a node freezes | 49 s |
| [fetch portions](a-run-from-many-machines.md#readers-that-never-catch-up) | 669 MB/s sent for 573 read | 958 for 600 |

The last is one run of each, with other changes between them, so it is the weakest case on this page.

## Lanes

These are all of `internal/cluster/placement`. [lanes-by-load](lanes-by-load.md) has the runs.

| mechanism | with | without |
|---|---|---|
| a new cluster begins at the ceiling | 200,000 events/s at once: p99 as 0.1's | 4 times |
| a lane for each 10 MiB/s, opened by one release | a quiet cluster keeps up with that after 2 or 3 s | about 20 s for eight lanes |
| the ceiling | a quarter of Kestrel, with faults: 95% within 1 s | 76% |
| lanes retire two minutes after the peak | 46 puts a second for eight quiet nodes | 350 |
| a meter drops its past at four times the load | in the unit tests' model, an overrun owner is relieved in 1.2 s | 5.6 s, or never |
| a move to one lane packs ahead | partitions are frozen for 326 ms, at 16 MB/s | [397 ms](fewer.md#mechanisms) |
| [lanes are evened](moves.md), by node and by load | hot partitions end up apart | not measured |

Removed: strain and its memory, the veto of a slow store, lanes for producers' memory, the faster split in a dire shortage, the wait after an outage,
the lanes that a large cluster kept, and owners' announcements of what they were about to shed.

## Groups

[Deputies](deputies.md) have four named durations, as the roll call had which they replaced. Two follow from `pause.Long`.

| mechanism | with | without |
|---|---|---|
| a deputy passes a group's requests on, and holds them through a takeover | at most the 5 commits that were in flight are refused, of 200, when the owner is killed, frozen or stopped | a node that is not the owner refuses all, so an owner that clients cannot reach must give up its lane |
| a change lives for a second of the owner's clock | no delay on the link lets it undo a later one | a late commit takes its group back |
| a node is pinged before it is [named as a coordinator](sessions.md#calling-a-coordinator-before-naming-it) | classic Java reads again after 50 s, under pauses (measured with the roll call) | never, or a live member is dropped |
| one heartbeat is refused, to send its member to the owner | not measured | members stay at a former owner, and lose their sessions if it freezes for that long |

## Admission

The figures are those of [overload.md](overload.md), from single runs.

| mechanism | with | without |
|---|---|---|
| the window, at the gate and in the lane, with packs first | twice the capacity of a link: no takeover, and no pause of over 2 s in the acks, with the old rules of health off | five takeovers, and pauses of 10 to 20 s |
| smaller segments and packs side by side, and an allowance for a transfer | 1 MB/s for each put: 199 of 200 acks a second | none after 3 s |
| headers only for a member whose window has shrunk, while its owner's link has a queue | 13,000 events/s in that flood | 7,000 |
| the throttle time | stock clients: 16,000 to 26,000 acks a second as a flood of small requests begins | 10,000 to 17,000 |
| the newest first, among requests and connections that have waited long | not measured apart | |
| no twin for a transfer that is moving, or among others that are slow | not measured apart | |
| handshakes take turns | 4,000 logins: no takeover, and acks within 416 ms | a takeover, and 2,796 ms |

## Who is fit

These are all of [package fitness](fitness.md), and the two rules that keep a busy node in reach.

| mechanism | with | without |
|---|---|---|
| stuck or storeless: no progress or no answer, while half of the neighbours' probes land | partitions are served again within 5 s; a member's hung reads in 5.3 s | never |
| slow: late, while those probes move twice its bytes | ack p99 is back in 3 to 13 s; a member's hung appends in 6.9 s | p99 of 24 s, at full size |
| the probe, which also ends a spell after a wait that doubles | a slow node stays out, and a full one stays in | it had its share again in 20 s |
| a large probe is asked for only when nothing else is lacking | [see the full run](kestrel-runs.md#the-full-run) | up to 1.2 GB of probes in 5 s, and every lane stalled |
| an outpaced member sheds some clients | [the slowest machines carry 6,000 requests a second and the fastest 12,000](reserves.md) | one member was 2 to 6 s late for 15 s |
| a reserve stands by for four lanes | [a killed or frozen owner mostly made 10,000 to 25,000 acks late](reserves.md), at a quarter of Kestrel | a member held its lane up for 12 s |
| the quota of slow nodes | at most a quarter are out when each owner in turn is late | 2 nodes of 3, and 3 of 8, in the unit tests |
| a member keeps its seat under a strained owner | no member leaves the maps in 160 simulated floods | the old rules failed 30 floods of 40 |
| unvisited: out of the maps | clients are served within 10 s of a cut | for as long as it lasts, they are not |
| and at once, if the node's own call fails | [readers wait about 2 s](late-readers.md) | 4 to 5 s |
| a batch without idempotence that has waited 10 s for room is refused, and a retry of what is committed does not wait | a lane serves the living soon after a long slowness | over 15 s, in one seed of the simulator |
| a link's silence follows its echoes, and a late node does not yield | nodes yield 5 times in a fault run on three cores | 42 times |

Removed: being outdone by a neighbour's own load, and the excuse for a node that is making a probe. Each [did harm](fitness.md#troubles-that-all-share).

## Owners and crews

These are in `links`, `presence`, `cluster`, `roles` and `forward`. Earlier lists left them out.

| mechanism | with | without |
|---|---|---|
| [a few links, and flooded statements](three-hundred-nodes.md) | 300 nodes send 1,300 bytes a second to peers | 1 to 5.6 MB, before few dialled and resyncs waited |
| [a warm standby](membership.md), from the crew if there is one | a hand-over takes one round trip | four, and the reading of the lane |
| alerts, pulses and knocks | a cut that splits five quiet nodes causes no takeover | [14 and 17](fewer.md#mechanisms), with no pulses |
| a node that is alone yields | its clients go to nodes that have peers | its lane has no owner in the others' reach, in the unit tests |
| rescuers | a lane that each node leaves to another has an owner in 2 s | it has none after 15 s, in 6 simulated runs of 300 |
| [seats](seats-and-maps.md), in proportion to the load | a hot partition has several nodes | not measured apart from maps |
| maps | 2,560 to 3,010 open files a node | [15,060](forwarding.md), going to the owners |
| [forwarding](forwarding.md) holds appends while a lane changes hands | no error, and a longest ack of 0.7 to 0.9 s when the owner is killed | every producer is refused |
| [busy rounds follow the store, and each leaves in one frame](rounds.md) | 1.06 to 1.11 times the events a core-second on `slice`, with rounds of 4 ms and raw system calls | 1.02 to 1.04, with those calls alone |
| appends are gathered into frames | at 40,000 appends a second, 9 to 12 µs of CPU for each, with its making | 13 to 15 µs; no difference at 9,000 a second |

## Clients, memory and packs

| mechanism | with | without |
|---|---|---|
| [hurrying](commits.md) | a commit takes 63 ms | 125 |
| [aliases, under raised leader epochs](leaving-a-frozen-node.md) | clients leave a frozen node within 3 s | after their own timeouts |
| [wide maps](wide-maps.md) | a stock librdkafka producer's ack p99 is 0.5 s | 17 s |
| [heavy requests wait apart](heavy-requests.md), and [stalled clients behind each other](memory-and-stalled-clients.md) | appends go on within `--memory` | not measured for this page |
| [connections are charged for](paying-for-connections.md), and a full node sheds them | 204 to 215 MiB on a node of 256 | 256 to 293 |
| [packs are paced](pacing-packs.md) | no flush takes over 200 ms | 11 to 18 do, for each pack |
| [recent packs are read as live](recent-packs.md), and [replays share gets](cold-reads.md) | a reader of a new pack waits under 0.5 s after a throttle; 173 gets for a GB | 1.7 to 4.3 s; 2,041 gets |

## Pairs for serial commits

[Hurrying](commits.md) has since replaced them, and also serves members whose lane has producers.

They were built for [one test](failing-by-chance.md#kafkajs-near-its-limit), which has 240 s, and we meant to remove them. The test, on a busy machine:

| | with | without |
|---|---|---|
| four of each, side by side | 170-186 s | 193-211 s |
| three of each, side by side | 180-187 s, and 180-196 s with the decision moved | 202-227 s |
| not side by side, at a load average of 140 or more | 221-234 s, and one of four failed | 231-234 s, and six of eight failed |

So there is no room to spare. The cause is no defect of the nodes: with its stock settings KafkaJS commits after each partition's batch and waits, some
1,500 times in this test, and a commit is one put. Only a quicker put shortens that, or a different workload. Any such consumer gains a tenth or more.

Whether a flush is a pair was decided in four files. Now `Budget.twinsFor` alone decides. The store client reports two facts in its
`Health`, that the store straggles or throttles, and sends what it is told to.

## Reading

What is left of copies and mirrors. [one-replica.md](one-replica.md) has the reasons. Most keep a promise, so what they buy is a check that fails without them.

| mechanism | what it buys |
|---|---|
| the feed, with its pings | No get for a live reader, and each event one get sooner ([90 ms](copies.md#another-zone-fed-or-from-the-store)). |
| bodies left out, by size, lateness or budget | $99 a month for $1,117 across zones (the same page). The other two reasons were not measured. |
| looks at the store, from 300 ms | Readable within 2 s with no owner: 0 late probes of 936, [against 14 of 468](readable.md#the-checker). A late feed costs under two requests a segment, by a unit test. |
| leaps | 3 round trips for 8, to [find the end](stale-lanes.md#a-long-leap) 10 s after a checkpoint. Each look then takes 2 more. |
| an echo that tells of slow puts | The 600 ms, for events that were read from the store before their owner heard of them. Not measured alone. |
| the store confirms for a late owner, and its replica then serves | ListOffsets while puts hang, and Fetch no longer up to 5.5 s behind it. |
| a ping before a confirmation | A reader that has just changed nodes waits for the network, not the store. Not measured. |
| tracing through releases; readers that insist; getting ready in a vacancy | The 2 s in a move, at a node that clients cannot reach, and after a second failure. Not measured alone. |
| keeping up with stale lanes, and borrowing | [0 late reads](stale-lanes.md) of 1,380, against 11 without borrowing and 49 without either. |

## Waits follow the store

A `store.Wait` is so many round trips at the measured 90th percentile, plus what is not the store's, and with a floor for the network or
the scheduler. It replaced `cluster`'s `scaled`, which knew the 150 ms and could only lengthen a wait, and five formulas elsewhere.
Most of the cluster's are in `internal/cluster/waits.go`. In ms, by arithmetic:

| | was, up to 150 ms | fast (14 ms) | plain (138) | log-normal (171) |
|---|--:|--:|--:|--:|
| a chain has stalled, if its owner hung up | 300 | 250 | 298 | 342 |
| and if it fell silent | 550 | 424 | 548 | 581 |
| a node says that it has no store | 700 | 500 | 692 | 824 |
| it gives up its lanes | 3,000 | 2,456 | 2,952 | 3,084 |
| a knock has been heard | 1,500 | 1,300 | 1,552 | 1,684 |
| a standby looks again for a checkpoint | 150 | 50 | 138 | 171 |

Three kinds of duration stay fixed. Some are set by a client's timeout, such as the 700 ms for which Metadata waits for an owner, and end
early when the store is quick. Some are shares of a promise in seconds, such as how stale a replica may be. The rest are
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
