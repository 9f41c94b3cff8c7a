# Lanes, against a chain for each partition

The plain design gives each partition its own chain and flushes it four times a second. Lanes cost a good deal more code: shared
headers, moves, merges. Arithmetic said that they would be twice as fast for a fraction of the bill, and this checks it.

Commit 310913d is that design made of our parts: 512 lanes of one partition each, a 250 ms interval, no merging, no spare lanes and
no budget of puts. c13394c reverts it. One put in flight is a setting, `--flush-window 1`.

Four nodes, 15,000 events/s into 512 partitions, two groups, one 25 s run each on a quiet machine; R is 152 ms. "Small" is 1,000 producers
with no linger, and "busy" is 16 with 10 ms. The commands are `test/benchmark/trade-offs plain`, `intervals`, `busy`, `tail`, and
`chains --node-binary=` that commit's.

| | small: ack p50 / p99 | busy | small, heavy tail | puts/s a node | a month | events a core-second, small |
|---|---|---|---|---|---|---|
| a chain for each partition, 250 ms | 231 / 383 | 452 / 776 | | 538 | $27,900 | 3,970 |
| lanes, 250 ms | 235 / 387 | | | 5 | $258 | 13,800 |
| lanes, one put in flight | 157 / 284 | 221 / 336 | 156 / 311 | 12 | $598 | 13,200 |
| **lanes, a put every 23 ms** | **124 / 174** | **164 / 201** | **126 / 280** | 44 | $2,250 | 11,800 |

- **The layout buys money, and money buys latency.** At the same interval, chains and lanes are equally slow, and chains cost 108 times
  as much. The estimate had been 215 / 376 ms and $26,500.
- **Busy producers suffer twice under chains**, which we had not foreseen. A request spans many partitions and is answered when the
  slowest of their puts is, and it holds one of the client's few places for that long.
- **One put in flight is dominated.** A pipeline at 100 ms costs less ($568) and gave 152 / 247. With one in flight, an event waits out the
  put before its own, so it pays for two draws of the store's latency. The heavy tail hurts it less, as a late put has nothing queued behind it.

The comparison is a little unfair to chains on CPU: each of the 512 has a standby and chores made for a few lanes, and they were given 15 cores
in all, not 6. On an overloaded machine the same build had a p99 of 3.3 s, and took 10 s to create the topic.
