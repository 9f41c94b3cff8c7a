# Partitions moved to a node whose store was slow

**This mends one of three suspected causes of a late read that was never traced.** Nothing was lost.

**Who found it.** `make chaos` in CI, where librdkafka's group got 46 events up to 2.33 s late, 414 s into the run. Only [the run's last lines](../ci.md#what-failed) were kept.

**How it showed.** In another run of that seed, a member was flooded just then while its store was 200 to 600 ms slow. The flood made the lane split, and partitions moved into that member's empty lane. Their readers were refused twice, half a second apart.

**The cause.** A hand-over already waited for a receiver whose store is slow. A move into a lane that such a node had already did not.

**The fix** ([balance.go](../../internal/cluster/balance.go)). A move waits in the same way, for 10 s at most, while a destination's owner has a store latency of over twice the source's, and 300 ms more.

**The cost.** A split or merge towards such a node comes up to 10 s later, or 20 s if it needs a hand-over first.

**The test** is `TestAMoveWaitsAWhileForANodeWhoseStoreIsSlow`. It shows the rule, and not the late read.

**What is left.** Readers at a flooded member can still [fall into the packs](fallen-into-the-packs.md). The episode was not replayed with real processes, since no quiet cores were to be had.
