# KafkaJS's `sendOffsets` threw after an abort

**Found by** an independent test of clients, with no fault. It also showed after a rolling restart.

## The cause

After an abort, a group refuses offsets on the producer's old connections. KafkaJS cannot bear a closed connection, so it got NOT_COORDINATOR, which its source lists among the errors to retry.
But it lists that name, and calls the code `NOT_COORDINATOR_FOR_GROUP`. The same holds for the coordinator's other two codes. No test had the real client send offsets after an abort.

## The fix

It gets UNKNOWN_TOPIC_OR_PARTITION, the one name in its list that matches. A client with `kafkajs` in its id also gets that in place of the coordinator's three codes, so it outlasts a change of coordinator.

## The tests

`TestKafkaJSIsAskedToRepeatItsOffsetsWithTheOneCodeThatItRetries`, and `TestAfterAnAbortOffsetsOnAnOldConnectionAreRefusedOnceOrLoseIt`, which expected the old code.

## The cost

KafkaJS logs an error, and waits about 300 ms before it repeats the request.
