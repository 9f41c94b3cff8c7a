# Three waits for a store that is slow or away

**Found by** independent readings of [the bounds on old reads](../reviews/failed-and-outdated-reads.md#what-is-left) and [on old users and ACLs](../reviews/security.md).

**A compacted topic held up the rest of its fetch.** In an outage an owner cannot confirm such a log, and the fetch waited 3.5 s for that.
While the store is silent, a fetch that has other events in memory to give now waits half a second. The compacted topic gets the same retriable error as before, since its log may lack a tombstone.
The test is `TestACompactedTopicHoldsUpNoOtherOfItsFetchInAnOutage`.

**A change to the catalog put nodes in doubt while reads took over 7 s.** A node read the new slot, and only then the empty one after it, which together outlasted its 17 s.
A node whose catalog is between 6 and 17 s old now reads both at once. That costs up to four more gets a second, for 11 s of an outage. The test is `TestAChangeToTheCatalogLeavesNoNodeInDoubtOnASlowStore`.

Two changes within one read still do it. That is open as `changes-on-a-slow-store`, with `TestSeveralChangesToTheCatalogLeaveNoNodeInDoubtOnASlowStore`. To read further ahead would add requests just when the store can least take them.

**A slot that could not be decoded put nodes in doubt for good.** [Its copy](../catalog-copies.md) had already mended that, as `TestASlotThatCannotBeDecodedIsReadFromItsCopy` shows.
Without a sound copy a node must refuse, since that slot may have deleted a user.
