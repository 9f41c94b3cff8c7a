# A Java group rebalanced when its doors were killed

**How it showed.** CI refused a commit, since `make chaos-doors` had failed once after two passes: "takeovers do not rebalance groups", for the stock Java member at 87 s. Its last complaint was "every node that it knew is gone".
That run's files were not kept. With seed 3601, "all doors die" came at 84.8 s in a later run on eight cores. It follows 14 s in which no node fails. The member is behind the doors.

**Cause.** Since 4.0, Java starts again from its seed if Metadata is due and it is backing off from every broker that it knows (`NetworkClient`, `maybeUpdate`). It backs off for 50 ms after any connection ends.
To start again it empties its Metadata. If a poll begins before the seed has answered, a classic group's leader sees that its topics have changed, and joins anew (`ConsumerCoordinator`, `rejoinNeededOrPending`).

With Kafka that takes the loss of all brokers. Behind a door it took one failure: a client knew four brokers or a few more, all at one door and often at one node.
It was spared whenever some listed broker led none of its partitions, since it had not dialled that one. That depends on how many lanes are busy, and was the chance.

| option | |
|---|---|
| Let the checker excuse a door's death, as it does a node's. | No: a supervisor's restart of a door would go on rebalancing every Java group behind it. |
| Have a door end a client's connections at different times. | A killed door cannot. |
| Answer the leader's JoinGroup with no rebalance. | Too late: an eager member gives its partitions up before it sends that. |
| List spare brokers to every client. | librdkafka starts a thread for each, and the others have no such rule. |
| **List 16 spare brokers to Java, when it asks about topics.** | Chosen. |

Java dials a broker that leads nothing only if it has no other connection, and one at a time. A consumer does so up to ten times a second, and its longest backoff is a second. So 16 never run out, even while no door listens.
A request for no topics gets none. A producer sends that before its first event, and would keep a spare broker's connection for nine minutes.

**Test.** `TestAJavaMemberKeepsItsPartitionsWhenItsDoorEndsEveryConnection` kills a door three times, once for 5 s, and then freezes it. Before, the member went back to its seed 17 times and gave up its partitions. Now it does neither, nor in one trial with the door away for 30 s.

**Cost.** Java's Metadata grows by about 500 bytes. And if `bootstrap.servers` names two doors with different `--advertise`, Java leaves a dead one only after `metadata.recovery.rebootstrap.trigger.ms`.
That was so before whenever a lane was idle. [The manual](../../docs/doors.md#when-a-door-fails) asks for one name.
