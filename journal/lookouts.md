# What a failure costs a large cluster

## The problem

An outside rig killed one zone of 48 nodes while the store allowed 275 gets a second. Lanes had no owner for 25 s. The nodes sent 3,900 gets a second, and a store at its limit refuses whatever comes next.
A count by key in virtual time showed 6,100 in the first second for heartbeats: each of 32 nodes read those of all 16 dead, five times a second, and repeated each refusal at once.

## What was decided

**A lost node has three lookouts** (`presence/alert.go`), picked among its former neighbours. Only they, and whoever watches its lanes, go on alert. That is enough for a node that is cut off alone, which yields on any one heartbeat.
If they find it at work and in company, one of them states that the cluster is split, and all go on alert as they used to. Owners pulse exactly when they did, so when a lane may be taken has not changed. Clusters of up to twelve are as before. Beside an earlier release, which drops that statement's field, every node is a lookout, so during an upgrade any crash alerts them all.

**Requests have a rank** (`store/rank.go`), which counts only after a 503. A takeover's leave again with two twins, polls and a standby's reads wait for up to a second, and other reads give way if several fail together.
That also mends a regression: since [requests gave way to a node's own slots](throttling-store.md), a takeover's looks had done so too.

**A standby is in another zone,** if a reserve or a member is. A lane that loses both takes hundreds of gets, where a standby needs five to thirty.

| option | |
|---|---|
| Tell of a split by a knock. | Not built. It needs no new field, but takes a second longer. |
| A pace for gets that all nodes agree on. | Not built. They cannot talk just then, and shares of attempts do the same. |
| Lookouts give up after 2 s, and not 5. | Not built. It saves $150 a month under constant failure, and misses a node that is slow to notice. |

## Figures

The rig, with 48 real nodes on five cores, and one run of each:

| | longest ack | longest read | gets sent a second, at first |
|---|--:|--:|--:|
| before, zone killed | 25.6 s | 26.5 s | 3,900 |
| after, killed, twice | 2.2 and 1.8 s | 7.0 and 4.7 s | 660 and 590 |
| after, frozen | 2.7 s | 5.0 s | 600 |
| **with [the review's fixes](#what-a-review-found),** killed, twice | **4.2 and 2.8 s** | 7.7 and 5.9 s | 1,550 and 900 |

In virtual time, lanes lacked an owner for over 12 s. With lookouts, zones, and ranks for takeovers and polls, that was 1.7 to 6.2 s in seven runs: replicas' looks and new standbys' reads then filled the store.
Once those gave way it was 0.9 to 1.8 s in eight. With no `--zone`, four runs took 0.9, 1.5, 1.5 and 5.4 s.
The last code, on twelve lanes where those eight runs had eight, took 1.7, 1.7, 1.9, 2.1, 2.2, 2.8, **4.3 and 5.0 s**. So the target of 3 s is missed in about one run of four, and we have not traced why.
The review's fix has heartbeats asked for more often. And with twelve lanes there is no reserve, so a crew may lie all in one zone.
With half of all requests refused at random, a killed owner's lane had the next after 0.7 to 3.8 s, median 1.2, and now after 0.4 to 0.8, median 0.5, in twelve runs each.

The simulator counts requests for heartbeats, knocks and the catalog, for each node lost. *Before* is this code with every node a lookout.

| puts and lists / gets | 24 nodes | 96 | 300 |
|---|---|---|---|
| a killed owner, before | 484 / 523 | 1,996 / 2,179 | |
| after | 64 / 59 | 64 / 57 | 63 / lost in the noise |
| a zone, before | 35 / 346 | 39 / 1,463 | |
| after | 34 / 69 | 33 / 67 | 29 / 66 |

The real old code spared clusters of over 32 the first row's cost, if the owner was lost alone.

**Traffic between nodes still grows with the cluster,** since every node hears of every failure. For one node it levels off: a lost owner causes about 80 statements, and a node sent 300 copies among 24, 600 among 48 and 850 among 300.
Every owner also raises its leader epochs, and idle lanes pulse when two neighbours are lost. A takeover asked every node how far it had seen the lane, and now asks 64.

## The bill under constant failure

Forty-eight whole nodes ran in virtual time, and each was killed, stopped, frozen or cut off once in three minutes. We first saw races of the store cost $4,000 a month. That was the rig: its store answers a held put at once, so nodes took it for a quick one and raced six more rounds.
With that mended, failures added $1,650 a month before these changes, of which $780 were races and $630 heartbeats. They now add $990.
Both are net of flushes that the one producer missed, and without that they are $1,830 and $1,400. Each is one run, and the first also counted the requests of nodes that were cut off, so the gain is smaller still.
With fourteen lanes, Kestrel would come to about $9,900. Heartbeats still add 39 puts a second, where lookouts explain about 25.

At first all nodes went on alert when one came back from a cut. By reading, we found two causes and mended both: its lookouts counted the time since it was lost as time at work, and it stated a split itself, having seen all the others alive. We have not shown that there is no third.

A race's pass now lasts by the node's age, so an old node does not begin again at 15 s with each new neighbour.

## Starting together

Seventy-five real nodes on five cores took 19.3 s and 90 core-seconds to settle. Among 48, nearly half of that went on encoding and decoding statements. These went in together, and made that 9.6 s and 45, under a profiler:

- A statement is decoded and encoded once, and not for each link.
- It is not sent to peers that have sent it, and only a node's newest is passed on.
- A new link waits up to half a second to be stated with others. A lost one does not.
- A node does not choose its links again while others are still arriving.

Forty-eight went from 7.6 s and 32 core-seconds to 3.7 s and 12. Of many strangers a node now reads those that it would link to, where all read the same first 64. With that it was 3.1 and 3.5 s. **Three hundred real nodes have not been run again.** Links that were not needed are dropped ten seconds later, in a second, smaller flood.

**An idle node uses 4 to 5% of a core here, and the target was 1%.** A quarter of that is Go's monitor thread napping after each wake-up, and most of the rest is waking and system calls: a node has some 130 messages and 200 timers a second.
Plans, which grow with the cluster, are now made once a second by a node that has no part in a lane. Slower pings between such nodes would do the rest. We did not build that: a dead owner stays in reach for as long as a dead neighbour of its does, so a silent zone would take a second longer.

## Joining while the store throttles

`join-while-throttled` stays open. In virtual time, at 50 requests a second, a fifth node took 49 s or more in six runs. Letting a race of two nodes go on while the store takes any put gained nothing by itself.
With shorter waits in a node's first race too it took 13 to over 60 s, but that race then starved itself on a quiet store, and three tests failed.
Sending the two puts' headers apart would pass the bug's own test, and do nothing on a store that refuses after the body, as the local one does.

## What a review found

An independent review saw two ways in which giving way hurt. A standby's step went on at its low rank after its owner had died, so it is now ended. No test covers that.
And one heartbeat that was refused three times held up its round until every node beyond reach seemed dead. On alert such a get is now given up at its first 503, since the next round is 200 ms away.
