# Lanes follow the load

## The problem

In release 0.1 each node had a lane, and a busy lane makes 44 puts a second whatever it carries. Eight nodes with 3,000 events/s made 350 puts a second, and
Kestrel on 56 nodes cost $32,000 a month. Crews let a node be of use without a lane, so the number of lanes can follow the load.

The first design opened a lane as late as it could: at 80 MiB/s, or when an owner said that it was strained. An independent review showed what that costs. With 200,000 events/s at once, a new
cluster had four times 0.1's p99. An overrun owner committed too little to show its load, and two late owners each took the other for a slow store, which vetoed the split. In a large cluster
a failure's backlog opened lanes, each of which took a member from the crews. And eight lanes took 20 s to open, one release after another.

## What was decided

The code is in `internal/cluster/placement`. What this page calls a lane's worth is now a share of the bill, and [a lane may have two](copies-of-puts.md). The ceiling has since [given way to one rule](one-sizing-rule.md).

**A lane is worth 10 MiB/s**, counted as bytes plus 1 KiB a batch. An owner of two cores that is overrun still commits 60 to 140 MB/s, so the meter alone tells that lanes are short, and lateness is no input.
8 MiB would be too little: 3,000 events/s of 1 KB count for 6.4 MB/s, and lanes merge only if a quarter of one is left spare. Idle partitions count for nothing here, and no partition for more than a lane.

**The ceiling goes by the nodes alone.** Up to 12 may each have a lane, and a large cluster has one for six nodes.

- *Why six.* A quarter of Kestrel, on 24 nodes with its faults, acknowledged 95% within 1 s with its four lanes fixed, and 76% with lanes free to split. Kestrel's 96 nodes get 16, which is $9,700 a month.
  The quotient is rounded, so that a node or two more during a replacement open no 17th.
- *Why 12.* This is arithmetic, and not measured. A producer has a connection for each lane, so P producers, L lanes and N nodes make P × L / N connections a node. With a lane a node that is P, however many nodes there are.
  Kestrel has 417 producers a node, and its crews have 8,000 connections a member, which we know to work. A lane a node reaches that at 19 nodes, and at 12 it is 5,000, which leaves room for the clients of nodes that fail.
- *Between them,* each node more turns one owner into a member, until 20 nodes have four lanes. So the ceiling falls there. It limits only opening, and adding a node forces no merge.
  A cluster takes the lower of the ceilings for the nodes that are alive and for all that it remembers, or 24 nodes that had lost half would pass for a small cluster.

**A new cluster begins at the ceiling.** Placing a topic costs no move, and two minutes of lanes that were not needed cost three cents each. After a restart of all nodes the lanes are in the store, and no node has seen two quiet minutes yet.

**A split is one release.** The record names a lane for each partition, each of those adopts its part, and the source finishes once all have. So there is one freeze, one round of packs and one commit, however many lanes open.
[The model](../spec/move.pml) has such a release, and fails if the finish waits for only one destination. Partitions are dealt hottest first to the lightest part: a hot one ends up with few others, and the cool ones, with their producers, are shared equally.
A lane that has retired keeps its owner, which costs one get in 10 s, so as a rule nothing has to be opened first.

**Up in a second, down in minutes.** Meters are read four times a second and remember about five seconds, but a reading of four times the load replaces it. A shortage must last half a second. A lane retires only if the
highest total of the last two minutes would have fitted in the rest, with a quarter of a lane to spare, or 2.5% in a large cluster. Going by the peak keeps a brief dip from emptying many lanes at once.
A retiring lane is poured into several others, since merging two at 90% would make one of 180%.

**A cargo for one lane is packed before it is frozen**, at most twice, and what is left goes in packs of 4 MiB, side by side. A release carries 130,000 producers' entries at most: with four times as many, a split under `swarm` kept acks waiting for up to 2.6 s.

**The first node back from a restart takes every lane that is still free after about 3 s,** since it cannot know that others will come. It used to hand them on one at a time, each after a standby had caught up.
Now it works out where all of its surplus should go, and hands it over at once: in the unit tests' model, five lanes in 0.1 s and not 0.7. With six real nodes that started 2 s apart, even before that change,
none ever had more than three of the six lanes. Holding lanes back for nodes that might come would leave partitions without an owner, for longer than spreading them takes.

## Why the ceiling still falls

Twenty nodes open fewer lanes than twelve, which looks wrong. But a ceiling that never falls is no higher at 12 nodes than at 24, and a quarter of Kestrel, on 24 nodes, wants four to six. So:

| a ceiling that never falls | what it costs |
|---|---|
| one a node up to 6, and then one for six nodes | Clusters of 7 to 17 lose up to half of their owners, and writes would not grow from 6 nodes to 38. On eight nodes `fan-out` only matched 0.1's p99 once it had eight lanes. |
| the same, up to 8 or 12 | 24 nodes have two members or one for each lane. With lanes free to split, a quarter of Kestrel acknowledged 76% within 1 s, and not 95%. |

Neither was run. Both give up a case that is measured to work, for a curve that looks better. What really limits lanes is connections, which are producers times lanes, and the number of nodes only stands for the producers.
A ceiling that counted connections would not fall for a few large producers. But connections vanish in just those failures in which no lane should open, so it would need a memory of its own, and we added no mechanism for it.

## Wrong guesses

- *Packing ahead always helps.* An owner that is overrun fills as fast as it packs. A quiet cluster that got 200,000 events/s then took over 4 s to split, and an ack 8.8 s. A split in three or more now freezes at once.
- *One reading is enough.* The first is of only part of an interval. In the unit tests' model it opened two lanes where ten were needed, and the second of those was overrun.
- *A new lane can be measured from its first moment.* What comes first is the backlog of its pause, so the first second is left out.
- *The lightest lane is the one to retire.* It may have one partition that fits nowhere else, and then none retired.
- *Shards can travel with partitions.* A failed release of shards costs the lane its epoch. The simulator found a lane that changed hands every 3 s for ever, since each
  new owner tried the same split. Shards now go last and alone.

## Figures

On an idle machine of 32 cores, in turn with release 0.1, with no ramp and the first second counted. They are from before the changes to admission, fitness and replicas.
Each pair is 0.1's figure and then ours.

| | ack p99, ms | CPU for an event |
|---|---|---|
| `sudden`, for a minute | 240, 215 | |
| `sudden-restart`, for a minute | 7,614, 4,727 | |
| `swarm`, for 25 s, twice | 178, 179; and on a busy host 183, **207** | 9% and **16%** more |
| `fan-out` | 265, 260; and on a busy host 662, 429 | **12%** more, twice |
| `heavy-tail` | 257, 244; 268, 235 | **16% and 28%** more |
| 5,120 partitions, 30,000 events/s, three nodes of one core | 219, 225; 233, 232 | **12% and 16%** more |

Requests were within 1% of 0.1's. The target for CPU is 10% more, and is missed. The lanes are as many as 0.1's, and one profile showed no single cause.

`sudden-quiet`, with its wait cut to 150 s, kept up after 2 s, and its longest ack took 2.7 s. With lanes that merged after 3 s, four more runs gave 1.9, 1.9, 2.0 and **3.4 s**. The last was the first run on a machine that had just started, where
the owner committed little more than half as much. Partitions were frozen for 0.9 s in those four. `quiet-bill` made 46 puts and lists a second.

## What is left

- A cluster of 13 to 50 nodes opens fewer lanes than one of 12. That suits many small producers, and not a few that send gigabytes a second: they need `--lane-load 0`. See above for why it stays.
- Lanes are not weighed by their nodes' cores.
- The backlog of an outage counts as load, and may keep more lanes busy for two minutes.
- A node that is added to a quiet cluster gets no empty lane ahead of time. The first split onto it waits for one to be opened.
- Two lanes that split at the same moment can pick the same empty one. The next plan mends that.
