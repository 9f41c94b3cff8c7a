# Two members held a partition after one had changed its subscription (narrowed)

**Found by** an independent test of the core, as a lead, with Java near a takeover.

**How it showed.** The random orders of group/consumer_orders_test.go had two holders within 1,000 seeds, if a client may subscribe while it is taking an assignment.

**The cause.** After an error a client says what it owns, and leaves out what it is about to take. The coordinator allowed for that, but not for a topic that the member had dropped (`mayYetClaim`). So it gave those partitions to another.

**An attempt failed.** We kept such partitions until the member had claimed them. The random orders still had two holders, which we did not trace.
And a client that had not begun on them never claims them, so they then had no reader. Both clients send the same heartbeat.

**The fix** is group/consumer_dropped.go. Such partitions are revoked. They are freed when the member has claimed them and let go, or has acknowledged the assignment without them.
If it does neither for 8 s, it is asked what it owns, and believed. That time goes by its stored deadline to revoke, so takeovers do not renew it, and it is at most half of its rebalance timeout.

The random orders found two faults in the first version.

- A heartbeat that let go of a deleted topic also freed the member's other surplus, which it had yet to claim. That needed no change of subscription, and took tens of thousands of seeds to show. `reconcile` now revokes any surplus that a member may yet take (`TestAMemberThatLetsGoOfADeletedTopicKeepsWhatElseItIsAboutToTake`).
- A member that had just been asked for another reason was not asked again for 15 s.

**The tests.** `TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnew` failed before. `TestNoPartitionHasTwoReadersThoughMembersSubscribeWhileTheyTakeAssignments` has the random orders, and 160,000 seeds have passed.
`TestAMemberIsNotMadeToClaimATopicThatItHasStoppedReading` wanted the partitions freed by the very heartbeat that is in doubt. It now wants that at the acknowledgement.
In a trial of 70 s on real processes, four Java members and four of librdkafka changed topics every few seconds while a node was killed every 5 s. No partition had two holders, and the groups settled in 2 and 5 s. The old build was not tried.

**The cost.** If a client never began on those partitions, and so sees no change, they wait for 8 s and two heartbeats. So do those of its new topics. Otherwise they wait for one acknowledgement.

## What is left

An application that drops a topic in the middle of an assignment, and does not poll for 8 s, still takes the partitions after another member has got them.
`TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnewAndIsSlowToPoll` is expected to fail.

Until it polls, it sends just what a client sends that never began. Only a wait of the whole rebalance timeout covers both, and the second would then read nothing new for five minutes.
With 10 s, the random orders already missed their limit for settling, though that was before the second fault above was mended.

An acknowledgement of an earlier assignment can also pass for that of the revocation, if the two have the same partitions. The client must finish the one and begin the next while a single heartbeat is under way.
