# A consumer that started while its topic was in the trash skipped events

**Found by** an independent test of undelete, before its release.

**How it showed.** A group had committed 3 of 10. Its librdkafka consumer started after the deletion, was told that there was no commit, and went to the end once the topic was restored.

**The cause.** OffsetFetch gave an unknown name -1 and no error, as Kafka does. There a deletion is final, so that is true.

| option, weighed by reasoning | |
|---|---|
| Give the commit. | If a new topic takes the name, the consumer skips that one's first events. |
| UNKNOWN_TOPIC_OR_PARTITION | As we understand those clients, Java throws, librdkafka gives the partition up, and kafka-python takes it for no commit. |
| **UNSTABLE_OFFSET_COMMIT** | Chosen. The commit's fate is open, which is what the code says, and clients ask again. Before version 7 the group gets COORDINATOR_LOAD_IN_PROGRESS. |

**The fix** applies only where the group has a commit in a deleted topic of that name, and no topic has the name now. Every deleted namesake counts, since the way to get a name back is to delete the topic that took it.
A request for all of a group's commits, or about several groups, is a tool's, and is answered as before.

**The test.** `TestAConsumerIsToldNothingOfACommitInTheTrashUntilItsFateIsKnown`.

**The cost.** A consumer that assigns itself such a partition waits until the topic is restored, purged or made again. Its client may hold back the partitions that it asked about with it.
A question about an unknown name goes through the trash twice.
