# idle-java-skips-remade-topic

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A running Java consumer skips the first events of a topic that is deleted and made again, if it has had no event of that partition since it started. It is kept from running (SIGSTOP) only while the topic is made and filled.
It started at the end, as by default. HOW=commit has auto.offset.reset=earliest, and resumes from a commit with no leader epoch, such as a tool's or commitSync(Map)'s. DIRECT=1 leaves out the door.

**Promise.** docs/doors.md, "Java from 2.8 and librdkafka from 2.3 notice a new topic of the same name, and read it from its start" (340 in test/promises.md). remade-topic-skipped says too that Java does not skip.

**Cause:** the remedy (doorEpoch in internal/kafka/steer/door_epochs.go, Snapshot.firstLeaderEpoch in internal/catalog/names.go) needs a position with a leader epoch.
Java gives a position none after a reset or a seek, or after such a commit, until it has read an event there. It skips on Kafka 4.4 too.

**Without the trigger.** CONTROL=1 gives the consumer one event of the old topic first, and passes. Needs Kafka's jars in the folder $KAFKA_LIBS.

**Test.** `make cases RUN=idle-java-skips-remade-topic` runs `test/cases/idle_java_skips_remade_topic.py`, and expects it to fail.
