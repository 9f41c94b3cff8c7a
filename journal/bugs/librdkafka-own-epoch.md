# librdkafka can still deadlock with a leader epoch of its own (open)

**Found by** reading what [the fix for its deadlock](../librdkafka-deadlock.md) had left.

**How it shows.** A consumer that is assigned an offset with a leader epoch sends OffsetForLeaderEpoch, the request that the deadlock takes. That was reproduced. The race itself was not run again.

**The cause** is the client's order of locks. Nodes keep it from that request by giving it no epochs, but here the application gives one.

| considered | why not |
|---|---|
| Withhold epochs from every client that is not known to need them. | It does nothing for an application's own epoch. And epochs are how other consumers [notice that a topic was made again](remade-topic.md), so it would trade a stall for skipped events. |
| Keep a dead node in Metadata, or do not advertise the request. | [Both lost before](../librdkafka-deadlock.md#options). |

**The test.** `TestLibrdkafkaSendsNoRequestThatCanDeadlockItForALeaderEpochOfItsOwn` is expected to fail, as `librdkafka-deadlock`.
