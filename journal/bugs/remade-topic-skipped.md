# Most clients skip the first events of a topic that is made again

**Who found it.** An independent test of clients. [The fix for Java](remade-topic.md) named this limit, and no known issue did.

**How it shows.** A member has read 10 events. Its topic is deleted, made again and given 30, and it gets the last 20. librdkafka and kafka-go did so while polling, and four more clients if they were paused meanwhile. Kafka 4.4 gave the same result.

**The cause.** These clients keep a position by the topic's name, and have no leader epoch for it or do not check that. Their fetch is the same as that of a consumer which has sought to offset 10 of the new topic.

## Tried, and not kept

[A patch](../patches/remade-topic-answers.patch) for e62eb0f3 has each connection remember the topic's id and its offset, for each partition that it reads. It has three answers for a fetch that asks a namesake for that same offset:

- **Reset:** OFFSET_OUT_OF_RANGE, once.
- **Rewind:** the same, and the connection's next question for that partition's latest offset gets the earliest. That is for `auto.offset.reset=latest`, the default of most.
- **Refuse:** POLICY_VIOLATION, for as long as it asks for that offset.

We ran the case above with group members of six clients, on one node and on three, once for each answer. These are the new events that a member got, of 30, if it was stopped while its topic was made again.
Each cell has `earliest` and then `latest`. kafka-python got 30 throughout, and kafka-go 20, even without the patch. The first test, of an earlier build, saw kafka-python skip too. It did so once more behind a door: see [that test](../reviews/features-after-the-join.md#not-mended).

| | nodes | as it is | reset | rewind | refuse |
|---|---|---|---|---|---|
| librdkafka | 1 | 20, 20 | 30, **0** | 30, 30 | 0, 0, with errors |
| | 3 | 20, 20 | 20, 20 | 20, 30 | 20, 20 |
| aiokafka | 1 | 20, 20 | 30, **0** | 30, 30 | **0, 0, with no error from its poll** |
| | 3 | 20, 20 | 30, **0** | 30, **0** | the same |
| KafkaJS | 1 and 3 | 20, 20 | 30, **0** | 30, **0** | 0, 0, and it crashed |
| Sarama | 1 | 20, 0 | 30, 0 | 30, 30 | 0, 0 |
| | 3 | 20, 20 | 20, **0** | 30, **0** | 30, 0 |
| librdkafka, assigned offset 10 on purpose | 1 | 20, 20, which is right | **30, 0** | **30, 30** | **0, 0**, with errors |

- **A reset loses more under the default policy.** We expected the rewind to mend that, and on one node it did, but for KafkaJS, which fetches on a connection of its own. On three it mostly did not.
  We take it that the client then asks another leader for the offset. A rewind is also a wrong answer to anyone who wanted the end.
- **A client that is sent to another node is not helped.** That node has not seen it read. Any reset or refusal reached librdkafka in only a few of the cases with three nodes.
- **A refusal stops consumers that used to go on.** aiokafka and Sarama, which were polling all the time and had got all 30 without the patch, got none on one node.
- **Every answer harms a consumer that wants that offset.** It got ten events that it had not asked for, or none. A member that is handed the partition with a commit at its old offset would send the same fetch.

The last holds for any answer. A consumer that goes on and one that has sought to the same offset send the same bytes on the same connection, and the first must not get what the second must.

| not built | what is in the way |
|---|---|
| Begin the new topic's offsets after the old one's end | It alone tells the two apart. But offsets are promised to begin at 0. |
| Refuse a name for some time after its deletion | A paused consumer outlasts any such time, and programs that make a topic again at once would fail. |
| OFFSET_OUT_OF_RANGE while the topic is missing | It is a reset, with the same loss under `latest`, and a paused consumer never gets it. |
| Have the coordinator rebalance the group, and refuse its commits until then | A member may fetch before its next heartbeat. Under `latest` it would then skip what came during the rebalance too. |

**The test.** `TestAReaderWithoutLeaderEpochsSkipsNothingOfATopicThatIsMadeAgain`, which is expected to fail.

## librdkafka was ours

librdkafka does check leader epochs. It was blind only because nodes [hide them from it](../librdkafka-deadlock.md). [Behind a door it has them again](door-remade-topic.md), and skips nothing. A direct client stays as it was, since there the epochs lead to a deadlock.
