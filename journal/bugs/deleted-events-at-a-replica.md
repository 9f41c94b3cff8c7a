# A replica served events that DeleteRecords had removed

**How it showed.** [An independent fault run](../reviews/check-of-0.2.md#the-fault-run-with-failing-doors) saw new nodes serve events 6 to 9 s after their deletion. `make chaos-all-features` later saw a node that was out for being slow do so after 5.4 s.

**The cause.** A replica of an ordinary topic served its events at any age, and only a read made it look at the store. One that was still on its way from a checkpoint to the end could lack a deletion of any age.

**The fix** is from [the work that was set aside](../set-aside.md). A replica that is over 3 s old looks before it serves, and one that has never reached its lane's end serves nothing. [A first attempt](../ci.md#deleted-events-at-a-replica) covered only new nodes, and also stopped an owner from serving in an outage.

**The test.** `TestANewReplicaGivesNoEventThatWasDeletedAfterItsCheckpoint`, `TestAReleaseGivesNoEventThatTheAdoptingLaneHasDeleted` and `TestAReplicaGivesNoEventsWhileItIsOlderThanTheReadAllows` fail without it. The last two had pinned the old rule, and so had `TestAnOwnersReplicaServesOnlyWhileItIsAheadAndIsKeptSoLong`.

**The cost.** The first reader at an idle replica waits for a look, and at a new one until it has reached the end.

## Nodes that the store does not answer

**How it showed.** That fix let a replica serve what it had once the store had been silent for a second, and did not touch owners. In virtual time an owner was cut from the store together with one or three of its four peers.
The rest took the lane and deleted its event, and the nodes that were cut off served it for 7.6 s more, where 5 s is promised. An owner that was cut off alone kept the promise.

**The fix.** No replica serves events from a log that is over 3 s old. While the store is silent, the same holds for an owner's.
A lane's last owner is spared both while it is in touch with all its peers, and one of them is ready, since it would hear of a takeover.

**A wrong step.** The first version spared nobody. `TestAnOwnerThatNoLongerNamesItselfDoesNotSayThatThereIsNothingMore` failed, rightly, and is unchanged.

**The tests.** `TestNodesThatAreCutOffServeNoEventThatTheRestHaveDeleted` and `TestAReplicaThatTheStoreDoesNotAnswerGivesNoEventThatMayBeDeleted` fail without it. `TestAReleaseGivesNoEventThatTheAdoptingLaneHasDeleted` had pinned the old rule, and now asks the same of every topic.

**The cost.** Reads stop 3 s into an outage of the store, or at owners after 10 s if no node is missing, where they went on from memory for up to 17 s. They were never promised then.
A node that starts during such an outage, has the store, and reaches none of the others could still take a lane unheard. It would have to start, take over and delete within 5 s to break the promise. That was not tried.

## Members on a slow store

**How it showed.** An independent test slowed the store to 4.5 s, and two nodes of three failed 8% of their fetches. We suspected the bound on the catalog's age, wrongly. In virtual time, members refused from 3 s into the slowness until its first answer.

**The cause.** A member counted its log's age from its owner's oldest undecided request, so the bound of 3 s stopped it while the owner served on.

**The fix.** A put that is undecided has acknowledged no deletion. So a member goes by its owner's last echo, on the owner's own condition: it is in touch with all its peers, and has heard of no later epoch.
Such members now serve for as long into an outage as their owner does. The test is `TestMembersGoOnServingEventsAsTheStoreBecomesSlow`.

## An echo that vouched for nothing

**Found by** an independent reading of that fix, which brought it.

**The cause.** An owner that has woken, and is not confirmed yet, echoes with `UnknownAge`. The member took that echo as it took any other. It also let echoes satisfy a read's `MaxAge`, which an owner does not do for itself.
So a member that was frozen together with its owner could serve events that a successor had deleted, until it heard of the successor or missed it.

**How it showed.** Only in a unit test. We froze both as real processes, cut them from the successor, and woke them with the store prompt, slow, paused or hanging for that lane. The member served nothing in any of these.
With the store paused, its first fetch was held for 2 s, and was then refused. We did not trace the others.

**The fix.** Such an echo counts for nothing, and no echo counts for `MaxAge`. The test is `TestAnEchoStandsInForTheStoreOnlyIfItsOwnerIsSureOfItsLaneAndTheReadHasNoMaxAge`.

**The cost.** A member that wakes on a slow store waits for the store's answer before it serves, as its owner does.
An independent test measured two more, once each. When an owner was paused for 1.2 s on a store that took 3 s, its members refused events for 4 s.
And in an outage, members stop serving a compacted topic with a `max.compaction.lag.ms` of 2 s after 2 s, as its owner does, where they went on for 11.

## An owner that is cut off after a slow store

**How it showed.** An independent check of the promises slowed the store for 12 s, and then cut an owner from its peers and the store. That owner served events for 9 s after its successor had deleted them. Without the slowness it did for 2.4 s at most.

**The cause.** The bound of 3 s began only once the node judged the store silent. That takes four of its last measured round trips, and a node that is cut off measures no new one.

**The fix.** The bound also begins when the node starts to refuse appends, which is after 3 s of silence on any store. The test is the last case of `TestNodesThatAreCutOffServeNoEventThatTheRestHaveDeleted`.

**The cost.** If a slow store leaves a node unanswered for 3 s, and that node is alone or misses a peer, its reads wait for the store.
