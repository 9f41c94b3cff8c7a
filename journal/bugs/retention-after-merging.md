# Merged events outlive a lowered retention

**This bug is open, as `retention-after-merging`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, an event of 296 s was served with 150 s of retention.

**The cause,** by reading. `Packer.Merge` gives all events the newest stamp, and its span was bounded by the earlier retention.

**Left to try.** Keep coarse marks of offset and time in a pack.

**The test.** `TestALoweredRetentionAppliesToEventsWhosePacksWereMerged` is expected to fail.
