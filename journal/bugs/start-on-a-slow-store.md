# On a very slow store, a consumer cannot learn where to start

**This bug is open,** as `start-on-a-slow-store`.

**How it showed.** Four nodes served twelve partitions, with an event every 6.3 s, and the store was made 5 s slower for all of them. Groups of kafka-go and KafkaJS read nothing until it was well again.
Those of Java, librdkafka, franz-go, Sarama and kafka-python were under 2.5 s late. At 3 s the two stop as well, also on 5a71fb2, though KafkaJS got some events in one run. At 2 s they are at most 9 s late.
Once the store was well, kafka-go had read every event within 3 s, and KafkaJS within 20 s.

The brief's two seconds are missed. guarantees.md claims them only while the store answers reads in its usual time. Kafka answers these questions from memory.

**The cause.** A fetch is served from memory. ListOffsets and OffsetFetch wait until the store has confirmed the lane, or they could give a stale answer. That takes up to two trips, if one is under way already.
Each is refused after `timing.Request`, which is 3.5 s, and its retry starts from nothing. The other clients keep their positions through a refusal. These two ask again:

- kafka-go closes its connection when a member refuses a fetch, as one does that cannot tell a quiet partition's end. It lists the partition's offsets before it fetches again.
- KafkaJS joins anew after a refused fetch or heartbeat, and asks for its commits before it fetches again. When its retries run out it restarts, and may [wait for its old session](forgotten-member.md).

By the code, any consumer that starts or gains a partition meanwhile waits in the same way. That was not run.

**Tried, and failed,** each in one run at 3 s and one at 5 s.

| the change | what happened |
|---|---|
| kafka-go's fetch gets REQUEST_TIMED_OUT, which it retries in place, if the end is undecided | It was refused all the same, and read as late. |
| It gets that in place of every NOT_LEADER_OR_FOLLOWER | It started its readers anew regardless, and read as late. Nor would that code send it to another node. |
| Requests wait 21 s for the store | kafka-go gave up by itself, since it allows 10 s for all its questions about a partition. KafkaJS read on at 3 s, up to 13 s late, and not at 5 s. A store that is down would no longer be reported within five seconds. |

**Not tried.** A retry could use the confirmation that its refused request began. That is older than the retry, so it could miss a commit or an event that was acknowledged in between: a wrong answer in place of a late one.

**The test** is `TestAConsumerLearnsWhereToStartOnAStoreThatIsSlowButAnswers`. It shows the refusals in virtual time, without the clients.
