# A node on a copy of the bucket joined the live cluster

**Found by** an independent test of backups, with real processes.

**How it showed.** A running cluster's bucket was copied, and a node was started on the copy. Within seconds the sound live bucket had `unsafe/store`, and every live node stopped.
If the copy's heartbeats were refreshed after that node had taken the copy's lanes, live owners yielded to it and forwarded appends, and 63 to 100 acknowledged events were missing from the live log.

**Cause.** The peers' key and the heartbeats are copied with everything else, and nothing else was asked of a peer. Each side won the race of puts in its own bucket.

**Fix.** Package `vetting`: no connection carries anything until the two nodes have shown that they use one bucket. [The design](../one-bucket.md) has the options, the wrong guesses and the costs.

**A hole in the first fix,** which an independent test found: any caller whose heartbeat was in the bucket passed. Live nodes go on dialling a killed node's address, so a node on the copy
that had this address passed them all, and then called them. A caller now counts only once it has said something, which it does only to the node that it meant.

**Tests.** `TestUpgradeIsRehearsedOnACopyAtAKilledNodesAddress` is for that hole. `TestANodeOnACopyOfTheBucketHasNoDealingsWithTheLiveCluster`, for a fresh copy, one that is refreshed every 20 ms, and one whose heartbeats are copied back.
`TestUpgradeIsRehearsedOnACopyOfALiveBucket` has an earlier build on either side. These guard what the fix could have broken:
`TestLinksAreMadeAgainWhileTheStoreIsAway`, `TestANewNodeTakesNoWorkWhileItsPeersAreSlowToBeVetted` and `TestSitesThatPassObjectsToEachOtherLateAreFoundUnsafe`.

**What is left.** Two nodes of earlier builds still link to each other.
