# Most clients skip the first events of a topic that is made again

**Who found it.** An independent test of clients. [The fix for Java](remade-topic.md) named this limit, and no known issue did.

**How it shows.** A member has read 10 events. Its topic is deleted, made again and given 30, and it gets the last 20. librdkafka and kafka-go did so while polling, and four more clients if they were paused meanwhile. Kafka 4.4 gave the same result.

**The cause.** These clients keep a position by the topic's name, and have no leader epoch for it or do not check that. Their fetch is the same as that of a consumer which has sought to offset 10 of the new topic.

**Why it is open.** We built none of these.

| option | what is in the way |
|---|---|
| OFFSET_OUT_OF_RANGE, once, if a connection asks the new topic for the offset that it last asked of the old one | It is left to try. It helps only a client that keeps its connection and its leader. With `auto.offset.reset=latest`, the default of most, the consumer would then skip all 30 events, and not 10. |
| Begin the new topic's offsets after the old one's end | Offsets are promised to begin at 0. |
| Refuse a name for some time after its deletion | A paused consumer outlasts any such time, and programs that make a topic again at once would fail. |

**The test.** `TestAReaderWithoutLeaderEpochsSkipsNothingOfATopicThatIsMadeAgain`, which is expected to fail.
