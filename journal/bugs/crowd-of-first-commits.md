# A crowd's commit was told to retry (the test's fault)

**Found** by a run of CI. `TestMemoryHoldsWhenCrowdsAskAboutLargeGroups` got COORDINATOR_LOAD_IN_PROGRESS for one of 40 commits, where it allows no error. The node's memory was within its limit.

**Wrong guesses.** We gave each refusal of that kind a code of its own, and tried 160 crowds on starved cores, with staggered arrivals and with a node that was paused again and again. None was refused.
Uncommitted records never reached a thousandth of what swamps a shard. Seven commits of 1,920 were overtaken, by under a millisecond, where 50 are allowed.

**The cause.** Each request commits the offsets 0 to 4,999 of one partition, as no member. So all but the first move the offset back, which must be in the audit log before it happens.
If two are let in together when the group is new, neither sees anything to record. The shard then refuses the second, so that its retry is recorded. That is as designed, and every client retries it.
It can only happen to a group's first commits, which is why repeating the crowd on one group showed nothing. With a new group for each crowd, 1 of 180 met it.

**The test** now commits once before the crowd comes. All 40 requests are then audited, where 39 were, and it still allows no error. None of 180 such crowds was refused, which alone proves little: the reason is that the shard checks only a request that saw no commit.
