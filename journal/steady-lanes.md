# A steady load moves nothing

## The problem

[At full size](where-the-time-goes.md#why-the-last-were-last) moves cost more than any failure, and none was needed. That run had 112 releases:

| releases | when | cause |
|--:|---|---|
| 8 | while the load was at 20 to 45% | Hot partitions left their first lanes. These were cheap, and are wanted. |
| 59 | two minutes after the topic was made | The new cluster had 22 lanes and needed 14. A surplus of over a quarter merged at once, whatever the lanes carried. |
| 6 | the 17 s after that | For 30 s after any move, a mild imbalance counted as severe. |
| 39 | after three owners had failed in 2 s | Three lanes split, and the others then evened their loads out. |

## Why lanes split

We had suspected the heirs, or a rating that strain had lowered. **It was neither.** The three owners that split had held their lanes for 50 s or more, used under a third of their cores, and held no append back.
Their lanes had committed less for a few seconds: one fell from 52 MB/s to 21, as a mean over 5 s. Doors gave four lanes one connection, so the clients of a failed lane sent nothing to three others.

A meter kept a debt only while its owner was late or full, and these were neither. It also drops its past at a reading of four times the load, to follow a sale quickly.
A backlog of one second that arrives within one reading of 250 ms is such a reading. No log has the stated loads, so we infer that step. But two lanes split in three, onto the last four of eight empty lanes, so at least eight lanes seemed to be lacking.
In the unit tests' model, three lanes of five that stall for a few seconds with owners that are well made 17 releases.

The end of a slow store is the same fault. Appends that were under way are committed together, and nobody was behind. With 900 ms more for each request, two seeds of two split their lane in virtual time.

## What changed

**A meter keeps a debt whatever its cause.** While the owner is well a small lane's load is allowed to fall, since its clients may have gone for good, and such a debt is 7.5 s at most. A backlog may then raise the load to what it was, and no further.
A second's worth is never written off, which covers the slow store. An heir is owed the time that the lane had no owner, where it was owed 3 s for an outage of 6.

| not built | |
|---|---|
| Keep any load up through any shortfall. | A load that has really gone would show 15 s late. |
| A debt that never expires. | Noise fills it, and it would then hide an owner that is overrun by a third for 20 s. |
| Drop the past only at the second high reading. | It delays every real split by 250 ms, and a backlog can last for two readings. |

**Haste needs harm.** A cluster with eight lanes, or its ceiling, waits 15 s before it splits, unless demand has outgrown some owner. An owner must have lacked spare processor for as long.
An heir counts the load that it inherits as carried, so its strain lowers the cluster's rating only after a minute.

**An owner that is at ease sheds only while the load rises.** With eight lanes or more, a mild imbalance then counts too. Without that, the hot lane of 32 large nodes reached 146% of the mean, and caused nine releases after the ramp.

**Lanes that carry over two worths each merge one at a time,** with 30 s between moves. If under half are spare, they wait until no owner has failed for 20 minutes, which at Kestrel is never.
If half are spare they wait four minutes, or a sale's bill would never end. Such a merge stops when under half are spare and an owner fails, so **under constant failure a cluster may keep up to twice the lanes that it needs.**

### One seed was not enough

The model's run passed with its first seed, and a second reader found that others moved partitions: four of twelve, when we tried. A stalled lane stated its dip, and its heir inherited that, so the backlog passed for a rise after all.
And a node that had just started took its learning of the lanes, or the end of a dip, for a rising load.

- A lane of 10 MiB/s or more now states no dip while its debt lasts. So a load that has really gone does show 7.5 s late. Our first version held a burst's load up in the same way, so what is held is a mean over 15 s.
- The load is rising only if the median lane's is, and a node judges that only after 4 s. An owner must have been ill at ease for 15 s to shed at other times.

Of 24 seeds, each with four minutes of failures, 23 now move no partition. In 22 no lane ever stated over 103% of its load. In two a lane stated 12 and 14 times its load for a moment, we suppose after stalls that outlasted its debt.
**One of those made three releases,** 90 s after the ramp, and opened no lane. A version that passed all 24 took a merge for a rising load, and was worse for that.

### A late owner's debt

A later run, of a quarter on 16 nodes, had all of the above and still went from four lanes to eight. An owner behind a policer had committed a fifth of its load for 12 s before it gave up, and its debt ended with it.
The heir then caught up at 160% of the load while it held appends back, which passed for being outgrown. The model repeats it, with nine lanes.

An heir is now owed all the time since it last saw the lane's owner unstrained, up to 30 s, and is never outgrown in its first 15 s. That errs towards a late split, if the owner was really overrun. To state the debt in the claim would be exact, but every change of a claim is sent to every node.

## How many lanes

From the run's own counters, in dollars a month:

| | lanes | flushes | all else | in all |
|---|--:|--:|--:|--:|
| quiet | 22 | 12,390 | 1,620 | 14,010 |
| quiet | 14 | 8,480 | 1,500 | 9,980 |
| 96 nodes failing, before the split | 14 | 8,020 | 4,620 | 12,640 |

So a lane costs about $600, and 96 failing nodes $2,700. If that goes by the nodes, 64 cost $1,800. Fourteen lanes leave no margin under $10,000 and $12,000. Thirteen should cost $9,300 and $11,100, which is arithmetic.

A core is now rated for 2.4 worths and not 2.25. Owners used 28% of their cores at 2.2. A new cluster begins with owners on a fifth of its cores, counting six a node at most, where it went by nodes alone.

| nodes | began with | Kestrel needed | begins with | needs |
|---|--:|--:|--:|--:|
| 64 of four cores | 15 | 14 | 13 | 13 |
| 16 of four, under a quarter of the load | 8 | 4 | 4 | 4 |
| 32 of eight | 7 | 9 | 9 | 9 |
| 96 of four | 22 | 14 | 19 | 13 |

No first guess can know the load. Ninety-six nodes pay for 19 lanes until they have been calm for 20 minutes.
An owner with processor to spare may now carry one and a half times the rating of six cores. That bound was for its link, which lent bodies have relieved, and nine lanes would have been at 92% of it.

In the model, both shapes make all their releases, three and six, during a ramp of 60 s. They make none in three minutes in which as many nodes fail as there are, with outages of 1 to 6 s that each stall three other lanes.

## A load that arrives at once

An overrun owner commits little more than its rating, so each round of splits added only a fifth. The higher rating made that worse. Now, once an owner has been outgrown, each lane that is well over its rating counts for two, up to half as many lanes again.

| Kestrel's load on one lane, in the model | the last lane opens after | lanes | releases |
|---|--:|--:|--:|
| before | 114 s | 14 | 28 |
| with only the changes above | 134 s | 13 | 22 |
| **now** | 26 s | 15 | 21 |

The price is two lanes too many, until the next calm.

## The slow member

The node with 60 Mbit/s kept its clients for 10 s, though [a rule](demand-alone.md#a-member-behind-a-link-that-drops-packets) had been made for just that. **The merge had left it an empty lane,** so it was judged as an owner, by its puts and by probes.
A node with a seat is now judged as a member. If it cannot pass appends on either, one late second is enough and not two. That node was stranded after 1.5 s, so it should now give up after about 2 s.

We then policed real processes: five nodes in network namespaces, one lane, 20 MB/s in events of 20 KB, and two groups. An nftables rule dropped what one node sent or got beyond a rate. Each figure is one run.
**An owner was not covered at all.** It had to show its lateness in its own ticks or round trips, and a policer queues nothing.

| the policer leaves | before | now |
|---|--:|--:|
| a member 2.5 MB/s of about 25: it gives up after | 2.5 s, with the rule above | |
| a member 8 MB/s | 6.1 s | 3.4, 3.1 s |
| an owner 12 MB/s of about 60: its lane is taken after | 14.5, 9.5 s | 3.1, 2.9, 3.8 s |
| an owner 25 MB/s | | 9.9, 9.3 s |

- The member's gets filled its link, so it never moved half as much. Now its bytes with clients and peers must halve, and all its bytes must not have risen.
- An owner whose median put is late now gives way if its load and its bytes have both fallen by a quarter. A full owner moves as much as ever. If both have halved it does not wait for a hand-over, which took 2 s on such a link.
- With 25 MB/s the owner still commits about three quarters, by putting its packs off, so it is found late. **That is a miss.**

Our first guess was that such an owner's members would be unfed. They never were. And a run of late seconds broke at each lump of puts, so any strain now keeps it going.
The rule waits while the store throttles, is silent, or is slow for the neighbours. With 6 s each of 1 s and 2.5 s more latency, an outage, and 40% of requests spoilt, no lane changed hands.

In a run with three zones a member took 17 s to give up. It was in another zone than its owner, and so was fed only headers, which got through. A fed member now counts as choked if its gets of new events hang while the store serves others.
On our five nodes in three zones, such a member with 4 MB/s gave up after 8.8 and 12.5 s before, and after 2.2 and 2.4 s now.

In the next run on separate machines a policed owner still took 7.6 s. Its appends hardly reached it, so for 3 s its puts were small and quick. Those seconds passed for sound, and lowered the rate that it was compared with.
Now four seconds at under half of its load leave that rate alone. They count as late if puts land while some other request hangs. Only unit tests have that shape: our rig has too few connections for it.

| an owner is left 6 to 16 MB/s; its lane is taken after, s | | with a store that gives every request 0.5 MB/s |
|---|---|---|
| before that | 3.6, 3.6, 3.7, 3.2, 9.9 | no takeover in one episode |
| any request that hangs counts | 2.6, 4.0, 3.1, 2.8, 2.8 | a needless one in two of two |
| **it counts only while slots are decided** | 3.9, 2.8, 3.9, **14.2** | a needless one in two of four |

The second is quicker. We kept the third, since the second would also take a lane from its owner whenever the store hangs on that lane's keys, and we had no time to see what follows from that.
**A store that is slow with every byte can so cost a busy lane one takeover,** unless its owner has other owners for neighbours and sees them strained too.

**Not found:** a member whose clients' port alone is policed. It stays fed, its appends are quick once they are read, and its clients' p99 passed 10 s in two runs of two.

**The probes of `slow` stay,** for the reasons in demand-alone.md: a node that has never been well has no past to be compared with.

## All links narrow

[The two needless takeovers](reviews/demand-alone.md) were no verdict of `slow`. We narrowed eight links in virtual time, one seed for each width.
At 2.4 and 1.9 times the load nothing changed hands. At 1.5 times, and in four seeds at the load itself, pings waited behind the appends for so long that the owner lost all its peers. It then *yielded*, as a node does that is cut off alone.
From inside, that is a cut, and we did not change it. Those runs also split the lane when the links came back, before heirs were [owed a late owner's debt](#a-late-owners-debt). They have not been repeated.

## Overload, which is not mended

- **A flood with a kill.** One smaller run, of three nodes with a fifth of a core, kept 48% in its worst 5 s. No window shrank, and the survivors' processors were full throughout, so the gate is not what holds them back.
  The kill takes a third of the processors, and in the two worst seconds clients made 4,300 new connections. The best seconds have the largest batches. So the ratio needs cheaper connections and one-event requests.
- **A zone's loss on a throttled store.** With 24 nodes and 140 gets a second allowed, nodes sent 300 to 445, and the median second's ack p99 was back at 166 ms after 5 s. But the same cluster made 151 gets a second before the loss.
  So that test allows less than a quiet cluster needs, and the excess is retries of requests that are alone at their nodes. Slowing those would delay heartbeats and the catalog, to spare requests that are refused anyway. We left it.
