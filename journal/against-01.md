# The ack's p99 and the processor, against release 0.1

## The problem

`swarm`, `fan-out` and `heavy-tail` [had](overload.md#against-01) 1.07 to 1.10 times the ack p99 of 0.1, for 15 to 21% more processor. The targets are 1.05 times, 10%, and no more requests.
And `swarm` seemed to have gone from 182 to 196 ms between two builds, for no known reason.

## How to see a few percent

On a shared host the same work took 20% more processor in one minute than in the next, so runs in turn show nothing finer. We ran the builds **side by side on the same twelve cores**, unpinned, with `GOMAXPROCS=2` for each node.
The ratios then agree to within 3% between rounds. To fit, each cluster had two nodes:

    make bench NODE_BINARY=... WORKLOAD=swarm SET='cluster.nodes=2 cluster.cores=0 rate=20000 producers=1333 partitions=256 warmup=7s duration=10s'

`fan-out` had `rate=37500 producers=50 partitions=128`, and `heavy-tail` had `rate=25000 producers=100 partitions=256 duration=12s`. Those two are the full workloads' load on each node, and `swarm` is two thirds of it.
Profiles were `perf record`'s, since Go's own leave out its monitor thread.

## The 196 ms were the run's

After a warm-up, 0.1, c90d1c0 and 72792b4 all had 175 ms. The runs that had 196 had no warm-up. In their first second every producer connects to every node, and p99 over the first five is above 200 ms on every build.
About one event in a hundred of a short run is from that second, so a little more delay there moves its p99 a long way. With four nodes, one run each had 203, 217 and 243 ms at the start.

## What was found

| | share of a node's processor | |
|---|---|---|
| Recognising a client parsed its version with `Sscanf`, for each row of the table of workarounds. | 7% while clients connect | It is parsed by hand, and only for rows of that client. |
| Linux doubles a process's table of files as it fills, and nothing can be accepted meanwhile. That took 30 to 115 ms each time, on 0.1 too. | none | The table grows once, before clients come. |
| Go woke its monitor thread for the first system call of each of the poller's rounds, on 0.1 too. | 3 to 7% | Calls that cannot wait go past the scheduler. [Earlier](connections.md) that was lost in the noise. |
| An append for the node's own lane was copied, and the copy was out of the cache by the time of its ack. | 1 to 2% | The lane gets the append itself. |
| An owner whose lane is still empty takes a seat for a moment. As a standby it was then fed another lane's bodies for 10 s. | 2 to 3% of a short run | A standby that has no seat wants none. |

Crews cost nothing else here: every node owns a lane, clients go straight to the owners, and no append was forwarded.

## Figures

Three rounds at 7aece86. No run had a failed append or a wrong answer.

| | ack p99 in ms: 0.1 | now | cores: 0.1 | now | ratio in each round | puts and lists a second: 0.1 | now |
|---|---|---|---|---|---|---|---|
| `swarm` | 176, 177, 174 | 176, 175, 174 | 0.80, 0.80, 0.68 | 0.91, 0.89, 0.78 | **1.13, 1.12, 1.13** | 89 | **91** |
| `fan-out` | 207, 204, 203 | 213, 205, 213 | 0.84, 0.76, 0.70 | 0.91, 0.81, 0.75 | 1.09, 1.06, 1.06 | 89 to 90 | **92** |
| `heavy-tail` | 227, 216, 223 | 225, 213, 220 | 0.65, 0.60, 0.55 | 0.69, 0.64, 0.58 | 1.06, 1.06, 1.05 | 89 to 91 | **91 to 92** |

Beside them 72792b4 had 1.20 times 0.1's processor on `swarm` and 1.18 on `heavy-tail`, in one run each, and a p99 within 3% of 0.1's. So the gain is in the processor: once warm, p99 had never been lost.

The first five seconds of `swarm` had 215, 226 and 217 ms, against 206, 229 and 208. On four nodes, in turn, they had 209 and 217 against 210 and 204, for 11 and 23% more processor.
Two one-core nodes that were offered more than they could take had a p99 of 2.6 s, and 3.0 s on 72792b4, so bypassing the scheduler did no harm that one run could show.

## What is left

- **`swarm` misses the 10%.** No one part of the difference is over 2%: the way through `forward`, the store's checksum, the digest, the look for a pause, and more collections.
  Rounds of 3 ms took 3 to 5% less, and would meet it. They add a millisecond to every request on average, and p99 comes first, so rounds stay at 1 ms.
- **The extra puts are an owner's first packs,** which have 16 MiB until it has seen what a connection carries. Its first round made eleven where 0.1 made three. They grow with each round, so this should end within a minute, but no run was that long.
  There is also about one more get a second on each node.
- **A crew that forms under load costs p99 once.** Producers that began at the owner are [nudged](one-nudge.md) to its members. In `hot-partition` with 1,000 producers and TLS, p99 was about 400 ms for three seconds, and 175 before and after.

## From R to the ack

On `swarm`, R is 151 ms and the ack's p99 is 175. A [model](pairs.md) with nothing in it but the wait for a flush and commits in order has 166, and a bare put's own overhead adds 2. The other 7 ms are spread over the generator's lateness,
the poller's round, the cut, and the writing of a segment's acks one after another. We did not time those apart. `fan-out`'s further 30 ms are its producers' linger, and their wait for one of [five requests in flight](ack-spacing.md).
So at this budget of puts, no work on the node could gain more than 4% on `swarm`.
