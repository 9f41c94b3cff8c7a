# A move is slow beside many topics that are kept for ever

**How it showed.** In an independent test of real processes, a move beside 10,000 of them stopped its lane's acks for 8 s. In virtual time 6,000 did not pass 3 s, so our test counts the puts.

**The cause.** `kindOf` gives each its own pack, and a release puts them while the parcel is frozen.

**The fix.** On a lane with over 32 such topics, those with under 1 MiB to pack share a pack. A sweep has it rewritten once one of them is deleted, or has no event left there.
To let all share would have a small topic's deletion copy a large one's terabytes.

**The tests.** `TestSmallTopicsThatAreKeptForEverShareTheirPacks` and `TestTheBytesOfADeletedTopicGoAlthoughItsNeighboursAreKeptForEver`.

**The cost.** Deleting such a topic copies the packs that it shared, so its bytes go later. An owner of an earlier build leaves them.
