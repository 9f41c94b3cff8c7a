# A lifeline for librdkafka

## The problem

Two of twelve ten-minute fault runs at 891cb17 broke "takeovers do not rebalance groups" for stock librdkafka. We first took it for a new defect:
in each, a commit succeeded and none followed for 48 s or more. **That was the end of the story, not its start.** The client had already given its session up,
since only heartbeats renew it. It joined under a new member id, and waited for its old one to expire.

| seed | what came before |
|---|---|
| 1006 | [The known case](failing-by-chance.md#librdkafka-and-a-frozen-coordinator). The cluster was down to one node. Five others came, and 0.6 s later the first froze for 150 s. Its next nine commits were sent to that node. |
| 1008 | From 352 to 393 s no commit succeeded: 23 s of a starved machine, on which nodes kept yielding, then 15 s without the store. The run broke two other promises for the starvation. With no log of the client's, we infer that its heartbeats fared no better. |

By its source, librdkafka leaves a frozen node only if it asks another for Metadata. That needs an error from a living node, and it asks the node that it
last sent to, counted in whole seconds. So it must be fetching from a second node before the freeze, and still be a second after it.

## Options

| option | |
|---|---|
| A new node fails `/readyz` until it has a lane. | Not built. That is not what ready means, and it would only move the fault run's next fault. |
| Hand a lane over at once. | Not built. That takes several trips to the store, and a cluster with one quiet lane never hands it over. |
| Send one partition to the new node, to wait there unread. | Not built. Every growth would delay events, for the sake of a rare freeze. |
| **Read two partitions through a relay** | Chosen: `internal/relay/lifeline.go`. It needs no trip to the store. |

While no other node owns a partition, the owner appoints a relay for two of each librdkafka consumer's, as soon as another node is ready. The first
makes the client ask about that node, and the second goes there. The lifeline ends when another node owns something.

## What it took

A throw-away test killed two nodes of three under a stock consumer of 12 partitions, added three, and froze the old one 0 to 0.95 s after all were ready.
A consumer counts as freed if it found a new coordinator within 9 s. The first four rows are from a 32-core machine at a load of over 100.

| | freed |
|---|--:|
| steering alone | 1 of 8 |
| The relay sent the reader back to the frozen owner, half a second on. Now it leaves the partition out of its replies, for up to 2.5 s. | 5 of 10 |
| A new node nudges for nodes that died before it came, which ended the lifeline. And the second partition was steered before the client had taken in its Metadata. | 10 of 12 |
| With a hint, the client moved one partition and never asked for Metadata. Now it gets none. | 19 of 20 |
| **on quiet machines: before** | **0 of 20** |
| the fourth row | 35 of 40 |
| **no refusal and no hint while the relay reads that partition from the store, either** | **38 of 40**, in 1.2 to 1.6 s. The two froze at 0 and 50 ms. |

`TestLibrdkafkaOutlivesTheOnlyOwnerFreezingWithoutARebalance` has the cluster that stays on one lane.

With the fourth row's build, the fault run of [seed 3](failing-by-chance.md#librdkafka-and-a-frozen-coordinator) still failed. The consumer outlived six such freezes,
and the seventh came 50 ms after the new nodes began to serve.

## Refused heartbeats

librdkafka does not repeat a refused heartbeat, so in seed 1008 it may have found a coordinator twice and sent it none. It now gets the code that
[makes it repeat OffsetFetch](sessions.md#librdkafka-asks-for-its-commits-once). With the coordinator killed and restarted every few seconds, for 70 s a run:

| gaps between accepted heartbeats | runs | all | over 5 s | longest |
|---|--:|--:|--:|--:|
| before | 8 | 129 | 29 | 15.1 s |
| after | 7 | 152 | 11 | 9.1 s |

Two runs each on the loaded machine showed no difference (7 of 36, and 8 of 37). We do not know that it would have saved seed 1008.

## What is left

- A freeze within about a tenth of a second of the second node's coming, or with no second node.
- A consumer of one or two partitions. One whose partitions are all on its coordinator, while other nodes own others. One whose zone has no second node.
- Seed 1008. librdkafka gives its session up after 45 s without a coordinator, whatever kept it from one.
