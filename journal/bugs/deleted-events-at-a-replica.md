# A replica served events that DeleteRecords had removed

**How it showed.** [An independent fault run](../set-aside/reviews/check-of-0.2.md#the-fault-run-with-failing-doors) saw new nodes serve events 6 to 9 s after their deletion. `make chaos-all-features` later saw a node that was out for being slow do so after 5.4 s.

**The cause.** A replica of an ordinary topic served its events at any age, and only a read made it look at the store. One that was still on its way from a checkpoint to the end could lack a deletion of any age.

**The fix** is from [the work that was set aside](../set-aside/README.md). A replica that is over 3 s old looks before it serves, and one that has never reached its lane's end serves nothing. [A first attempt](../set-aside/additions.md#deleted-events-at-a-replica) covered only new nodes, and also stopped an owner from serving in an outage.

**The test.** `TestANewReplicaGivesNoEventThatWasDeletedAfterItsCheckpoint`, `TestAReleaseGivesNoEventThatTheAdoptingLaneHasDeleted` and `TestAReplicaGivesNoEventsWhileItIsOlderThanTheReadAllows` fail without it. The last two had pinned the old rule, and so had `TestAnOwnersReplicaServesOnlyWhileItIsAheadAndIsKeptSoLong`.

**The cost.** The first reader at an idle replica waits for a look, and at a new one until it has reached the end. If the store does not answer within a second, a replica still serves what it has: `deleted-events-served` stays open. Refusing then too is left to try, and would stop reads in an outage.
