# Twins, timeouts and outages

## The problem

A lane acknowledges in slot order and puts every 23 ms, so one put that takes 2 s holds up 87 others.
With 1% of requests in a 0.5-2 s tail, ack p99 was 1.1 s, and only a 1 s timeout kept it that low.

## Three policies

`go test ./internal/store/driver -run '^$' -bench Twins -benchtime 1500x`: four Drivers over HTTP to the 30-150 ms local
store, 6,000 flushes, timed from an event's arrival to its in-order commit. R is 149 ms. Other work kept all
32 cores of the machine busy during every run on this page.

| store | twins | p50, ms | p99 | p99.9 | puts a flush |
|---|---|---|---|---|---|
| plain | none | 120 | 168 | 173 | 1.000 |
| | **late** | 119 | 168 | 174 | 1.003 |
| | always | 91 | 153 | 163 | 2.000 |
| 1% take 0.5-2 s more | none | 141 | 1,122 | 1,232 | 1.009 |
| | **late** | 121 | **263** | 318 | 1.012 |
| | always | 92 | 155 | 167 | 2.000 |
| that, and 1 MiB at 90 MB/s | none | 150 | 1,096 | 1,167 | 1.007 |
| | **late** | 134 | 297 | 372 | 1.010 |
| | always | 108 | 172 | 188 | 2.001 |

Late became the default: 1.8 R under the tail for 1% more puts. Always is faster on every store, but doubles the bill,
and 87 puts a second is over a node's budget of 50. Four real nodes with late twins and Kafka clients gave
292 ms, or 1.90 R (`make bench WORKLOAD=heavy-tail SET='rate=10000 duration=25s'`).

The default is now `--twins auto`, which is late twins until the store has stragglers, and then [pairs](pairs.md) at half the rate.

## What is late

A percentage of the 90th percentile of the last 64 answers of about that size. The 99th would be set by the very
tail that is to be cut. With that percentage changed, under the tail, two runs of 12,000 flushes each:

| late at | p99, ms | p99.9 | puts a flush |
|---|---|---|---|
| 85% | 265, 323 | 447, 584 | 1.19 |
| 100% | 249, 242 | 306, 295 | 1.11 |
| **115%** (159 ms) | 258, 270 | 308, 317 | 1.01 |
| 200% | 391, 386 | 528, 441 | 1.01 |

Sooner is not better. At 85% healthy puts spend the budget (a twin for ten answers), and the put that needs one
finds it empty. 100% buys 18 ms with a tenth more puts.

**A wrong guess: the read-back beside the twin.** If the late put was applied, its twin gets a 412 and a read-back
follows, so we send both at once. On the local store that gains nothing (263 and 261 ms without it): there a put in
the tail is applied half-way through its delay, after its twin. It is kept for the stall that comes after the write,
such as a lost answer, where `TestATwinRescuesALateClaim` shows it saving a round trip for the price of a get.

## Timeouts that do not cancel

A timeout that cancels must be long, or a store that takes 5 s never finishes a request; and short, or dead
connections outlast an outage. So ours only sends another attempt. The oldest keeps running, and at most four are
under way.

That leaves telling an unlucky request from a sick store, where resending everything would bury it. We borrow TCP's
loss detection: an attempt is *overtaken* once a later one has been answered. Overtaken attempts get twins. All
others share one scout every 100 ms, on a new connection after the first second, and the first scout to be answered
overtakes everything. When the store turns from 0.1 s to 5 s under a busy lane, 1,000 flushes take under 1,150 puts
(`TestAStoreThatTurnsSlowIsNotBuriedInRetries`).

From the end of an outage until 32 waiting flushes are all decided (`-bench Recovery -benchtime 10x`):

| outage | median, ms | worst of 10 |
|---|---|---|
| requests hang, then go on | 147 | 194 |
| connections are reset | 290 | 349 |
| puts are applied and never answered | 312 | 375 |
| every answer is a 500 | 400 | 436 |

Two faults that tests found in the first version:
- A claim stuck on a working store was sent 400 more times in 46 s. Its newest attempt was never quite overtaken when
  it fell due, so each resend was a scout, and scouts do not back off. Now the attempt before it counts too.
- After a slow spell, `Health.Latency` stayed at 5.1 s for as long as nothing was read, which would have slowed every
  takeover. Reads and writes now share that figure, and six quick answers in a row drop the old samples.

Cancelling the loser of a pair would close its connection, so it gets 3 s to finish, within 32 MiB for all of them.
