# An acknowledged event of librdkafka lay behind a later one

**This bug is open, as `hasty-order`. No fix has been tried yet.**

**How it showed.** An independent check on a bad store saw it once, with `message.timeout.ms=5000`. A scripted proxy then repeated it: the log has B, C, B, and the producer is told of the second B.

**The cause.** It is [a copy in a new epoch](l19-new-epochs.md), and Kafka does the same. With `socket.max.fails=3` and slow puts there is a second way, which Kafka lacks: C's [lone ack](c-librdkafka-aborts.md#an-ack-that-covers-one-batch) keeps the client from inferring that B is stored.

**Left to try.** Compare a new epoch's leading events with those that the producer has just stored, and refuse matches with an error that leaves them in doubt. Removing lone acks would bring back offset -1.

**The test.** `TestABatchThatIsSentAgainInANewEpochIsNotAcknowledgedBehindALaterOne` is expected to fail.
