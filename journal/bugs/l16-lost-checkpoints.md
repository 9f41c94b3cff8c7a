# L16: a lane that had lost its checkpoints started again at offset 0

**How it showed.** With both checkpoints deleted, the next owner acknowledged an event at offset 0 and deleted the lane's packs. `verify` passed a bucket that had only packs left.

**The cause.** With no checkpoint a follower starts from the first slot. That had been collected, so the lane looked new.

**The fix.** Any segment that is left [shows the loss](l17-lost-segments.md). A takeover that has folded nothing at all also lists one pack, beside its seals. If there is one, and no later
open record, it opens no epoch, and tries again until a checkpoint is put back. `verify` names the lane's checkpoints.

**The tests.** `TestALaneThatHasOnlyItsPacksLeftDoesNotStartAfresh` and `TestVerifyFailsALaneThatHasOnlyItsPacksLeft`.

**The cost.** The first opening of a new lane takes one more round trip.
