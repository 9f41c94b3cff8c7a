# DriftlogDamagedObject missed damage

**How it showed.** In an independent test of the alerts, readers met a lost pack for 30 s and the alert's input stayed 0. Nor did it fire for a lost segment that a node's first takeover found.

**The cause.** Only chores counted damage. And a chore's series began with the node's first lane, so its first sample could already be 1, which `increase()` does not count. `driftlog_takeovers_total` had the same fault.

**The fix.** A fetch that meets damage counts under `chore="read"`, so alert files that are already loaded fire too. All those series exist from the node's start.

**The tests.** `TestALostPackIsAnErrorAndRaisesItsAlertAtEachNodeWhereReadersMeetIt` and `TestTheCountersOfAlertsExistBeforeANodesFirstTakeover` each failed 3 of 3 times without it. The second also fails if a new chore is not announced.

**The cost.** About thirty more series on a node that has never owned a lane. A seek by time that meets damage is still not counted.
