# Deleting one topic stalled a Java group for five minutes

**Found by** an independent test of the core.

**How it showed.** A classic consumer of two topics read nothing of the second once the first was deleted. Under KIP-848, a member with a pattern stayed in Reconciling, and took no new partition. Kafka does the same.

**The cause.** Java commits before it gives partitions up, and repeats that for its whole rebalance timeout while any partition has an error that it takes for retriable. UNKNOWN_TOPIC_ID is one, and for the classic consumer so is UNKNOWN_TOPIC_OR_PARTITION.

**The fix.** A Java member gets the code at which its protocol's consumer stops: REBALANCE_IN_PROGRESS or UNKNOWN_TOPIC_OR_PARTITION. Reporting success would have done too, but is false for a topic that never existed.

In the trial, both now go on. A topic that was made again stayed unread, which had [another cause](pattern-and-deleted-topic.md).

**The cost.** A classic member's `commitSync` for such a topic throws RebalanceInProgressException and joins again, where it timed out after a minute.

**The test.** `TestAJavaMembersCommitForADeletedTopicGetsAnErrorThatItDoesNotRepeat`.

## The fix caused endless rebalances

An independent test of clients had members that commit a map of all the offsets that they have ever handled. Each commit got REBALANCE_IN_PROGRESS for the deleted topic, so the group rebalanced every 3 s for good. Kafka does not.

The coordinator is now asked, with the commit. That code is given only while the group is rebalancing, or the member is still assigned a partition that is gone. Otherwise it is UNKNOWN_TOPIC_OR_PARTITION, as from Kafka.
The test has that case, which failed before. A coordinator of commit 5b3c11be gives no answer to the question, so its groups keep the first stall.

## That brought the stall back for cooperative members

An independent test of groups had a cooperative member call `commitSync` in `onPartitionsRevoked`. It read nothing for 60 s, as on Kafka. It revokes after SyncGroup, when the group is stable and its assignment lacks the topic.

A member is now also out of date if it owned a partition that is gone when it last joined. It joins again after revoking anyway, and then owns none, so the rebalances end.
`TestACooperativeJavaMemberIsOutdatedUntilItHasGivenUpADeletedTopic` failed before.
