# One node's short fault ended a starting Kafka Connect worker

**Who found it.** An independent test of clients.

**How it showed.** One node of three was cut from the store for 8 s. A worker that asked it for its topics' settings exited.

**The cause.** DescribeConfigs reads the catalog first, and answered REQUEST_TIMED_OUT if it could not. Java's admin client retries no error in that reply, and Connect does not ask again.

**The fix.** The node resets a Java client's connection instead, which makes it ask again. To answer from the node's own catalog could hide a change that was just made through another.

**The cost.** While the store is away for all nodes, such a call fails at its own timeout, and not after 3.5 s.

**The test.** `TestJavaIsMadeToAskForSettingsAgainIfTheStoreDoesNotAnswer`.
