# aiokafka-sees-no-commits

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** aiokafka's admin client is told that a group has no commits, with no error, if it asks while the group's coordinator is being replaced. Here one node of three is frozen for 5 s.

**Promise.** docs/guarantees.md, "An answer that claims to be the latest covers all that was acknowledged before the question. That goes for ... OffsetFetch".

**Cause:** aiokafka reads only the partitions' errors. singleGroupResponse in internal/kafka/api/09_offset_fetch.go knows that, and repeats the error for each partition that was named.
list_consumer_group_offsets(group) names none, so the reply has no partition, and reads as an empty group. ListGroups closes such a client's connection for the same reason.
Kafka 4.4 gives it empty answers too, when a broker is restarted.

**Without the trigger.** CONTROL=1 has no fault, and passes. FAULT=store takes the store away for 6 s instead. DIRECT=1 leaves out the door.

**Test.** `make cases RUN=aiokafka-sees-no-commits` runs `test/cases/aiokafka_sees_no_commits.py`, and expects it to fail.
