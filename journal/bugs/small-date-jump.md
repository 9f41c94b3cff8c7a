# A Date that was under a minute ahead ended things early

**Found by** an independent test of the core, with real processes.

**How it showed.** The store's `Date` was 55 s ahead for 2 s. An event with 80 s of retention was gone after 66 s, and a transaction with 40 s was aborted after 12 s, at a change of coordinator.

**Cause.** Only a jump of over a minute was doubted, and the newest date is kept until the others have caught up with it.

**Fix.** What neither of the machine's clocks explains of a date counts as skew, so things are stamped by the later time and expire by the earlier.
Doubting such a date would have stopped all expiry for one gateway with a poor clock. Going by the monotonic clock alone would have taken a short suspend for a jump.

A review of that fix found the mirror case: a date that was a little behind stamped packs, which then expired early once it was right. That counts as skew too.

**Tests.** `TestADateThatIsALittleBehindStampsNothingEarly`, `TestADateThatIsBrieflyAheadEndsNothingEarly`, and `TestAShortSuspendPutsNoDateInDoubt`. The second caught a first version, which renewed its anchor during the jump.

**Cost.** After a lasting step, things expire that much late for up to two hours, and a takeover starts a transaction's time again.

**What is left.** A jump of up to 3 s is believed, as is one to the machine's own time. One that is under way when a node starts was [a bug of its own](date-behind-at-start.md).
