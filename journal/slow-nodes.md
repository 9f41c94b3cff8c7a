# Slow nodes, and deserted ones under crews

[fitness.md](fitness.md) has since replaced much of this.

## The problem

At full size, one node's link was cut to 60 Mbit/s. It lost its lane, had a full share again in 20 s, kept it, and took the cluster's ack p99 to 24 s.
[health.md](health.md) only knew nodes that do nothing: a slot undecided for 3 s, or no clients. And an idle node looks well, whatever its link.

Crews also broke the second of those tests, which assumed that clients come to a lane's owner.

## Who is late

Each second a node measures five delays, and its pings carry them. It is late if one is twice its neighbours', and a margin more.

| delay | shows | compared with |
|---|---|---|
| time for which its ticks were overdue | too little CPU | all neighbours |
| mean round trip to its *best* peer | a full link, or a long run queue. A slow peer spoils only one of its links. | all neighbours |
| median put of a segment | a far store, or a narrow path to it | other owners, and members that it asks for a trial of that size. With few appends it makes trials too. |
| median append, at a member | whatever its clients meet | its own crew, which has the same owner; not while that owner is behind |
| time for which its copy was stale | a feed that does not get through | the other members |

A late second counts four and any other takes one away; at sixteen the node gives up. So a pause is forgotten, and a node that keeps losing its work by other means is not.

Left out: how long replies take to leave. One reader that is slow, or far behind, would make its node look so. The age of the oldest slot is left to `stuck`:
with forty puts in flight it follows the store's worst tail, which a neighbour's one trial a second never meets.

## Coming back

A slow node has nothing, then a seat, then may have a lane. Each step needs a wait that doubles with each relapse, and a proof:
a small put in the neighbours' time, a second's worth of a neighbour's traffic to the store and back in about half of that, and before the first step 0.3 s of computing.
The neighbours do not make the same proof for comparison, since 32 MB would hold up their own clients. The transfers are let off after ten minutes, because a
sound node near its limit cannot pass them either. A node that is late only to the store keeps its seat.

## Overload

An overloaded owner is late too, beside members that are not. Three things keep that from spreading. A lane that carries 10% more than any has carried on time
gets 30 s, in which lanes open, and so does a node that is getting a third of its CPU: without that, members dropped out in the overload scenario. Nothing moves if over a quarter of the others are behind. And at most a quarter are slow, and under half on probation.
When each owner in turn is made late for ten minutes, and passes every proof, eight nodes hand the lane on about 20 times, and never have more than three out.

## Measured

`make scale SCENARIO="slow-link slow-cpu slow-store"`: five nodes and 10,000 events/s, one slow for 60 s. All of a node's bytes pass one proxy. One run each, on a machine
that other work kept at a load of 50 to 200 on 32 cores. The figure is the last second, of the first 15, whose ack p99 was over 1.5 times the quiet one.

| the slow node | a tenth of the link | a tenth of the CPU | 1 s more to the store |
|---|--:|--:|--:|
| owns the one lane | 12 s | 8 s | 2 s |
| is a member | 8 s | 5 s | 2 s |
| owns one lane of five | 8 s | 5 s | 9 s |

Three earlier runs of the narrow link also had later seconds over the bound, up to 2.2 times quiet. The slow node was out during those, and in the one that we looked at the sound nodes' own ticks were late.

What went wrong on the way:

- **The node gave up after 4 s, and its heir heard of it 10 s later.** Pings kept arriving, each later than the last, so the link counted as alive, and the news was at the end of
  the queue. A link whose echo is 1.5 s old is now dialled anew, and the node resets its clients' connections. That took recovery from 21 s to 11.
- **The least delay of each second,** as CoDel takes it, was our first measure, since no straggler can move it. On a link that shares fairly and is only just too narrow, it
  rose from 35 to 70 ms while p99 went from 200 to 1,000, and the node gave up after 12 s. The median did little better. Now a link 10 ms over twice the usual counts if puts or appends are also 40 ms late.
- **An owner with an append every few seconds** was forgiven between them. The simulator found that.

## Deserted

An owner with three members has no clients, and a new member has none until maps are refreshed, which can take five minutes. An old owner goes on forwarding,
so not even a lane's clients follow it. Having been given work is therefore no longer a reason to expect clients. Being *named* is: a neighbour's pings say
to which nodes it has sent clients that are at work, and which groups were looked for.

A wrong guess used to move a lane that nobody was using. Now the lane's other clients would feel it, so the first step only takes the node out of the maps. It keeps its
lane and serves whoever comes. The lane goes if it has no members, if a group's members fell silent without leaving, as soon as a group is looked for, or after 8 s if it has shards. The rules for telling a job's end from a cut are unchanged: a lane with no members still needs them.

A fault run then had a node keep its lane for 14 s of a cut. The proxy lets about one request in 200 through as it resets connections, and with fifty probes a second
that is enough to look like a steady client. While its own calls fail, a node now counts only clients that stay connected.

Still unnoticed: a cut that begins while a node that has had clients has none, if its own calls get through and no group needs it. And a store that is far from a member,
until that member is handed a lane.
