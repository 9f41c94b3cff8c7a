# Idempotent Sarama 1.38 fails events when it retries (open)

**Found by** the tests of other people's clients.

**How it shows.** With an event every 5 ms and five broken connections, events fail with "message out of sequence added to a batch". One broken connection before the first event was not enough.

**The cause** is the client's. Events that come while a partition is retrying wait in a buffer, and `flushRetryBuffers` passes them on with no sequence. The client's own assertion then fails them, before any node sees them.

**A node cannot prevent it** once a connection has broken, and every retriable error takes the same path. It can only cause no needless retry. It no longer does so [after an abort](kafkajs-overlapping-sends.md).

The one retry with no fault that [was never explained](../other-peoples-clients.md#not-explained) was not looked into again.

**The test.** `TestIdempotentOldSaramaFailsNoEventForARetry` is expected to fail.
