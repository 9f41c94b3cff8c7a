# In a recovered cluster, a topic that was made again could get its namesake's leader epochs

**Found by** an independent test of backup and recovery.

**How it showed.** A running Java consumer skipped the events of a topic that was deleted and made again, if the deletion was the new catalog's tenth slot.

**Cause.** A namesake's range of epochs is the number of the slot that deleted its predecessor. A recovery raises each topic's epochs by ten ranges, and began the new catalog at slot 0.
The same went for the twentieth slot and a topic that was new in the recovered cluster, which begins at its lane's epoch, and for any range that the old cluster had used.

| option | |
|---|---|
| Put recovered topics in a range above all namesakes' | Every namesake would then have lower epochs, which some clients take for stale metadata. |
| Store a first range in the catalog | A new field, and so a new write version. |
| **Give the new catalog empty slots, up to the highest range in use** | Chosen. Every build that reads a recovered bucket then gets it right. |

**Cost.** 20 slots at least, and at most as many as the old catalog had and ten more, at two puts each. Past 100 slots a checkpoint spares nodes the reads.
A cluster that an earlier build recovered can still meet the collision, until its catalog is that long.

**Test.** `TestATopicThatIsMadeAgainHasLeaderEpochsAboveAllThatItHadBefore`.
