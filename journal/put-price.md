# The price of a put sets the pace

## The problem

On a store whose requests take 3 to 9 ms, an ack took 26 ms at the median. Most of that was the wait for a flush, every 23 ms. That interval is what $580 a month buys at Amazon's price, and a store of one's own charges nothing.

`--flush-interval` could be made shorter, but the right value depends on the store. On one of 30 to 150 ms, [10 ms is worse than 23](flushing.md#the-interval), since an ack waits for the slowest of the puts in flight.

## The rule

`--put-price` says what a million puts cost, and a share of the bill stays $580. So the price gives the puts a second, up to 1,000.
A lane flushes at most six times in the store's measured round trip, which is the 23 ms that suit Amazon. What the share has left goes to [copies](copies-of-puts.md), whose least worthwhile gain now shrinks with the interval.
At the default price nothing changes, on any store, and a test holds it to that.

The model in `TestCheaperPutsMakeAcksQuickerAndNeverTheBillLarger`, for one lane with one share. It has ack p50 / p99 in ms, and puts a second:

| the store takes | $20 | **$5** | $1 | 0 |
|---|---|---|---|---|
| 3 to 9 ms | 51 / 97, 11 | 17 / 30, 43 | 7 / 12, 217 | 6 / 9, 1,000 |
| 30 to 150 ms | 136 / 227, 11 | 115 / 165, 43 | 60 / 115, 217 | 57 / 108, 261 |

## Measured

An independent test with 2,000 stock franz-go producers, 30,000 events/s and twelve groups, on four nodes of two cores and a store of 3 to 9 ms. One run of 24 s each, on a quiet 32-core machine.

| | ack p50, ms | p99 | commit p50 | puts a second | events a core-second |
|---|--:|--:|--:|--:|--:|
| the default | 29.3 | 152 | 27 | 202 | 10,100 |
| $0.60 | 16.6 | 157 | 20 | 1,098 | 5,700 |
| **0** | **14.2** | 150 | 16 | 3,309 | 5,000 |
| 0, `--twins late` | 16.1 | 124 | 20 | 990 | 5,800 |
| that, with no millisecond between rounds of reading or forwarded frames | 13.8 | 153 | 16 | 1,767 | 5,200 |
| 0, a lane for each node | 13.0 | 163 | 22 | 3,589 | 5,100 |

**The targets of 10 / 20 ms, and 10 for a commit, are missed.** The model's 6 ms leaves out the nodes, which used six of their eight cores. Each flush costs a put, a message to each member and a reply to each reader, whatever it carries.
The gathering of requests is worth 2 ms, and forwarding 1.

**The p99 says nothing of the price.** Every run had one gap of 310 to 340 ms in a partition's acks, which is over 1% of the 14 s that were measured. We take it for a partition's move, and have not shown that. [Later runs](rounds.md#the-gap-on-a-fast-store) point to a split.

MinIO on a local disk, with three nodes, 600 producers, 10,000 events/s and two groups, three runs of each side by side:

| | ack p50 | p90 | p99 | the nodes' core-seconds |
|---|--:|--:|--:|--:|
| the default | 19.1-19.2 | 28 | 34-40 | 22-23 |
| 0 | 10.7-11.0 | 15-16 | 37-43 | 51-52 |

On two cores for three nodes and their store, a price of 0 gave a member's commits nothing at the median, and made their p99 worse: 52 to 63 ms against 33 to 39.
So the price should be lowered only where nodes have processor to spare. Flushing less often as that runs out would be the next step, with fewer replies to readers.

## A bound that was missing

We first allowed prices up to $1,000, which is a flush in 4.6 s. A second reader sent 15 events without idempotence at that price, and 29 were stored: an append is answered with a timeout after 3.5 s, and its producer sends it again.
`--flush-interval` had always allowed the same. Now the price may be $100 at most, and the interval 2 s.

The same reader saw that a replica which reads from the store sizes each look by the default interval. With a low price it needs more rounds to catch up. That is not measured or changed.
