# A late replica called a sound bucket damaged

**How it showed.** In an independent test of compaction, on a store of 1 to 3 ms with 80 ms between the nodes, a replica answered fetches with KAFKA_STORAGE_ERROR just after a pass. `verify` passed.

**The cause.** The owner deletes a replaced pack as soon as it has committed the new root. A replica counted as current for 600 ms, and so took a pack that only its old root named for lost.

**The fix.** A replica that meets damage has its lane confirmed, and reports the damage only if the partition's root is still the one that it read by. Otherwise the fetch tries again, and its client sees nothing.
We did not delay the deletion, since no delay covers every replica.

**The test.** `TestALateReplicaCallsNoSoundBucketDamaged` failed 3 of 3 times without it. `TestALostPackIsAnErrorAndRaisesItsAlertAtEachNodeWhereReadersMeetIt` sees that real damage is still reported.

**The cost.** A fetch that meets real damage at a replica takes one more round trip to the store, and so do its other partitions.
