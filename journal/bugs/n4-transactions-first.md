# N4: a new cluster refused transactions until its first topic was made

**How it showed.** Before its first topic, a cluster did not offer `transaction.version`, so a client that went by that answer used the older protocol. The test for it showed worse:
FindCoordinator for a transactional id got UNSUPPORTED_VERSION, which no client retries.

**Cause.** The empty catalog counts as write version 1, since a node of release 0.1 might write its first slot.

**Fix.** While the catalog is empty, a node offers `transaction.version` and names a coordinator, which writes the first slot. InitProducerId still goes by the true write version, so if release 0.1 wrote that slot, it refuses as before.

**Test.** `TestATransactionalProducerMayComeBeforeTheFirstTopic`. An independent review found that the slot could land between a request's two looks at the catalog, which crashed the node ("transactions are offered while the catalogs first slot lands" (a test since deleted)).

**Cost.** None. `driftlog status` still shows write version 1 for a cluster in which nothing has been written.
