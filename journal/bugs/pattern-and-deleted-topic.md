# Java with a pattern read no new topic after one was deleted

**Found by** an independent test of the core.

**How it showed.** A KIP-848 member with a `SubscriptionPattern` was Stable, and read nothing of a topic that had been deleted and made again. Members with names, or a pattern of their own, read it.

**The cause.** Such a member asks for Metadata by topic id. A deleted topic's entry had a null name, as the protocol allows. Java 4.4's `NetworkClient` throws on that before it notes that the request is over, so it sends no other.
It never learns the name of the next topic that it is assigned.

**A wrong guess** was that Java, which compares assignments by name, kept its old position. But the coordinator takes the old partitions away before it gives the new.

**The fix.** Java gets an empty name there. Other clients keep the null.

**The cost.** None is known.

**The tests.** `TestJavaGetsNoNullNameForAnUnknownTopicID`, and `TestJavaFollowsAPatternToATopicThatIsMadeAgain` with the real client.
