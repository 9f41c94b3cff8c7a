# A merged pack outlived its events

**How it showed.** Seed 502824 of the simulator, on 145381b, had garbage for more than a minute. It was the last known cause of [`stalled-seeds`](p-promises-of-time.md#stalled-seeds).
On a real lane, the bytes of expired or deleted events could stay in the bucket for an hour or more.

**The cause.** Retention passed all of a merge's sources while the merged pack was being put. That trim had been worked out before the merge was committed, so it freed only the sources. Only a sweep found the new pack.

**The fix.** Whichever of the merge and the trim is committed later gives the new pack to `Bury`, if every root has passed it.

That only adds a suspect. `Bury` judges it by the same code as a sweep does, on a committed state: its notice can no longer come, and no root leads to it. So it deletes nothing that a sweep at that instant would spare.
The list of merges is in memory and lasts for one epoch. Nothing that is stored or sent to a peer changes.

**The test.** `TestAMergedPackGoesAtOnceIfItsEventsWereTrimmedMeanwhile`, with the commits in either order.

**The cost.** One read of the pack's head, when that race is met. An owner keeps the notices of up to eight merges for a round of retention. The simulator meets the race often, so many of its seeds now run differently.
As with any other garbage, a pack is still left to a sweep if its owner stops or the store fails just then. So is one of a fifth merge within one round of retention.
