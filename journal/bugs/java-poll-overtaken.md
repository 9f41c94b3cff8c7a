# Java's poll throws and skips events as it hears of a new leader (open)

**Found by** an independent test, as a lead: under KIP-848 with kills, `poll()` twice threw "Cannot set a new position without a valid current position".

**How it shows.** Six members of Java 4.4.0 read one topic for 90 s, in groups of their own, while a node was killed every 4 s. With `max.poll.records=10`, `metadata.max.age.ms=500` and a slow deserializer, they threw seven times and skipped nothing.
With the stock 500 events a poll they did not throw in 120 s. A program that delays the client's threads throws every time, and never gets one of its 16 events.

**The cause** is in the client. A poll asks the network thread to validate its positions, and goes on without waiting if Metadata has not changed. If a reply with a new leader epoch is handled just then, the network thread marks each position as awaiting validation.
The polling thread is meanwhile deserializing, and fails to advance its position. That exception is no KafkaException, so `FetchCollector` drops the events that it had collected from other partitions, whose positions it has advanced already.
A consumer that polls on skips them, and by the source so does one that commits as it closes. Any change of leader can do this.

**Kafka has it too.** [An independent reader](../reviews/tests-changed-for-eight-cores.md) ran the same program, unchanged, on one broker of Apache Kafka 4.4.0, and restarted that for a new leader epoch.
Six consumers of six, over two restarts, threw this exception and read 15 of their 16 events. That shows that the race is the client's. It does not show how often either system gives it the chance.

**An attempt failed.** Java validates only a position that has a leader epoch, so we gave it none, [as for librdkafka](../librdkafka-deadlock.md). The program then read all 16 events, with no exception.
But that epoch is how Java notices [a topic that is made again](remade-topic.md): four consumers of four then skipped the first five events of such a topic, with no error and no race. That is worse, and was not kept.

Metadata could leave out its leader epochs instead. But a fetch's hint has one too, and Java heeds [a hint away from a frozen node](../leaving-a-frozen-node.md) only by its epoch. That was not built.

**The test.** `TestJavaSkipsNothingThoughItHearsOfANewLeaderInTheMiddleOfAPoll` has the real client, and is expected to fail. If the threads do not meet, it passes.
`TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging` twice met the race by chance, and the driver's crash looked like a dropped member. Its Java members under KIP-848 now seek back, and must stay and skip nothing. In every other test the exception still ends the driver.

**Behind a door** [no failure changes a partition's leader or its epoch](door-remade-topic.md), and the same test must read all 16 events there. By the client's source it still validates when a split or a merge gives a partition another broker, so the race is left for those moments. We did not run that.
