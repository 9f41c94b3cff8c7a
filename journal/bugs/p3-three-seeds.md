# P3: three seeds of the simulator

The fixes to takeovers dealt the simulator's seeds anew, and three failed. None lost anything. All three causes were older than those fixes.

## Seed 3465: a seal that was never collected

**How it showed.** A slot of an old epoch was still in the bucket a minute after the faults had ended. [Fresh seeds](../ci.md#committed-seeds-and-fresh-ones) had shown that symptom before.

**The cause.** Its segment had been set aside, and was deleted with the last of its events. A node that had been paused then sealed the empty slot. The lane still listed
the slot as set aside, and deletes such a slot only once it has read a segment's header there.

**The fix.** A seal in such a slot is garbage too. Closing seals never get that far.

**The test.** `TestALateSealInTheSlotOfASegmentThatWasSetAsideIsCollected`.

## Seed 2232: one root that no record could carry

**How it showed.** A lane could let go of none of its departed partitions' packs: "a record has 662 bytes, and may have 534".

**The cause.** One partition's root was larger than a segment's head may be, and it was committed together with all the others. That takes the simulator's tiny bounds, since a real head has 48 MiB.

**The fix.** Such a root is not copied, so it keeps its own packs and holds up no other.

**The test** is that seed of `make sim`, until the seeds are next dealt anew.

## Seed 1294, with `SIM_TEST=Raise`: a retry of a batch that was partly deleted

**How it showed.** A retry was told that its original may have been deleted, though the last of its three events was still in the log.

**The cause.** The search went from the log's start up to the offset at which the producer's last batch begins. DeleteRecords had put the start inside that batch, so it read nothing.

**The fix.** If the log may start inside the batch, the search looks there.

**The test.** `TestARetryFindsABatchInsideWhichTheLogNowStarts`.

**The cost** is one read for such a retry. The other two cost nothing.
