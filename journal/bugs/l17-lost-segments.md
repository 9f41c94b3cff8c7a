# L17: the offsets of lost segments went to other events

**How it showed.** The store lost acknowledged segments that no checkpoint covered, and the next owner gave their offsets out again. That took a gap of
over 16 slots, a standby that had been paused, a new owner that had only served the lane, or the last segment before a clean stop.

**The cause.** A takeover asked only the next 16 slots and the owner's offers whether the slot that it sealed had been committed.

**The fix.** It also lists the slots past its seal, beside the listing of rule 3, and reads the last segment there. It asks the node's own replica. And a node that stops
puts a *receipt*, an empty segment behind its closing seal. To any release that is a zombie's late put, which counts only as a witness, also for `verify`.
A witness ahead of the seal lost: it would be part of every hand-over, and cannot vouch for puts that are still under way.

**The tests.** `TestALaneIsNotTakenOverAtAGapThatALaterSegmentVouchesFor`, `TestALaneIsNotTakenOverShortOfWhatTheNodeHasServed` and `TestAReceiptShowsTheLossOfTheLastSegmentBeforeAStop`.

**The cost.** A takeover sends one more listing, and waits for the slower of two. It takes a round trip more only if that shows a segment past the seal
which it has not asked for. If the store will not list the slots, it reads the next 512 instead, after 2 s of errors or 15 s of silence
(`TestATakeoverThatCannotListTheSlotsReadsThem`). A hand-over is as it was. A node that stops makes one more put for each lane, after the hand-over.

## What only another node has seen

A new owner that had seen nothing itself still went on, though a live node had served the lost segment.

**The fix.** Once its seal has landed it asks every node in reach how far it has seen the lane (`internal/serve/lanes/witnesses.go`), and opens no epoch short of the furthest answer.
A node remembers that for as long as it runs, whether it was an owner, a standby or a replica, or was only told. The answers are judged after rule 3, so a slot that was collected is not
taken for lost. An answer from a later epoch shows the loss of an open record too. A hand-over asks nobody, and no core sends anything new.
Positions in statements lost: they change 43 times a second. So did a reader's receipt in the store, which could land in a live owner's slot, and be folded.

**The tests.** `TestALaneIsNotTakenOverShortOfWhatAnotherNodeHasServed`, `TestAnEpochThatAnotherNodeHasSeenIsNotOpenedAgain`, `TestAPeerThatHasSeenALaterEpochOfASoundLaneStopsNoTakeover`
and `TestATakeoverHearsItsPeersAndWaitsLittleForThoseThatDoNotAnswer`. `TestANodeAsksItsPeersBeforeItTakesALaneOver` and `TestANodeTellsAPeerHowFarItHasSeenALane` fail if a node does not wire the question, or its answer.

**The cost.** A new service, `driftlog-seen`, which release 0.1 refuses, and one connection to each node for each takeover. While a peer is frozen and still counts as in reach, a standby opens its epoch
no sooner than 50 ms after its seal has landed, and any other node 200 ms. The old owner is asked, and not waited for.
A question took about 1.7 ms of processor, both ends together, so among 300 nodes a new owner spends about a quarter of a core-second on each lane, and may not hear them all in time.

### Asking too early

At first the question left beside the seals. An independent review of the proof below found that this fell short of it. While a seal was slow to land, the owner could fill that slot,
a node that had already answered could serve it, and the store could lose it. The new owner then went on, though that node was alive and in reach.

The question now leaves when the seal has landed, beside the listings. `TestALaneIsNotTakenOverShortOfWhatANodeHasServedWhileTheSealWasOnItsWay` fails without that.
It costs nothing while all peers answer within a round trip to the store. Beside a frozen peer a takeover is later by as long as its seals took, and by no more than the 50 or 200 ms.
An answer that is not waited for, such as the old owner's, now has one round trip to the store in which to come, where it had two. See [the review](../reviews/late-questions-and-stops.md).

## What is left, and why no fix is possible

`lost-last-segment` is the case in which no node that has seen the segment answers in that time. No design mends it, as long as offsets are dense and a lane outlives the death of its nodes.

Take any design with those two properties, and a partition whose next offset is *k*. Two runs are the same until some instant, and then part:

- **A crash.** Some nodes die at that instant, the owner among them.
- **A loss.** An event reaches the owner and is acknowledged at *k*, after whatever puts and messages the design asks for. The same nodes then die, and they include all that have heard of it.
  The store loses everything that was put after the instant.

In both runs a new node then starts, and a new producer sends it an event. The store has the same objects, the same nodes answer the same things, and the new node cannot know how long the dead ones lived. So it does the same in both.
After the crash it must accept the event within some time, or a dead owner would stop its lane for good. It must give it offset *k*, or a crash would leave a gap. So it gives *k* again after the loss.

A node that is frozen, cut off or slow is as a dead one for as long as the new owner waits, and so is one that cannot answer the question. So the argument holds for any finite wait.

Each of these gives up one of its premises, or only changes how much must be lost:

| idea | why it is no fix |
|---|---|
| Wait until every node that may have seen the lane has answered. | The old owner is one of them, so no lane outlives a crash. |
| Wait longer for the others. | Dead nodes never answer. Each takeover beside a frozen node is later by as much. |
| Skip some offsets at each takeover. | Every crash leaves a gap, on a sound store too, and the lost events are still gone unnoticed. |
| Announce each segment before its put, or beside it. | An announcement without its segment is also what an ordinary crash leaves. To stop there blocks sound lanes, and to go on is the bug. |
| Acknowledge only once a second copy, or a receipt behind the segment, has landed. | That object is among the last that were put, and the second run loses it too. A busy lane has such receipts already: each segment vouches for those before. |
| Acknowledge only once another node knows. | That node is among the dead of the second run, and a node alone could acknowledge nothing. |
| Go by the clients' offsets and sequences. | The new producer may come first. And one client's wrong offset would stop a sound lane. |
| Act on an answer that comes late. | The offsets have been given out by then. |

What would mend it is a second place that does not fail with the first, such as another store. But then the same holds of the two together.

The review read the proof afresh, and it holds. Dense offsets are a promise, so neither premise can go. **No fix is left to try.**

## How much must be lost

That proof leaves open how old the lost segment may be. A quiet lane's last one had no witness for as long as the lane stayed quiet, so a loss days after a crash went unnoticed.
[Milestones](../milestones.md) now cover all but an owner's last second.

To cover that second too, we built the receipt from the table above: a segment is committed only once a second object says that it has landed, and a takeover looks for that at its seal.
On one node and a store of 30 to 150 ms, at 2,000 events a second, an ack's median went from 163 to 296 ms and its p99 from 195 to 360 ms, in one run of each.
The bug stays if the store loses its last puts together, since the receipt is the very last. It also fails `TestAnAppendWaitsForOnePutAndNoMore` and three tests of cold lanes, and is [set aside](../patches/receipt-before-each-ack.patch).
