# Fewer names, and what could not go

## The problem

A node had 322 named durations and 65 mechanisms, and we aimed at 200 and 35. [tuning.md](tuning.md) has the counts. A reader of one package could not tell
which of its waits were its own choice, and which had to agree with another's.

## Durations

We listed each one with its uses, and asked whether a change to it would need a change to another. Those that would are now one name. Most are in
[package timing](../internal/timing/timing.go), and those about the store in `store`.

| the idea | its name | it was |
|---|---|---|
| how often a loop looks at the clock | `timing.Tick` | eight names, of 50 or 100 ms |
| this process has stalled | `timing.Hiccup` | three, of 200 or 250 ms |
| a ping, to a peer or on a feed | `links.PingInterval` | four |
| a caller pings, or dials again | `timing.KeepAlive` | three |
| a peer answers from memory | `timing.PeerAnswer` | three, of 0.6 or 1 s |
| a caller is gone; a connection is idle | `timing.PeerGone`, `KeepIdle` | two each, the first of 3 or 5 s |
| a client's request has waited long enough | `timing.Request` | three, of 3.5 or 5 s |
| one request to the store, by work that has another way on | `timing.Brief` | four |
| a request to the store is given up | `store.Patience` | six, of 10 or 15 s |
| work of many requests is | `store.LongPatience` | three, of 30 or 60 s |
| failed work is tried again | `store.RetrySoon`, `RetryLater` | three of 1 s, and four of 15 to 60 s |
| the store's dates are rounded, or old | `store.DateGrain`, `MaxDateAge` | two each |
| franz-go can ask for Metadata again | `timing.MetadataGap` | two, and two more now follow from it |
| the server looks at its connections; a stalled client pins something | in `transport` | four, and two |

Some twenty more went in ones and twos. A node that is leaving now waits for its producers by the store's measured latency, and not for 300 ms. It looks for an emptied bucket every 2 s, as it does for the catalog,
which costs $0.30 a month more. A chore no longer has a timer for the line "a chore is stuck": its requests are logged when they are overdue, and its metric has an alert.

We merged these too, and put them back:

| | why not |
|---|---|
| a group's longest tick, as `Hiccup` | The simulator ticks its shards at that 500 ms, and would do over twice the work. |
| how often full shards are logged, as any other complaint | A tenant must note its shortage as often, and a test's member lost its session while it waited the 30 s. |
| the loop that shares out memory, at each `Tick` | It takes each lane's lock, and would do so twice as often. |
| aliases, such as a deputy's `life` for `pause.Long` | That lowers the count, and the code is harder to read. |

**The aim of 200 is missed.** What is left is mostly the constants of one controller each: the store client's pace and twins, fitness, the throttle, placement and the nudge. Many have
equal values and no common cause, and one name would tie together what should change apart. They will go only with their mechanisms.

## Mechanisms

So we ran without those whose rows said "not measured", where a short run could tell. **Each bought something, and none was removed.** `test/benchmark/without --build NAME` builds a program without one.

| without | how | with | without |
|---|---|---|---|
| `pulses` | `driftlog-chaos failover --rate 2 --lane-load 0 --only full-cut --repeats 3 --seed 5`: takeovers in the two cuts that left no node alone | 0 and 0 | 14 and 17 |
| `knocks` | the simulator, 300 seeds: puts of a living owner that lost to a seal | 71 to 80, in six builds | 104 |
| `rescuers` | the same: runs that ended with a lane that had no owner | 0 | 6 |
| `yielding` | the tests of `cluster` | | five fail; the isolated node's lane has no owner that clients are told of |
| `quota` | the same | | two fail; 2 nodes of 3 are out, and 3 of 8 |
| `gathering` | `go test ./internal/serve/forward -bench Append`, at 40,000 a second: CPU for an append, with 4 to 9 µs for making it | 9.0, 10.8, 11.7 µs | 13.3, 15.3 µs |
| | three nodes, `swarm` at 9,000 a second: events for a core-second | 9,000 to 9,900 | 9,500 to 10,700 |
| `ahead`, a move's early pack | 8 MB/s that doubles, on three nodes: how long partitions are frozen, in 11 and 10 moves | 326 ms, 240 to 433 | 397 ms, 310 to 469 |
| | those runs' ack p99 | 524, 568, 569 ms | 559, 582, 697 ms |

The simulator alone would have let pulses and yielding go: it passed 300 seeds without either. It holds a cluster to its promises once the faults are over, and both matter only during a cut.
Gathering buys nothing on a quiet crew, and the early pack little on a store whose connections have no limit. They are the weakest that we tried.

Not tried: the heartbeat that sends a group member home, the newest-first order at the gate, fetch portions, and evening lanes by load.

## Code that was there twice

There was little. A search for repeated lines found only imports and tables, and one for unreachable code found one function.

A fetch's way was in `node`, which is meant to decide nothing, and the console had a second one for its pages. Both now go through [package reading](../internal/serve/reading/router.go),
so a fetch goes `kafka`, `reading`, then `lane` or `replica`, as an append goes `kafka`, `forward`, `lane`.

The packages of the cluster have 230 to 1,530 lines each, without tests. `cluster` and `fitness` are the two over 1,000, and we have not timed a newcomer on either.
