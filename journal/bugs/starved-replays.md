# Replays under a throttle left a partition unread for half a minute

**How it showed.** In an outside rig, five groups returned to a backlog while the store was throttled, and two read nothing of one partition for 35 s.

**The cause.** Small gets wasted the scarce requests, and replays that were each behind the other in some partition began one wait for a fellow after another.

**The fix** is from [the work that was set aside](../set-aside.md). While gets queue, a replay saves its share up for one, and a starving partition waits for no fellow. [Eight variants were tried](../replays-under-a-throttle.md).

**The test.** Without it `TestScatteredReplaysUnderAThrottleStarveNoPartition` takes 70 s, and a partition has nothing for 28.

**The cost.** Nothing changes without a throttle.
