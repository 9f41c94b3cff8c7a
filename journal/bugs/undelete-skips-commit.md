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

## The wait stalled a consumer's other topics (narrowed)

Java and librdkafka repeat the whole request if one partition is unstable, so a consumer with `assign()` read nothing for up to a day.

The commit was withheld only because a new topic may take the name. But a consumer that checks leader epochs [notices that by itself](remade-topic.md), and is then no worse off than one that started just before the deletion.
So a commit that has a leader epoch is now given to Java from 3.0, and to whoever asks by id. If the group has one in each of two deleted namesakes, it is still withheld.

Java 4.4's two consumers each started beside a deleted topic and read their other one. After an undelete they read all from their commit. After the topic was made again and given 30 events they read all 30, as the classic one did behind a door.
`TestAConsumerThatChecksLeaderEpochsIsGivenACommitInTheTrash` has the rule.

| for the rest, weighed by reasoning | why not |
|---|---|
| Give librdkafka the commit. | Without a door it [has no epochs](../librdkafka-deadlock.md), and would skip a new topic's first events. Behind one it may be safe, and that is left to try. |
| Give an epoch to a commit that has none. | An epoch that ended before the offset makes the client take the log for cut. Only the partition knows the right one, and it answers nothing from the trash. |
| Leave the partition out of the reply, or give offset 0. | The first is "no commit". The second is untrue, and out of range after retention, so both end in a reset. |

That rest is open, as `waits-for-the-trash`.
