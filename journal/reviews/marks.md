# An independent review of marked keys

It is of [the mark that ends a new cluster's keys](../bugs/l18-emptied-bucket.md#requests-that-land-late).

## Found, and fixed

| What | The fix | The test |
|---|---|---|
| With `catalog/000000000000` lost, and one key without a mark first below `packs/` (a folder's marker, or an earlier build's late put), a node took the bucket for unmarked. It served an empty cluster, and `verify` found nothing wrong. | The cluster's id holds the mark too. If neither has it, a marked slot in the catalog stops the start. | `TestAMarkedBucketIsNotTakenForUnmarkedBecauseOfOneStrayKey` |
| No node started while that object was lost, damaged or not served. The last held for clusters without a mark too, which could start from a checkpoint before. | The record is asked first, then a listing of the catalog, and that object last. `verify` names it, and audits the rest. | `TestNoFaultOfTheMarksObjectStopsAStartOrChangesTheMark` |
| A node that read one cluster's mark and the next one's record would join the second with the first's keys. | It compares the two, and stops. | `TestANodeDoesNotJoinAClusterWithAnotherMark` |
| Logs named keys that the bucket does not have, and `verify` put a mark on a folder's name. | A node's log, its last error and `/readyz` add the mark. | `TestAMessageNamesObjectsAsTheyAreStored`, `TestADamagedObjectIsNamedAndNeverServed` |
| `verify` did not see stray keys. | It notes them. They are not problems, since nodes do not see them either. | `TestVerifyNamesALostMarkAndKeysThatAreNotTheClusters` |

The record got no new field for the mark, because an earlier build passes over a record that it cannot read, and would not notice that its bucket had been replaced.

## Tried, and nothing found

- Five nodes and three `driftlog user set` at once on an empty bucket, eight times, with a quarter of the puts unanswered and two nodes killed: one mark and all users each time.
- A copy of a `file://` bucket in another folder.
- Listings, by reading: a short page is returned only when the store's was short, and no key begins another, so the mark changes no order.

## Changed tests

| Test | Verdict |
|---|---|
| The lane's test of an old cluster's late put, replaced by `TestANewClusterIsNotHarmedByWhatAnOldOneStillPutsAndDeletes` | As strict: the same late segment must not take the slot, and nothing is excused. |
| The test of an earlier build's sweep, [since fixed](../bugs/l18-emptied-bucket.md#an-old-node-of-an-earlier-build) | A new expected failure, with one symptom. |
| `TestAStormOfFirstUsesCostsOneCatalogSlot`, `TestARunningNodeStopsServingOnceTheWriteVersionIsAboveItsBuild` | As strict: they count or write the same slots. |
| `TestADamagedObjectIsNamedAndNeverServed` | Weaker: it let the log name a key that is not in the bucket. Restored. |
| The soak's count of spills | As strict. |
