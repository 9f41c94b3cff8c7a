# Losing the cluster's record, or putting it back, stopped the nodes

**Found by** two independent tests of restores, with real processes.

**How it showed.** If `cluster` was missing for 5 s, nodes took no append until they were restarted. A node that started meanwhile wrote a new record, which
stopped any other, and was itself stopped when the copy was put back. The manual says that a copy mends an object with no restart.

**Cause.** One 404, or another secret, was taken for a bucket that had been emptied.

**Fix.** A bucket without the record is still the cluster's if `catalog/000000000000` has its mark. One with a record is if the id is the same, and the id follows from the mark.
Forgiving a new secret alone would have left nodes that cannot link, so a node takes the record's secret for its next connections.

The first version took a failed get of the mark for its absence, and an independent test stopped nodes with a few 500s. Only the store's answer counts now.

**Tests.** `TestANodeOutlastsTheLossOfTheClustersRecordOnAFlakyStore`, `TestABucketThatHasLostOnlyTheClustersRecordIsNotTakenForEmptied`, `TestTheClustersRecordIsPutBackAfterANodeHasStartedWithoutIt`.

**Cost.** A second get every 2 s while the record is missing.

**What is left.** Until they restart, nodes that began with different secrets give an unknown user different salts.

## A cluster without a mark

Its nodes still stopped, since they could not rule out an emptied bucket. This was `unmarked-record-lost`. The nonce of the catalog's first slot now serves them as a mark, at the cost of one get in a node's life.
`TestAClusterWithoutAMarkServesAgainOnceItsRecordIsBack` also has them stop once that slot is gone too. A node that starts meanwhile gives such a cluster a new id, which still stops the others.
