# An acknowledged event of librdkafka lay behind a later one

**How it showed.** An independent check on a bad store saw it once, with `message.timeout.ms=5000`. A scripted proxy then repeated it: the log has B, C, B, and the producer is told of the second B.

**The cause.** It is [a copy in a new epoch](l19-new-epochs.md), and Kafka does the same. With `socket.max.fails=3` and slow puts there is a second way, which Kafka lacks: C's [lone ack](c-librdkafka-aborts.md#an-ack-that-covers-one-batch) keeps the client from inferring that B is stored.

**The fix.** The second B [is refused](l19-new-epochs.md#the-fix), in both cases, so the log has B, C. Lone acks stay, since removing them would bring back offset -1.

**The cost.** B is stored, and its producer gets an error that leaves it in doubt. In the second case Kafka's client reports success, with no offset.

**The test.** `TestABatchThatIsSentAgainInANewEpochIsNotAcknowledgedBehindALaterOne`.
