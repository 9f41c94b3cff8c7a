# A move is slow beside many topics that are kept for ever

**This bug is open, as `topics-kept-for-ever`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, a move beside 10,000 of them stopped its lane's acks for 8 s. In virtual time 6,000 did not pass 3 s, so our test counts the puts.

**The cause,** by reading. `kindOf` gives each its own pack, and a release puts them while the parcel is frozen.

**Left to try.** Let small ones share a pack, and rewrite it when one is deleted.

**The test.** `TestSmallTopicsThatAreKeptForEverShareTheirPacks` is expected to fail.
