# A seal was written under the key of a lost segment

**Found by** an independent test of restores.

**How it showed.** The store lost a recent segment, and the next node rightly refused the lane. But it had put a seal under that key, which a backup then copied over its only good segment.

**Cause.** A takeover sealed first, and only then asked whether the slot had been committed.

**Fix.** A slot that is known to be committed is read, and never sealed. Before its first seal a node lists the later slots and the [milestones](../milestones.md), unless it is a standby that has just heard from the owner.
Deleting the seal afterwards was rejected: a late delete could remove the segment that the operator had put back.

A standby, or a node that learns of the loss only from a peer, can still seal such a key. The segment was then lost within seconds of its put, before any backup had it. The lane is refused all the same, and the segment put over the seal mends it.

**Tests.** `TestTheKeyOfALostSegmentStaysFreeForItsCopy`, and `TestNoLossOfOneObjectOrOfAChainsEndIsTakenForTheEnd`, in which no refused takeover may write anything.

**Cost.** One more round trip and two listings, for a takeover by a node that was not the standby, or that has been out of touch. A standby's takeover and a hand-over take as long as they did.

**What an independent test of the fix found.** The same mistake with an open record: a copy had an epoch's segments but neither its record nor a milestone, and a node opened that epoch anew.
A listed slot of a later epoch is now a witness: `TestAnEpochOfWhichOnlySegmentsAreLeftIsNotOpenedAgain`.

**What the simulator found.** The claim about standbys was wrong. One with long patience looked too, after its wait, and at seed 5901 of commit 12942e86 that round trip outlasted the time for which a member holds appends.
A watcher now looks during its wait, if that has room for it: `TestAWatcherLooksForLossesWhileItWaitsAndNotAfterwards`.
