# A simulated lane stayed at one batch a segment after an outage

**Found by** the simulator, at seed 504 of commit 12942e86.

**How it showed.** A batch was not acknowledged within 15 s. For a minute the lane had committed one batch a round trip, behind a queue of 5 s.

**Cause.** Late puts had shrunk the size at which segments are cut. That grows by a 128th of each segment that lands, rounded down, so segments under 128 bytes never raised it. Only the simulator's limits allow such a cut: a node's least is 128 KiB.

**Fix.** The growth is rounded up, at no cost.

**Test.** `TestTheCutGrowsAgainHoweverSmallItHasBecome`.
The seed keeps its schedule until 145.8 s with the fix, and the lane is back at three batches a segment ten seconds later.
