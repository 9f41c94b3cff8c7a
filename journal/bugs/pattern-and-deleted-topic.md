# Java with a pattern read no new topic after one was deleted

**Found by** an independent test of the core.

**How it showed.** A KIP-848 member with a `SubscriptionPattern` was Stable, and read nothing of a topic that had been deleted and made again. Members with names, or a pattern of their own, read it.

**The cause.** Such a member asks for Metadata by topic id. A deleted topic's entry had a null name, as the protocol allows. Java 4.4's `NetworkClient` throws on that before it notes that the request is over, so it sends no other.
It never learns the name of the next topic that it is assigned.

**A wrong guess** was that Java, which compares assignments by name, kept its old position. But the coordinator takes the old partitions away before it gives the new.

**The fix.** Java gets an empty name there. Other clients keep the null.

**That alone made it worse.** If the topic was made again at once, the member skipped its first events, in one round of five. With no id for the topic, Java falls back to its name, and two requests then carried its old position into the new topic:

- A fetch, since nodes serve any old leader epoch. One by name now gets FENCED_LEADER_EPOCH if its epoch is from [an earlier range](remade-topic.md) than the partition's.
- The commit with which it gave the old partition up. A commit by name now gets UNKNOWN_TOPIC_OR_PARTITION if its member does not hold that partition, and holds one of a deleted topic with that index.

**The cost.** A consumer that fetches by name asks for Metadata once more in 10,000 leader epochs.

**The tests.** `TestJavaGetsNoNullNameForAnUnknownTopicID`, `TestAFetchByNameWithTheLeaderEpochOfADeletedTopicIsFenced`, `TestAMembersLastCommitInADeletedTopicIsNotFiledUnderItsNamesake`, and `TestJavaFollowsAPatternToATopicThatIsMadeAgain` with the real client.
