# Where a warm takeover's time goes

## The problem

On one machine a frozen owner's lane is taken in 0.5 s. On separate machines it took 0.6 to 1.2 s, though the heir was warm. These are the steps of the `lane taken` lines, in ms, for a freeze or a cut.

| step | one machine | [full size](where-the-time-goes.md) | a quarter, later | why more |
|---|--:|--:|--:|---|
| suspect | 250 to 315 | 450 to 640, and 1,856 once | 350 to 530 | Nodes do stall, so they are given longer. The slowest of twelve neighbours decides. |
| seal | 70 to 125 | 110 to 310 | 60 to 100, or 215 to 235 | **An extra trip:** see below. |
| check | 60 to 130 | 140 to 210 | 110 to 160 | **The rig.** Its bucket is several stores, and a listing waits for the slowest. That is no property of a real one. |
| open | 35 to 90 | 40 to 135 | 40 to 110 | |

## The seal took two trips

After a kill it took one. In the later run it took two exactly when suspicion had taken over 0.4 s. By then the heir's own replica had turned to the store, and had seen the segments that the owner had in flight.
No slot that is known to be committed may be sealed, in case the store has lost it. So the heir first read 16 slots, with no twins, and waited for the slowest.

**A follower now reads those slots as soon as the owner's pings are 0.2 s apart** (`ReadInFlight`). That changes no rule, since anyone may read a slot at any time.
The read is dropped when the takeover begins, so it never delays one. If the replica has seen more all the same, only those slots are read, with twins.
It costs about 25 gets for each follower whenever an owner stalls.

The other way was to seal past the known slots while reading them. That would seal a lane of which the store has lost segments, where today it is refused untouched. A mutant that does so is caught by a story.
The model is unchanged, since it lets anyone read any slot and seal any empty one.

**A wrong guess:** that headers were over the 64 KiB that a first read asks for. They were 20 KB.
Another was that more than eight puts were in flight, so that the first round of seals found no empty slot. That is rare on this store, but would be usual on one with a p99 of 300 ms.
Each offer says how many were in flight, so **the first round now reaches two past the recent most,** up to 16.

## Suspicion

- **An owner with six or more neighbours is taken when all but one have lost it,** if it is overdue by the heir's own count and the heir is losing no other peer. The 1,856 ms were one of 48 freezes and cuts.
  A node that had just woken, and was stalled for most of each second, probably kept that owner in reach. An owner that one neighbour truly hears says so in a new statement, and keeps its lane.
- **Members dial the heir as soon as the owner is lost.** Its claim then reaches them in one hop. In a large cluster each hop of a flood waits up to 25 ms, and the handshakes had come with the backlog.
- **Direct producers leave a silent owner once its lanes are taken,** and not half a second after it was lost. Readers, and the clients of a member, wait as before.

**We did not shorten the wait itself.** At full size an owner's ticks were overdue by 176 ms in one window of a hundred, and by 394 ms in one of a thousand.
A limit of 0.4 s would then take about as many lanes for nothing as freezes do. Most of those stalls were on nodes that had both a lane and clients, or whose memory was growing.

| also not built | why |
|---|---|
| Copies of the backlog's first flushes. | The slowest of three puts would fall from 120 to 95 ms, and 30 MB more would take longer than that. |
| More twins for the three trips. | Each has two already: see [suspicion](suspicion.md#one-trip-for-each-step). |
| Send the backlog to the heir while it seals. | A trace on one machine had all of a small backlog put within 50 ms of the open record. On separate ones the heir is sent it faster than it can commit it: see below. |

## Measured

The read ahead, the last neighbour and the early dialling cannot show on one quiet machine, where a freeze is found in 0.26 s and every node is every other's neighbour. Tests count the trips and the ticks instead:
`TestAStandbyThatHasReadAheadLosesNoTripToItsReplica`, `TestOneStalledNeighbourOfManyDoesNotHoldUpATakeover` and `TestMembersDialTheHeirWhileItTakesTheLane`.

The next run on separate machines had three freezes and cuts of owners, whose seals took 92 to 120 ms. But their suspicion took under 0.4 s, so that run does not prove the read ahead.

An independent test's `checkout-churn`, with direct clients, ran three times each way with only these changes and [second heirs](second-heirs.md) between. The host took much of the first two pairs' time, and one pair is little evidence.
**The targets of 400 and 1,000 ms are missed.** Direct producers still wait for the takeover, for franz-go's 250 ms of back-off, and for a put. The longest acks are as [before](one-nudge.md#what-is-left).

| ack p99 / p99.9 / longest, ms | before | after |
|---|---|---|
| the host took 2,085 and 683 core-seconds | 11,551 / 15,974 / 26,901 | 681 / 1,526 / 20,829 |
| 355 and 490 | 617 / 1,526 / 20,866 | 701 / 1,464 / 10,783 |
| 2 and 1 | 530 / 1,403 / 20,793 | 499 / 1,254 / 21,039 |

It was not run through doors.

## What is left: the backlog

At a quarter of Kestrel, 78% of the acks over a second came from five frozen or cut owners, all with warm heirs. Their lanes were taken in 0.6 to 0.9 s, and their longest acks took 1.6 to 2.3.
So a new owner now logs when its first events were put and committed. In the next run:

| heir | events put in the first 0.1 s | the first were committed by, ms | its ticks were overdue by, in the next reading |
|---|--:|--:|--:|
| with 4,000 to 6,000 connections, after a kill and two cuts | 4,100 to 9,800 | 300 to 500 | 104 to 256 |
| with no clients, after a freeze | 5,500 | 200 | 36 |

The first events reach the heir at once. **A member that takes a lane is short of processor time,** and goes on sending 60 MB/s to its readers. The two cuts also fell while a zone was lost.
That cluster had too few nodes to keep a reserve for most of the time, so most heirs were members. These are the next things to try, in order:

1. Keep a reserve even when crews are then one member short.
2. Have a member that has just taken a lane serve its fetches after the backlog's puts.
3. A new owner's collector reads its inherited checkpoint whole, which was 42 to 50 MB within 10 s of each takeover. It need not do so that soon.
