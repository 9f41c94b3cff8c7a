# One rule for a cluster of any size

## The problem

The most lanes that a cluster opened went by its nodes alone: one each up to 12, four at 20, and then one for six. On top of that, clusters of under 20 halved their lanes.
So adding a node could lower the ceiling or raise the bill. And Kestrel on 48 nodes would have had eight lanes of 75,000 batches a second, on owners that are full at 55,000.

## The first rule

[The second](#the-second-rule) is in `internal/cluster/placement/sizing.go`. The old ceiling did two jobs, which are now apart.

**What a cluster pays for speed** is a share for each 10 MiB/s, up to eight. **What it needs** is a lane for each 22 MiB/s of an owner's core. It gets the greater, and one a node at most.

- *Why eight.* A rule that never falls must give 24 nodes what it gives twelve. Eight is the largest cluster on which we have measured a gain from a share a node. It doubles the bill of a quarter of Kestrel on 24 nodes, which now gets copies on its four lanes. Twelve would have tripled it.
- *Why 22.* An owner of four cores was full at 55,000 batches a second, which counts as 28 MiB/s a core. The rating must be lower, or an overrun owner would not show that lanes are short. At 20 Kestrel gets 16 lanes and $9,700, with nothing left of $10,000 for failures. At 22 it gets 14.
- *Why the median* of the nodes' cores. With the least, one small node would quadruple the bill.
- *Strain* may open lanes up to eight, or one for six nodes, which is the old ceiling. So on owners that are weaker than their rating, adding nodes is still a remedy. Without that bound, one busy heir in a failing cluster would double the bill for an hour.
- *A shortage of under a quarter* must last 15 s once there are eight lanes. The ceiling used to keep a failure's backlog from opening lanes, and nothing else would now.

| option | |
|---|---|
| Begin at 50 MiB/s a core and learn from strain, as small clusters did. | Not built. Kestrel would merge to seven lanes, be overrun, and split to 22, again every few hours. |
| Shares as the square root of the load. | Not built. It has no knee, but takes shares from the small clusters whose figures we know. |
| A new cluster begins with a lane a share, and merges after 20 s. | Not built. It spares heavy loads their first split, and gives light ones a merge just as they begin. |

Beside a node of an earlier release, which states no cores, no lane is merged that it would open again.

## What it costs

An owner of two cores now splits at 44 MiB/s where it did at 100. A quarter of `fan-out` did 10% less with a core on halved lanes, so that is a gain once it has split. But a new cluster begins with half, and a split stalls its partitions for about 0.9 s.

Holding appends back now counts as strain after 1.6 s wherever they fall. It had to fill 80% of a fixed span, which took up to 3.6 s.

## Not measured

All of this is arithmetic on earlier runs, and a model. There, 20 nodes whose owners are full at 57,000 batches a second went from one lane to 13 in the first minute of Kestrel's load, and to 14 in the second, by 21 releases.
No real cluster of over eight nodes has run under a load that needs more lanes. On 48 nodes, 14 lanes leave 2.4 members each, so many owners serve clients too, and there is no reserve.

## The second rule

The first was worse than 7108f58 in three ways, and the lane target of `test/scale/kestrel.go` had been loosened to match. That file has its old workload and target again.

**The bill of 24 nodes had doubled.** A cluster now pays four shares for speed, which is the least that 7108f58 allowed from four nodes up. It keeps a lane for every two worths, up to four lanes, so those carry no more than before.

| option | |
|---|---|
| **Four shares, on up to four lanes.** | Kept. From 60 MiB/s up, seven nodes or more send no copies on a uniform store, so their median ack should be 7108f58's again, at as little as a third of its bill. |
| Four shares, on two lanes. | Not built. It keeps the copies, but owners of two cores would be at 90% of their rating with 80 MiB/s in the cluster. |
| Eight shares, falling to four between 16 and 20 nodes. | Not built. Adding a node would slow acks. |

A spare node still never raises the bill. But that it changes no lanes now holds only from eight nodes up: below that, a cluster with more nodes than shares may spread them over another lane. `sizing_test.go` waives its check there.

**Strain, or one node of 7108f58, opened eight lanes on 24 nodes,** so a rolling upgrade would have. A quarter of Kestrel had [done far worse](lanes-by-load.md) with lanes free to split.
We wanted a bound that never falls as nodes are added, and there is none: eight nodes need eight lanes when their links are narrow, and 24 must stay at four. So the old ceiling is back, but only for lanes that the cores' rating does not call for.
Nodes that state no load now plan just as 7108f58 does, up to their rating, and the special case for a mixed cluster is gone. The price is that for them, and for strained ones, more than twelve nodes may again open fewer lanes than twelve.

**A new cluster split in its first seconds.** This is a quarter of `fan-out`, on two nodes of two cores, timed from its ninth second. Each is one run, beside other work.

| begins with | ack p99 at the start, ms | later |
|---|--:|--:|
| one lane | 598 | 260 |
| two lanes | 245 | 226 |
| two, at 7108f58 | 279 | 205 |

The split came in the third second. The ninth and tenth had a p99 of 360 ms, and the next two 210. We take that for the clients' being sent to the new owner.
But `checkout`, on four nodes, has its median of 95 ms only on two lanes, and 130 on four, and would pay the same pause for a merge two minutes later. No first guess suits both, and the size of the cluster is all that there is to go by.
So up to four nodes still begin with half, **and the first row above still holds for them.** More begin at the ceiling, as in 7108f58, or with a lane for four nodes if that is more.
On [narrow links](throttle-by-backlog.md#narrow-links) the worst 5 s of a flood then kept 79 and 77%, where it was 45. One run of 7108f58 kept 86. The rest of that gap is not explained: both had five lanes, but producers now met 95 and 120 broken connections, against 30.
Beginning so helps only for two minutes. A flood that comes after lanes have merged must still wait for a split.

At full size, on a separate 32-core machine, these are ack p50 / p99 in ms. They are from the one round of three in which the host was quiet. In the other two the generator ran late, and this build's `kestrel-rate` failed appends, where 7108f58's did not.

| | 7108f58 | the second rule |
|---|---|---|
| `fan-out` | 173 / 223 | 171 / 239 |
| `kestrel-rate` | 182 / 253 | 180 / 258 |
| `swarm` | 134 / 178 | 116 / **230** |

**So `swarm`'s p99 is still worse.** Our guess, which is not tested, is an early split: its load needs three lanes.

### Kestrel's bill on 48 nodes

This is arithmetic. Fourteen lanes of 47 puts a second are $8,500 a month. Copies add nothing, since each lane has one share and they are paid from it. Failures add [about $1,400](lookouts.md#the-bill-under-constant-failure), which leaves 1% of $10,000.
At 22 MiB/s a core the load was 13.8 lanes, and a lane merges only with 2.5% to spare, so a fifteenth that a backlog had opened would have stayed for good. At 22.5 it is 13.5.
We tried 23: the model's overrun owners then stopped at 13 lanes.

The model also showed that opening two lanes beside twelve left several owners as they were, at 50,000 batches a second where 55,000 fill one. They were only 17% above the mean, which counted as even.
An owner that has been over its rating and 10% above the mean for 15 s now sheds, if the mean is within the rating. The busiest then had 46,000, 70 s after the load had risen.
