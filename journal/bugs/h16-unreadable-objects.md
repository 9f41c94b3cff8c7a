# H16: one unreadable spill turned its producers away

**How it showed.** Gets of a spill failed for good, and its producer was refused for as long as it tried, though a spill that is simply missing stops nobody.
A reader of a lane with no owner likewise waited for the newest checkpoint, unless its node had the state by other means.

**The cause.** Both gets were retried until their deadline, and then begun again.

**The fix.** A spill counts as lost, so that the log is searched, once ten gets have failed, the store has served another object, and ten more have failed. A slow, throttled or absent
store does not count, since the log may know less than the spill. A reader falls back on the older checkpoint, as a new owner does.

**The tests.** `TestASpillIsTakenForLostOnlyIfTheStoreSaysThatItIsNotThere` and `TestAReaderLeapsFromTheOlderCheckpointIfTheNewestIsNotServed`.

**The cost.** The producer's append waits about four seconds. If its batches have also left the log, it is taken for a new producer, as after any lost spill.

To take an unserved spill for lost was a mistake, which [a later entry](../failed-reads.md) undoes.
