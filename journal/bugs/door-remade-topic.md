# Behind a door, a consumer skipped the first events of a topic that was made again

**Found by** a trial of joining doors with [the fix for Java](remade-topic.md). No released build had both.

**How it shows.** A Java consumer has read 10 events. Its topic is deleted, made again and given 30, and it gets the last 20. Directly it gets all.
By reading, librdkafka 2.3 would also have read nothing more: with no epoch in Metadata it states 0, which nodes fence as a namesake's.

**The cause.** A client checks its position only if Metadata gives a leader epoch, and a door's gave none.

**The fix.** A door's Metadata gives one epoch for a topic's life: 2^30, plus the topic's id, plus the epoch of the last recovery. A request that states an earlier one is fenced, and one that states a later one waits for the node's catalog.
Batches, listed offsets and commits keep the log's own epochs, which are all lower. librdkafka is given those too, where [a direct one is not](../librdkafka-deadlock.md).

| option | |
|---|---|
| Give the log's epoch, as to direct clients. | Every failure would make every consumer validate: [Java's race](java-poll-overtaken.md), and librdkafka's deadlock. A new node that does not yet know a lane has no epoch to give. |
| Round every epoch down to its range of 10,000, everywhere. | A trial did, and it cured the symptom. But each batch must be rewritten. And a commit through a door would have an epoch that ended long before its offset, so a direct member would take the log for cut, and read events again. |
| Round only Metadata's up. | It needs the log's epoch too. |
| **Compute it from the catalog, above all of the log's.** | Chosen. Nodes agree through any failure, and a position means the same with a door and without. |

Direct clients keep the log's epochs, since a hint is heeded only if its epoch is higher.

**The cost.** Tools show leader epochs of over a billion through a door. A client that has been behind a door must be restarted before it connects directly, since it would take all Metadata for stale.
Java and franz-go now validate when a split or a merge gives a partition another broker, as at a reassignment on Kafka.

## Who is cured

Each consumer was stopped with SIGSTOP while its topic was made again behind a door. One run each.

| client | new events read, of 30 |
|---|---|
| Java 2.8.2, 3.9.2 and 4.4.0, current librdkafka, kafka-python | 30 |
| Java 2.0.1, librdkafka 2.0.2, both Saramas, kafka-go, aiokafka | 20, which is [remade-topic-skipped](remade-topic-skipped.md) |
| franz-go | None, with UNKNOWN_TOPIC_ID from its polls, just as without a door. It keeps the old topic's id. |

## librdkafka's deadlock

That takes an OffsetForLeaderEpoch at a broker which then leaves Metadata. Behind a door no failure causes either. We repeated [the trial that found it](../librdkafka-deadlock.md#making-it-happen) through a door, once:
five nodes, 48 partitions, and 14 times a node killed and then its successor. Of 24 consumers of releases 2.3.0, 2.10.1 and 2.17.0, half were closed and made again from their commits every 5 to 15 s.
None stopped or sent that request, and each read all 6,251 events. The topic was then made again while they stood still. Each asked about its partitions, and read all 12,502 new events.

## After a recovery

A recovery raises the door's epoch, so a client that outlives it validates. Testing that found another fault, which direct clients had too. A recovery adds 100,000 to the log's epochs, and the topic's next namesake begins lower, by the length of the catalog.
The old position's epoch was then unknown, so the consumer would go by its `auto.offset.reset`, and with `latest` skip. An epoch of a higher range than the log's now ends at the log's start, as a lower one does. That covers ranges that have wrapped around too.

**Tests.** `TestAConsumerBehindADoorSkipsNothingOfATopicThatIsMadeAgain`, `TestNoFailureMakesLibrdkafkaAskWhereAnEpochEndedBehindADoor` and `TestARecoveryRaisesADoorsLeaderEpochAndATopicCanStillBeMadeAgain` have processes.
`TestADoorGivesOneLeaderEpochForATopicsLife` and `TestAGroupGoesOnFromItsCommitWhetherItComesThroughADoorOrNot` are in virtual time.
