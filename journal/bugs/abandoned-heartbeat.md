# An abandoned heartbeat fenced a live KIP-848 member

**Found by** an independent test of groups, as a lead. We showed it with scripted requests, and not on real processes.

**How it showed.** A live member got FENCED_MEMBER_EPOCH, and gave up its partitions without a commit.

**The cause.** A client that gives up on a heartbeat goes on with a new connection. If the old heartbeat arrived after that, it could raise the member's epoch, and nobody heard the answer.
The coordinator let a member lag by only one epoch, and only if it said what it owned, which a client does just after an error. The late heartbeat's topics and acknowledgement were taken for new, too.

**The fix** is group/consumer_abandoned.go.

- The first heartbeat on a connection that is older than the member's last gets COORDINATOR_LOAD_IN_PROGRESS. A client that really has gone back repeats it.
- A member may have any epoch that it has been told since it last showed one. It need not say what it owns, if it has lost nothing meanwhile.

**Random orders** now include abandoned heartbeats, and topics that grow, are deleted and are made again. They found two more faults.
A member that was given a topic's partition just before its deletion never acknowledged the revocation, and held its group up for 15 s. It is now asked after 2 s.
And a member that had missed an answer was fenced for owning a partition of a deleted topic, which can be nobody else's.

**A wrong step.** The first rule also refused a join that merely repeated another, which failed `TestMemoryHoldsWhenCrowdsAskAboutLargeGroups`. It now begins with the first heartbeat after a join.

**The cost.** That one repeat. None of this is stored, so a new coordinator cannot tell that the first heartbeat which it hears was abandoned.

**The tests.** `TestAMemberIsNotFencedForAnEpochThatOnlyAnAbandonedHeartbeatWasTold`, `TestAMemberThatGoesBackToAnOlderConnectionIsRefusedOnce` and `TestAGroupSettlesWithNoTimeoutWhateverTheOrderOfJoinsLeavesAndAcknowledgements` failed before.
