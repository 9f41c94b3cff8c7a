# A commit that had made way landed after the next one

**How it showed.** An independent test of [making way](behind-a-heartbeat.md#narrowed) held the traffic between two nodes for 0.8 s. A deputy refused a commit after 0.5 s, the next was acknowledged at the owner, and the first then replaced it.
That happened in 4 runs of 4, and in none of 8 at 5b3c11be. No release had the bug, but the work that was set aside does.

**The cause.** A deputy may give up a request that it has passed on only once that request's life is over. Making way gave it up sooner.

**The fix.** A request makes way only if it can be withdrawn: it is still held, or is at this node's own shard, where the next one comes behind it.

**The test.** `TestACommitThatADeputyHasAnsweredDoesNotLandAfterTheNext` fails without it.

**The cost.** A heartbeat or commit that has gone to an owner which cannot write holds a consumer's reads up as it did at 5b3c11be. So the figures for making way are now too good, and were not measured again.
