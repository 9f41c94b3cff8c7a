# A takeover starts on suspicion

## The problem

A frozen owner's lane stood still for about 0.6 s before its standby sent a seal. The links took 0.4 s to give the owner up, and the standby then watched the chain stall.
A takeover is safe at any time, so that wait bought only fewer needless ones.

## The decision

**A peer is overdue after twice the longest gap that it has lately left** (`internal/cluster/links/overdue.go`). That is 0.25 s for a punctual one, and 0.65 s at most.
A node's own stalls count as every peer's gaps, and nobody is overdue unless some other peer has just been heard. A link ends when its peer is overdue, or after 0.4 s as before.

**A standby seals without a look at the chain** once every neighbour has lost the owner, and the owner is overdue by the standby's own count.
Segments that the owner offers count as signs of life. An owner that was behind, or was lost with other nodes, is watched as before.
So is one that the standby still hears: it may hear nobody itself, and the first version would have waited for its silence.

This replaces the standby's early looks at the chain of a "fading" owner. It needs no new message, so a neighbour of an earlier release only takes its 0.4 s.
Every node gains, and not only owners: doors and maps go by the same loss.

| option | why not |
|---|---|
| The standby alone decides, after 0.2 s, if it hears most other nodes. | That was the trial. A cut between just those two nodes moves the lane, and it made three needless takeovers in two runs. |
| Neighbours state whom they miss, and keep the link. | It needs a new field and two more floods for each hiccup, and helps only owners. |
| Ask the store, as before, but sooner. | A quiet lane does not advance until its owner has noticed the cut, and a busy one's next put may lose to the seal. |
| A majority of the neighbours is enough. | It would spare the wait for the slowest, but both sides of a split would take lanes from each other. |
| Owners ping at every tick. | For the same length of stall it finds a freeze no sooner. A busy owner's offers do that for nothing. |

## How long to wait

We logged every gap between pings of over 130 ms, and replayed the logs under several rules. One run was 22 nodes on ten cores with 13% of their time stolen, for 125 s.
The other was four nodes on two cores, with sixteen spinning processes for 6 s in every 20. The longest gaps without a fault were 277 ms and about 240 ms.

| a peer is overdue after | links ended for nothing, in each run | the usual wait just after a gap, ms |
|---|---|---|
| 225 ms, or 200 and twice its lateness | 2, 0 | 270, 336 |
| 250 ms, or 200 and twice its lateness | 1, 0 | 270, 336 |
| 250 ms and its lateness | 0, 0 | 285, 318 |
| **twice its longest gap, and 250 ms at least** | 0, 0 | 320, 386 |
| that, forgotten in 20 s and not 60 | 1, 0 | 298, 343 |

We took the most careful, and a memory of two minutes, since real hosts steal time in bursts. Pings had been 100 or 125 ms apart by chance, whenever a tick came a little early. They are now 100 apart.

## A cold standby

A quarter of Kestrel then ran on separate machines, where three owners of busy lanes failed. A kill took 0.37 s until the open record, a cut 1.03 s and a freeze 1.59 s.
The last had just swapped its warm standby for a node that had come back 1.5 s before, and a checkpoint there is 10 MB. Owners change their standby whenever a reserve comes or goes, so that is no rare case.

**The former standby now stands in until the new one is warm.** ([A second heir](second-heirs.md) has since replaced that.) It goes on following, the owner sends headers to both, and all nodes take it for the successor.
That needs no new field, since statements already say who is warm. A reserve that has just taken a lane does not stand in for a member, or it would have two.
Nothing helps a lane whose standby has itself just failed, but a cold standby no longer watches an overdue owner's chain either.

We could not tell why the cut was slow, so the `lane taken` line now has the time of each step.

## One trip for each step

A standby's first seals mostly lose to segments that the owner had in flight, and each then read its slot back. The first round now **reads the slots beside the seals**.
No rule changes, since anyone may read a slot at any time. The check had three faults of speed:

- The listing of milestones left without twins, so the check waited for one plain request.
- It read the 16 slots past the seal, with twins, and waited for the slowest. The listing of those slots shows as much, and is now all that it uses.
- If that listing showed a segment past the seal, reading it took one more trip. A seal has already lost to that segment, so its read-back is used.

`TestAStandbySealsChecksAndOpensInOneTripEach` holds that for all 32 ways in which five puts may have landed. All that guards against lost objects is now behind `lookForLosses`.

| fewer trips still | why not |
|---|---|
| The check beside the seal. | The model loses an acknowledged segment (`WITHOUT_SEAL_BEFORE_CHECK`). |
| The first segment beside the open record. | Not built. A losing contender's segment would sit in the winner's slot, and earlier releases call that damage, so it needs a new format. It saves 55 ms at most, and only if members send their backlog before they know who has won. |
| Four twins for each urgent request, not two. | By arithmetic it saves 45 ms, and a first round is then 80 requests. In one run the three steps after a kill took 229 ms against 277, and its p99.9 was the worst that we saw. |

## Measured

The store takes 30 to 150 ms. The first table is 22 nodes on ten cores, behind doors, with an owner failing every 7 or 9 s. Each cell is the median of five faults in one run, in ms from the fault.
The host stole 13% of the first run's time and 2% of the second's, and the second has that day's other changes too. Suspicion alone changes the time until sealing starts, and the trips alone the next three columns.

| owner | | sealing starts | sealed | checked | open | backlog acknowledged |
|---|---|--:|--:|--:|--:|--:|
| killed | before | 96 | 289 | 430 | 510 | 782 |
| | after | 59 | 162 | 239 | 328 | **581** |
| frozen | before | 541 | 680 | 898 | 969 | 1,438 |
| | after | 347 | 459 | 554 | 635 | **1,012** |
| cut off | before | 598 | 734 | 877 | 950 | 1,552 |
| | after | 333 | 412 | 492 | 532 | **988** |

On a quiet machine, side by side and with no other change, a kill went from 681 to 532 and a freeze from 1,319 to 1,088. **The targets of 500 and 700 are missed.** The best of the 15 were 505 and 758.

| step | measured | floor | why more |
|---|--:|--:|---|
| suspect a killed owner | 58 | 0 | Probably the kernel, which frees a process's memory before it closes its sockets. |
| suspect a silent one | 340 | 200 | The slowest of about 12 neighbours decides, and nodes with 0.4 of a core do stall. Two of ten took 630, as with a standby whose link is under 3 s old. |
| seal | 94 | 95 | The floor is for the slowest of seven requests with two twins each. |
| check | 93 | 79 | Of three listings. |
| open | 76 | 55 | Not known. |
| backlog | 250 to 450 | 140 | Probably the link: half a second of events comes in and goes out at 15 MB/s, on cold connections and beside the feeds. |

An independent test's `checkout-churn` has six nodes and four failures in 70 s, on a quiet 32-core machine. Each cell is one run, with only these changes between the columns.

| ack p99 / p99.9 / longest, ms | before | after |
|---|---|---|
| through doors | 617 / 1,321 / 1,730 (void: its clients were late. Earlier runs had a p99 of 321 to 376) | 257 / 855 / 1,188 |
| directly | 722 / 1,567 / 12,493 | 627 / 1,546 / 20,805 |

**Direct clients gain little.** By the code, those of a frozen node wait 250 ms for its loss, 500 of doubt (`steer.SilenceDelay`), franz-go's 250 of back-off, and a put. The takeover is over long before.
To end the doubt once the node's lane has been taken should save about 270 ms. That was not tried. The longest acks are of clients that had just dialled the frozen node, or so [earlier runs](one-nudge.md#what-is-left) found.

**Needless takeovers:** none in 2.6 hours of a lane. That was eight clusters of four nodes and four lanes, each with its store and its load on two cores, which were 68 to 97% busy.
It bounds the rate only to about one an hour. The two runs of 22 nodes had none either, with one takeover for each of their 15 faults.

## Left

- A neighbour's own stalls count double, though they say little of the owner. Counting them once would find a freeze about 50 ms sooner, by the traces.
- Members could send their backlog to the standby while it seals.
- The question to peers makes up to 64 handshakes just when the new owner is busiest.
