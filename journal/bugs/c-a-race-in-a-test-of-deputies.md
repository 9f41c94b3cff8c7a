# A test of held requests raced with the router

**How it showed.** `TestRequestsAreHeldInOrderUntilTheShardHasAnOwner` failed once in `make race`: "a new request would pass those that are held".

**The cause** is in the test. It opened the shard as soon as the first request had been refused, while the router was still in the round that refused it. If that round found the shard open, it passed on the others, in order.
Nothing was held any more, so a new request rightly went straight to the shard.

**The fix.** The test waits for that round to end, and then opens the shard. Its assertions are as they were, and now always meet requests that are held.
On crowded cores it failed 41 times in 18,000 before, and never in 18,000 after.

**The cost.** None.
