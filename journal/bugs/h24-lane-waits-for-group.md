# H24: a busy group stops its lane's appends

**How it showed.** A member joined a group of 60,000 partitions with another subscription than the first. While the assignor ran, no append on that lane was acknowledged.

**Cause.** The lane tells a shard of each commit, and that call took the shard's lock. The uniform assignor also passed every partition that could not move, for each one that could.

**Fix.** The lane's answers queue beside the lock. They are heeded in order: at once if the shard is free, and otherwise when it is, and always before its next step goes to the chain. `IsOpen` takes no lock. The assignor puts partitions that must stay out of its way.
Costly patterns were already refused: see `internal/coordinator/group/consumer_pattern_test.go`.

**Test.** `TestALaneDoesNotWaitForAMachineThatIsBusy`.

**Cost.** A goroutine for a shard whose lock is taken when its lane commits. Groups of the same shard still wait for each other.
