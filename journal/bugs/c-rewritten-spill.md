# Retries timed out because their spill had just been rewritten

**How it showed.** `TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten` failed once in `make test` on two busy cores: 54 of 10,000 retries got REQUEST_TIMED_OUT at a new owner. Such a request takes about 0.2 s as a rule.
Nothing was lost or stored twice.

**The cause.** A retry of an idle producer waits for a get of its [spill](../remembering-producers.md). If the spill is rewritten and deleted meanwhile, the get finds nothing, and the node took the spill for lost.
It then searched the log for each waiting batch, two at a time and about 30 a second. The owner threw each answer away, since the spill was no longer the producer's, and asked the new one.

A new owner that is short of room rewrites spills at once, and on busy cores its gets are late. The test's middle retries lie about where each partition's last spill begins, so only some runs have any in a spill that is rewritten.
That this was the failed run's cause is inferred, since it kept no count of searches. With each get of a spill held for 150 ms and the retries aimed at the last spills, three runs of three had 509 to 1,440 such timeouts. With the fix, none of three had any.

**The fix.** If a spill cannot be read and committed state has replaced it, its retries go to the new spill at once ([recaller.go](../../internal/log/laneio/recaller.go)). The log still stands in for one that is lost.

**The test.** `TestTheLogStandsInForASpillThatIsLostAndNotForOneThatIsRewritten`, in virtual time.

**The cost.** None.
