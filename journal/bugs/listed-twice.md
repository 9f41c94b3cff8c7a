# Java listed each transaction twice after a restart

**Found by** an independent test of admin clients.

**How it showed.** `listTransactions` succeeded with each id two or three times, after a kill, a rolling restart or an outage.

**The cause** was [the fix for partial listings](partial-listings.md). A node that may be answering a repeated request also lists shards that are not its own. Java removes repeats from groups, and we had assumed that it does from transactions.

**The fix.** Such a node cannot know whether the coordinator has answered too, so either list could be wrong. It now gives Java COORDINATOR_NOT_AVAILABLE, which fails the call.

**The cost.** That call fails for 10 s after a killed node has been restarted, and once if a coordinator changes during it.

**The test.** `TestJavaIsToldOfNoTransactionTwiceAfterARestart`.
