# Cleaned events outlive a new retention

**This bug is open, as `retention-after-cleaning`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, an event of 169 s was served with 90 s of retention.

**The cause,** by reading. A pass joins events of any age, and stamps the pack with the newest.

**Left to try.** The same marks as [for merging](retention-after-merging.md).

**The test.** `TestANewRetentionAppliesToAnOldEventThatWasCleanedWithANewOne` is expected to fail.
