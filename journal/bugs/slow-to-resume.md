# Clients that took over 45 s to resume after an outage

[An independent review](../reviews/leaving-nodes.md) saw both of these after an outage of the store that lasted 80 s.

## A group waited for an id that its client had forgotten

**How it showed.** librdkafka's consumer read again 46 to 48 s after the store was back, and KafkaJS's after 39 to 40 s. No node had to fail.

**Cause.** When no heartbeat has succeeded for a session, librdkafka gives up its partitions and forgets its member id. KafkaJS restarts, to the same effect. Each then joins as a new member.
But an outage [does not count](../sessions.md) against a session, so the rebalance waited a whole one for the old id.

**Tried and failed** (`forgotten-id`). A join with no id made the outage count against the members that had the same address and `client.id` and had not been heard since. They kept 4 s.
librdkafka then read every partition after 5 to 8 s. But members on one host, or behind one proxy, mostly share the stock `client.id`. [An independent review](../reviews/long-outages.md) showed that a live one
which took over 4 s to reach its coordinator was dropped, and its partitions were given to the newcomer. That breaks the promise that an outage counts as 4 s at most, so the change was taken out.

**Why no rule can do it.** A join with no id carries nothing of its client's former id. Until the session ends, the coordinator sees the same whether the silent member is that client, or a live namesake
that is backing off or waiting at a frozen node. To keep the second is to wait for the first. A `group.instance.id` is what tells them apart.

**Tests.** `TestAGroupDoesNotWaitASessionForAnIDThatItsClientForgotInAnOutage` shows the wait. `TestANamesakeThatTurnsUpLateAfterAnOutageKeepsItsPlace` fails with that change.

## KafkaJS at a frozen node

**How it showed.** A producer had no ack 50 s after the store was back. Its log had one "Request Produce timed out" after another. Consumers have stayed at a frozen node too.

**Cause.** The outage has no part in it. KafkaJS 2.2.4 asks for Metadata after a refusal or a broken connection, but not after a timeout (`producer/sendMessages.js`). It sends the request again on the same connection.
When its Metadata expires after five minutes, it asks a broker to which it is connected, and the frozen one counts as that.

**No node can help.** The client sends nothing to a living node, so there is no reply to put a hint in, and to close an idle connection does not end a request on another.
To give it several leaders would bring back [lost events](l9-kafkajs-one-leader.md), and each `send` would still wait for the frozen one. `TestKafkaJSLeavesAFrozenNode` and `TestAKafkaJSConsumerLeavesAFrozenCoordinator` show it (`kafkajs-stays-at-frozen`).
