# An event expired before its ack was sent

**This bug is narrowed.** The rest is listed as `expired-before-its-ack`. Live readers got the event.

**How it showed.** An independent check's `freeze` has 15 s of retention. An event was stored as its node froze, and [its retry was acknowledged 40 s later](../check-of-promises.md#n9-an-ack-after-the-event-had-expired), when it could no longer be read.

**The cause.** Retention runs from the append. A client with nothing to send to a living node waits out its own timeout: 20 s for franz-go, and at times twice that, 30 s for Java and 60 s for librdkafka.

| option | |
|---|---|
| Refuse the retry, or store it again. | The first says that a stored event was not, and the second is a duplicate for those who read it. |
| Keep the event until its ack is sent. | No living node knows which acks the frozen one sent. And the events behind it must go within a minute of their own time. |
| Always keep events for 45 s at least. | A short retention would take several times the space with no fault at all. |
| **Keep them longer after a node has failed.** | Chosen. |

**The fix.** For 65 s after any node dies, freezes or is cut off, a retention of under 65 s counts as 30 s longer, up to 65 s ([grace.go](../../internal/log/laneio/grace.go)).
Events expire by their pack's stamp, and a quiet lane packed every 25 s, which with the grace would pass the promised minute. So a lane with such a topic packs sooner: every 5 s for a retention of up to 35 s.

**The test** is `TestAnEventThatWasStoredAsItsNodeFrozeOutlastsItsProducersTimeoutAndStillExpiresInTime`.

**The cost.** Such a lane puts up to five times the packs while it is quiet, and its events go up to 20 s nearer to their time. After a failure they stay up to 41 s past it.

The grace at first [let retention miss its minute](retention-after-a-grace.md) when a pack was late.

## What is left

An ack that comes over 30 s past the retention, or over 65 s after the append, can still be for an expired event. So can one that was late because the client itself was paused.
No grace covers every timeout, since "retention takes effect within a minute" bounds it.
`TestAnEventCanBeReadWhenItsAckComesHoweverLateThatIs` shows it with a timeout of 90 s: the ack came after 100 or 130 s.

**A failed attempt: leave such a retry in doubt.** `answerRetry` gave REQUEST_TIMED_OUT, which claims nothing, if the original was below the partition's start. No expired event was acknowledged then.
But franz-go gives up no idempotent batch that is in doubt, and the event never comes back. In 3 runs of 3 the producer was still sending it again after six minutes, and its partition takes nothing behind such a batch.
It also breaks the promise that a retry of one of the last five batches gets its offset for a week. And it does not help an ack that expires in a paused client's socket.
So the ack stays. It says that the event was stored once, at that offset, which is true. Kafka answers the same, since it keeps a producer's state past retention.

## A second reader's verdict

The attempt stands, and the bug is not ours alone. On Apache Kafka 4.4.0, with `retention.ms=2000`, a scripted idempotent batch was sent again after 10 s. In three topics of three it was acknowledged at offset 0, while the log ran from 1 to 1.
