# A consumer waits for its own old session

**This bug is open,** as `forgotten-member`.

**How it showed.** After the store had hung for 45 s, a kafka-go consumer that had been running read its next event 32 s later. So did one of KafkaJS. Those of five other clients took under 3 s. None missed an event.

**The cause.** kafka-go 0.4 forgets its member id when a JoinGroup fails, and sends no LeaveGroup for it. KafkaJS runs out of retries, has its LeaveGroup refused, and starts anew.
Each then joins without an id. The coordinator still has the old member, whose session did not run while it could not be heard. The rebalance waits those 30 s, as Kafka's does.

**Why it is not fixed.** The new join is the same on the wire as a second consumer's, in the same process. To expel the old member early could give its partitions to another while it still reads them.
A node could keep what it refused in the outage, and make the member leave afterwards. That was not tried: it would change a group for a client that the node [could not judge](s2-stale-policy.md), to save one session of waiting.

**The test** is `TestAMemberThatHasForgottenItsIDDoesNotWaitForItself`.
