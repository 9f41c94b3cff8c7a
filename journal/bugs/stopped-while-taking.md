# A node that was stopped as it took an empty lane did not hand it on

**How it showed.** The work that was set aside has the test, and no account of who met it.

**The cause.** An empty lane counted as settled, so a stopping node exited while its open record might be on its way. That leaves the lane with a dead owner until another takeover.

**The fix** is from [the work that was set aside](../set-aside.md). A node that has a role on a lane when it begins to leave stays until that lane has an owner, within its 2 s.

**The test.** `TestANodeThatIsStoppedAsItTakesAnEmptyLaneStaysToHandItOn` fails without it.

**The cost.** Such a stop takes longer.
