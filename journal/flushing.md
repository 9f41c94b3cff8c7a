# When to flush

A node may make 50 puts and lists a second, everything included. The question is how to spend them. Figures are ack p50 / p99 in ms
from `test/benchmark/trade-offs`: four nodes, 15,000 events/s from 1,000 producers, one run each on a quiet machine, R = 152 ms.

## The interval

| `--flush-interval` | 10 ms | **23 ms** | 50 ms | 100 ms | 250 ms |
|---|---|---|---|---|---|
| ack | 128 / 170 | **124 / 174** | 130 / 203 | 152 / 247 | 235 / 387 |
| a month | $4,950 | **$2,250** | $1,080 | $570 | $260 |

At 10 ms the median is *worse*. Slots commit in order, so an ack waits for the slowest of the puts in flight, and there are more of them.

## Fixed or adaptive

A fixed interval makes an event wait even when the lane has been quiet and has money left. The adaptive one is a token bucket: a lane
saves up to 16 flushes, and cuts at once while it has any. `--flush-savings 0` is the fixed one.

| | fixed | **adaptive** | puts/s a node |
|---|---|---|---|
| 120 events/s | 110 / 167 | 109 / **152** | 28, 37 |
| 15,000, small producers | 124 / 174 | 124 / 174 | 43.5, 44.5 |
| 15,000, busy producers | 164 / 201 | 163 / 198 | 43.1, 44.4 |

Under load there are never any savings, and the two are the same. A quiet lane acknowledges in 1.0 R, for more puts, but never more than the
interval allows on average. It is two lines, and the default.

## Twins

| | plain store | 1% take 0.5-2 s | a month |
|---|---|---|---|
| none | 124 / 174 | 144 / 1,145 | $2,250 |
| **late** | 124 / 174 | 126 / 280 | $2,250 |
| always | 98 / 160 | 96 / 164 | $4,450 |
| always, at 46 ms | 102 / 179 | 101 / 180 | $2,280 |

The last row surprised us: for the same money it nearly matches the p99, and wins the median and the tail. On `fan-out` it gave 149 / 227
against 172 / 238, and on `like-s3` 190 / 382 against 202 / 394. [Proper runs](pairs.md) upheld the gain under a tail and not that on
`fan-out`, and a node now chooses by itself. `--twins always` has since meant the last row.

## One budget for the node

An interval of 23 ms leaves six puts a second for all else, which is enough until a node fails. Then its peers write five heartbeats a
second, and its heir runs two lanes, 87 flushes a second, until they merge a minute later. Dividing the interval by the number of lanes
would miss the heartbeats, seals and twins. So `lane.Budget` counts what the store client really sends, and a lane's next flush waits
until that is paid for at 49 a second. In `burst`, the busiest node made 47.5 and 48.0 a second over the 20 s around the kill.

The wait is at most 100 ms, since a chain that stops looks like a dead owner. So a node with five or more busy lanes, or a storm of
retries, can still overspend: one made 77 a second on a badly overloaded machine.

## The bill and the acks

Each busy lane costs at least one share, whatever it carries. While there are shares to spare, and nodes have two cores or more, a lane spends two: it puts about three copies of each flush, and acks come 30 ms sooner.
Copies add to the bytes sent to the store, up to 160 MB/s a node. They stop by themselves if the store answers them no sooner than one put, and `--twins late` turns them off.

[One rule](one-sizing-rule.md) gives the number of lanes, and a restart of all nodes keeps it.
Lanes open within about two seconds, and begin to merge two minutes after the load last needed them. Each partition that moves pauses for about a second at most, or a little more if its owner is overloaded.
An idle lane with members makes 10 to 14 gets a second, which is up to $15 a month. So a quiet cluster of four nodes [needs about 30 requests a second](reviews/idle-checks.md#what-the-checks-cost) from a store that limits them, or its acks can take many seconds.
`driftlog_lanes_busy` has the number of busy lanes, and the console projects the bill.

`--flush-interval` is the one knob: a longer one buys a smaller bill with slower acks. Give every node the same. For three nodes and a steady load that fits one lane,
with puts, lists and gets at S3's prices and a store that takes 30 to 150 ms:

| `--flush-interval` | requests a month | ack p50 | ack p99 |
|---|---|---|---|
| 23 ms, the default | $580 | 130 ms | 180 ms |
| 100 ms | $146 | 160 ms | 260 ms |
| 500 ms | $41 | 470 ms | 780 ms |

The last two were measured before lanes with members made gets between their puts. Those add up to $5 and $12 a month.

**A group member that commits after each poll costs more.** While one does, its coordinator may spend three times its shares on copies, which [halves the commit's wait](commits.md). That is
up to 147 puts a second for each share, or $1,900 a month. `driftlog_store_hurried_puts_total` counts those copies, and `--twins late` turns them off. Members that commit by a timer of 400 ms or more cause none.
