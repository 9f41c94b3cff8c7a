# A crash looked like an operator's waiver

**Found by** an independent reading of the mend to [live-copy](live-copy.md), which brought it.

**How it showed.** An owner puts `transactional/LANE` just after its lane's first needs are committed. If it died in between, the next owner dropped those needs. A copy with half of that transaction then passed `verify`.
So it went too for a copy that lacked only that object.

**The cause.** The object's absence was the only sign of a waiver.

**The fix.** An operator who takes a short copy deletes `milestones/` too, and every epoch begins with a milestone. So a new owner drops its needs only if the lane has neither. Otherwise, or if it cannot tell, it keeps them and lists the lane.
To put the object before the first needs would also have closed the gap, but would have made a commit wait for it.

**The cost.** In a lane with needs, an epoch's first milestone comes one get later. If the store fails that get just after a waiver, the operator has to waive again at the next cold start.

**The test** is `TestNeedsAreKeptAndListedThoughTheirOwnerCrashedBeforeItListedThem`.

## A stop undid a waiver

An independent reading found the reverse. If the first owner after a waiver stopped before it had dropped the needs, it still left a milestone, and the next owner took that to mean that nothing was waived.
An epoch now leaves no milestone until it has settled its inherited needs. One that is stopped within its first few round trips so leaves only its receipt. The test is `TestAStopJustAfterAWaiverDoesNotUndoIt`.
