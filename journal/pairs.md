# Two puts at once, half as often

[One rule for copies](copies-of-puts.md) has since replaced the choice that this page ends with.

## The problem

For one bill a lane can flush every 23 ms and send a [twin](twins.md) when a put is late, or flush every 46 ms and send
each put as a **pair**. [One run](flushing.md) had pairs nearly level on the plain store and 100 ms ahead under a heavy tail, at twice
the bytes. One run is no ground for a default, and something in between might beat both.

## Nothing in between is worth building

A throwaway queue model: 200,000 flushes that commit in order, the interval stretched until each policy makes 43.5 puts a second.
Ack p99 in ms. The tail is 0.5-2 s, on top of 30-150 ms.

| | late (159 ms) | twin at 138 ms | at 120 | at 90 | at 60 | every other a pair | pairs |
|---|---|---|---|---|---|---|---|
| *interval* | *23* | *25* | *29* | *34* | *40* | *34* | *46* |
| no tail | **166** | 168 | 170 | 174 | 177 | 172 | 169 |
| 0.1% in the tail | **167** | 169 | 172 | 175 | 178 | 173 | 169 |
| 0.2% | 171 | 171 | 173 | 176 | 178 | 175 | **169** |
| 0.3% | 189 | 174 | 174 | 176 | 178 | 176 | **169** |
| 1% | 260 | 236 | 220 | 185 | 181 | 215 | **170** |
| 1%; 75 MB/s a node at 90 MB/s a request | 303 | 279 | 266 | 243 | 222 | 285 | **209** |
| no tail; the same bytes | **185** | 189 | 194 | 204 | 213 | 201 | 207 |
| 1%; a third of the puts | 252 | 231 | **230** | 241 | 252 | 240 | 250 |
| 1%; the puts of a 100 ms interval | **250** | 253 | 264 | 284 | 302 | 281 | 307 |

One of the two ends wins, unless puts are scarce. An early twin pays most of a pair's price, and starts too late to shorten
a healthy put. Which end wins turns at about one straggler in 400.

## Real nodes

`make bench WORKLOAD=... SET=duration=12s NODE_FLAGS=...` (18 s for `heavy-tail` and `like-s3`) at 5e3cdfa, on an idle 32-core machine,
three rounds in turn. The third column was a patch that paired until the [budget](flushing.md) of 49 puts was used up.
Each cell is the median p50, then the three p99s in ms, then the median of thousands of events a core-second.

| | late, 23 ms | pairs, 46 ms | pairs, 41 ms |
|---|---|---|---|
| `swarm` | 131; **175, 175, 175**; 24 | 111; 182, 183, 183; 25 | 109; 178, 180, 180; 24 |
| `fan-out` | 170; 217, 221, 240; 33 | 149; 220, 222, 235; 32 | 145; 218, 228, 230; 33 |
| `kestrel-rate` | 177; 239, 254, 286; 119 | 161; 247, 257, 284; 116 | 159; 243, 252, 296; 117 |
| `heavy-tail` | 167; 276, 289, 294; 34 | 136; **201, 205, 205**; 32 | 134; **198, 199, 203**; 37 |
| `like-s3` | 199; 374, 383, 408; 69 | 184; **303, 323, 353**; 65 | 180; **319, 333, 358**; 75 |
| `kestrel-rate` on `like-s3`'s store | 237; 439, 442, 461; 122 | | 232; 404, 418, 542; 123 |
| the busiest node's puts a second | 44-47 | 44-46 | 49.0-49.7 |

- Without a tail, pairs take 20 ms off the median and nothing off p99. We had expected busy producers to gain, since their five
  requests in flight come back sooner. They did not.
- With one, they take 84 and 60 ms off p99.
- At 75 MB/s a node the gain that the model promised is lost in the noise, and the twins are 600 MB/s more on the network.
- CPU does not differ by more than runs do.

## The choice: the store decides

`--twins auto`, the default, uses late twins until the store shows a **straggler**: a flush that took twice the 90th percentile,
and whose own twin came in a whole round trip sooner. A queue or a stall delays the twin too and so makes none, which matters,
since pairs would feed a queue. Each straggler turns pairs on for 400 answers, and up to 2,000 can be saved. So a store with 1% in
the tail is paired nearly always, and a stray one costs nine seconds of a p99 that is 8 ms worse.

Even then the `Budget` sends single puts for a lane that is quiet (under eight waiters a flush), that takes over 60 MB/s, whose
interval is over 50 ms, or whose node is in debt, as it is with two busy lanes. After a pair the lane waits two intervals, so the bill
does not change. The first version let the budget set that wait. It gained 6 ms under the tail for 11% more puts, and in one 30 s run
a node made 50.1 a second, as it spent its savings too.

`--twins always` pairs within the same limits whatever the store does, for those who want the median. `late` never does.
A lane whose [members wait on their commits](commits.md) sends more twins still.

## As built

The same command on a shared machine at load 40 to 70, so these compare only with each other. Ack p99 in ms, three runs, side by side or in turn.

| | `late` | `auto` | puts a second: `late`, `auto` |
|---|---|---|---|
| `swarm` cut to 3 nodes, 300 producers and 4,500 events/s, 30 s | 175, 182, 187 | 175, 183, 187 | 44.3, 44.3 |
| the same with the tail | 280, 284, 298 | **183, 191, 195** | 44.8, 43.5 |
| `like-s3`, 18 s | 407, 416, 424 | **365, 386, 417** | 45.2, 43.8 |
| `like-s3` cut to 1 node, 50 producers and 37,500 events/s, 25 s | 372, 413, 604 | 410, 421, 440 | 45.1, 41.6 |

The last row shows no gain, nor did `always` there (414, 415). Each of its connections carries four times as much, so the clients' five
requests in flight may be what sets it. It did find a mistake. The limit on bytes first went by each segment, so bursts went singly,
and `auto` lost to `late` three times of three: 425, 456 and 495 against 371, 422 and 427. It now goes by the last second.

Three minutes of `driftlog chaos --node-flag=--twins=always`, with 149 takeovers, kept all 25 promises.

## Not known

Pairs rest on two puts to one key having independent latencies. That is true of the local store by construction, and unmeasured on
S3, where the two may also draw a 409. If they straggle together, `auto` sends no pairs.
A put that hangs for good is never answered, and so is not counted as a straggler; its late twin still rescues it.
