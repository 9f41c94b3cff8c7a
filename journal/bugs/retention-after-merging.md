# Merged events outlive a lowered retention

**How it showed.** In an independent test of real processes, an event of 296 s was served with 150 s of retention.

**The cause.** `Packer.Merge` gives all events the newest stamp, and its span was bounded by the earlier retention.

**The fix.** A merged pack's head keeps [the ages](../ages.md) of its sources. Retention and the lags of compaction go by those.

**The tests.** `TestALoweredRetentionAppliesToEventsWhosePacksWereMerged`, `TestMergedEventsExpireNeitherEarlyNorLateUnderAnyRetention` and `TestMergedEventsAreCleanedByTheirOwnAges`.

**The cost.** About four bytes of head for each section that is merged, and fewer merges on a lane that is both wide and quiet. Packs that an earlier build has merged have no ages.
