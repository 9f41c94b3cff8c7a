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

An application that drops a topic in the middle of an assignment, and does not poll for 8 s, still takes the partitions after another member has got them. [That now takes a fault](#with-no-fault-it-waits-as-kafka-does).
`TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnewAndIsSlowToPoll` is expected to fail.

Until it polls, it sends just what a client sends that never began. Only a wait of the whole rebalance timeout covers both, and the second would then read nothing new for five minutes.
With 10 s, the random orders already missed their limit for settling, though that was before the second fault above was mended.

An acknowledgement of an earlier assignment can also pass for that of the revocation, if the two have the same partitions. The client must finish the one and begin the next while a single heartbeat is under way.

## It is ours

[With Java 4.4](../reviews/clients-defects-on-kafka.md#taken-while-subscribing), Apache Kafka 4.4 had two holders only after a heartbeat had failed. Driftlog has them with no fault, because after 8 s it fails a heartbeat itself, and believes the next.
Kafka waits for the member's acknowledgement, and Java sent one at its next poll even when it had never begun on the partitions.

To ask no question would match Kafka. It was not built: a client that acknowledges nothing, as the random orders' `skipsReturns` does, would then leave the partitions unread until it was expelled.
Next, find out whether librdkafka or franz-go is such a client, and what Kafka does with it.

## With no fault, it waits as Kafka does

A second reader took that step. The two clients that look alike can mostly be told apart after all, by whether a heartbeat has failed. One that lost the reply with its partitions sends a complete heartbeat next, and one that has them does not.

**The fix.** If this owner gave a member its newest partitions, and no complete heartbeat has come since, it is asked only 8 s before its rebalance timeout. Otherwise it is asked after 8 s, as before.

| client | when it has heard of partitions, and has not begun on them |
|---|---|
| Java 4.4 | It acknowledges at its next poll, as the run on Kafka showed. |
| franz-go | By its source it claims them at once, even before it knows their topic's name. |
| librdkafka | By our reading it acknowledges nothing, if it is still looking the topic up. |

Sixty members of librdkafka 2.17.0 each changed their topics 21 times, after pauses of 0 to 3.5 s with and without polling. Each had its last topic within 8 s in all 180 rounds, on the old build and the new. It took 8 s in 6 rounds before, and in 14 after. That was one run of each.

**The cost.** A client that acknowledges nothing leaves those partitions unread, and gets no others, until 8 s before its `max.poll.interval.ms`. Kafka would wait for all of it, and then expel the member.

**The tests.** `TestWithNoFaultAMemberThatHasDroppedATopicIsWaitedForUntilNearItsRebalanceTimeout` fails without the fix. So do the random orders, in which an application that is taking a dropped topic now stalls for 45 s.
Their limit of 22 s for settling required the wrong answer of such a member, so it no longer runs while a client that acknowledges nothing is in just that state. That client must still not be expelled. A second reader accepted that, and asked that the test keep its own record of failed heartbeats and takeovers, which it now does.

The random orders found one fault of the first version: a member that took its topic up again kept the long wait.

**Not built.** A row for Java alone would have left that limit as it was. It would also have left the bug to librdkafka, and added a workaround.
