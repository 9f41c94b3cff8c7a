# P3: two seeds of the simulator left garbage for good

The fixes to takeovers dealt the simulator's seeds anew, and two of the 10,000 failed. Neither lost anything. Both causes were older than those fixes.

## Seed 3465: a seal that was never collected

**How it showed.** A slot of an old epoch was still in the bucket a minute after the faults had ended. [Fresh seeds](ci.md#committed-seeds-and-fresh-ones) had shown that symptom before.

**The cause.** Its segment had been set aside, and was deleted with the last of its events. A node that had been paused then sealed the empty slot. The lane still listed
the slot as set aside, and deletes such a slot only once it has read a segment's header there.

**The fix.** A seal in such a slot is garbage too. Closing seals never get that far.

**The test.** `TestALateSealInTheSlotOfASegmentThatWasSetAsideIsCollected`.

## Seed 2232: one root that no record could carry

**How it showed.** A lane could let go of none of its departed partitions' packs: "a record has 662 bytes, and may have 534".

**The cause.** One partition's root was larger than a segment's head may be, and it was committed together with all the others. That takes the simulator's tiny bounds, since a real head has 48 MiB.

**The fix.** Such a root is not copied, so it keeps its own packs and holds up no other.

**The test** is that seed of `make sim`, until the seeds are next dealt anew.

**The cost** of both is nothing.
