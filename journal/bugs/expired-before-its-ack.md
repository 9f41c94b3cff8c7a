# An event expired before its ack was sent

**This bug is narrowed.** The rest is part of `stays-at-frozen`. Live readers got the event.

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

**What is left.** An ack that comes over 30 s past the retention, or over 65 s after the append, can still be for an expired event. So can one that was late because the client itself was paused.
No grace covers every timeout, since "retention takes effect within a minute" bounds it.
