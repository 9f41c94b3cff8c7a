# A static member that restarted with one more topic never read it

**Found by** an independent test of the core, with librdkafka and Java.

**How it showed.** A classic member with `group.instance.id` came back within its session, subscribed to a second topic. The group stayed Stable, and that topic had no reader after 70 s. Kafka 4.4 does the same.

**The cause.** A restart rebalanced only for a change of protocol, or between two cooperative rounds. A partition that was added while the leader was away was missed in the same way.

**The fix** is group/classic_restart.go. A restart also rebalances if the member's topics differ, or if some subscribed partition is in nobody's assignment.
The second holds only under the four stock assignors, since another may leave partitions out on purpose.

**The cost.** A rolling restart that changes the topics has a rebalance for each member.

**The test.** `TestAStaticMembersRestartRebalancesOnlyIfSomePartitionWouldHaveNoReader`.
