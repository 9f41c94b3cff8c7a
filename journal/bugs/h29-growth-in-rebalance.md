# H29: librdkafka never rebalances again after its topic grew during a slow commit (narrowed)

**How it showed.** A cooperative member hears of a new partition while it awaits the commit for those that it gives up. When the other member later dies, it does not join again. A trial with the real client confirmed it:
100 s after that death, with a session of 45 s, it read 2 partitions of 4, and the group was in PreparingRebalance.

**Cause.** The news makes the client join at once, with the second half of its revocation still to do. That marks it as being in a rebalance for good, and so it ignores REBALANCE_IN_PROGRESS.

**The rebalance timeout does not help.** Driftlog expels such a member then, as Kafka does, and the others go on. But by its source the client ignores UNKNOWN_MEMBER_ID and the end of its own session too.
It reads on and cannot commit. If it was the last member, nobody reads the rest. Nor can it be expelled sooner, since a member that is busy with a long batch looks the same.

**Fix.** The client drops the unfinished work if its next assignment takes a partition away. It reads Metadata as it joins, so the coordinator knows when it may be stuck: its last assignment took partitions away,
and its topics have changed in size since the join before that. Such a member is told of one partition fewer than its leader assigned. It gives that up with a commit, joins again, and gets it back. No other member is given it.

**Tests.** `TestLibrdkafkaGivesUpOnePartitionMoreIfItsTopicGrewWhileItGaveUpOthers` and `TestAnyOtherMemberIsToldJustWhatItsLeaderAssigned`. The trial with the real client fails without the fix, and passes with it.

**Cost.** One more round for a group whose topics change in the midst of a cooperative rebalance, whether or not the member was stuck.

**Through a takeover.** The sizes are not stored. But until the member joins again, its record shows that it owned more than it was assigned, and the highest partition in any member's record shows how large a topic was.
A new coordinator goes by that, which covers a takeover during the slow commit: `TestANewOwnerMendsLibrdkafkaOnlyIfItsTopicGrewWhileItGaveUpPartitions`. If the records fall short, the cost is one needless round.

Once it has joined again, one bit is enough: its topics had grown by then, and it has given up nothing since. Its record then begins with version 0 in place of 1, which every earlier build accepts, and drops when it rewrites the record.
That covers a takeover between its join and its sync, and a lost answer to that sync: `TestLibrdkafkaIsMendedThoughATakeoverComesBetweenEachJoinAndItsSync` and `TestLibrdkafkaIsMendedThoughTheAnswerToItsSyncIsLost`.
It costs no bytes. The real client was not tried with it.

**What is left** is open, as `growth-in-rebalance`. A member that keeps no partition has none to give up. And a coordinator that takes over between the member's join and its sync does not know of growth that the last one had yet to hear of at that join.
`TestLibrdkafkaIsMendedWhateverBecomesOfItsCoordinatorAndItsShare` shows both, and `TestADeadMembersPartitionsDoNotWaitForAMemberThatIgnoresRebalances` what follows.
They play the client's part, so they will not notice a release of librdkafka that mends this.

**Tried, and failed,** for the second: to set the stored bit at every join that follows a revocation, so that a new coordinator assumes growth. That case was then mended.
But with no growth it costs a needless revocation, and so another such join: while takeovers keep falling before the sync, the group never settles. `TestLibrdkafkaIsMendedThoughATakeoverComesBetweenEachJoinAndItsSync` failed.

**Left to try:** store the size itself with the member. Earlier builds refuse a record with more fields, and check the range of every number in a classic member's, so that needs a new write version.
Or read the catalog before each such join is taken, which costs a trip to the store in every cooperative rebalance.
We know of nothing to try for the first.
