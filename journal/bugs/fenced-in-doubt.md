# The fence left batches unanswered

**This is narrowed, and cannot be closed for every client.** What is left is `fenced-in-doubt` in `test/known`.

**How it showed.** Java with `order=fenced` and no retries had sends fail with a broken connection whenever a node was stopped. Its application could not tell whether they were stored.

**The causes.** [The fence](../order-across-routes.md#the-fence) ended a connection with its first refusal, and did not read what the client had sent meanwhile. And `order=fenced` also turned off the pause that a stopping node asks of Java.

**The fix.** The refusal asks the client to pause for 150 ms (KIP-219). For 50 ms after it has left, the node refuses each further batch without idempotence, and only then ends the stream. Java with the fence is paused by a stopping node as any Java is.
A client that is spared the fence sends its unanswered batches again, so its connection ends at once, as before.

| two Java producers, a rolling restart of three nodes | sent | refused as not stored | in doubt | twice, or out of order |
|---|--:|--:|--:|--:|
| before | 19,428 | 223 | 182 | 0 |
| after | 20,059 | 256 | 0 | 0 |
| after, beside three other clusters on four cores | 18,932 | 321 | 1 | 0 |

We did not trace that one. A client that stands still for 50 ms hears of the pause too late.

**Tests.** `TestABatchThatFollowsAFencedOneIsAnswered`, `TestAClientWithTheFenceThatGoesOnSendingLosesNoAnswer` and `TestANodeThatIsToStopPausesJavaWithTheFenceToo`.

**The cost.** A fenced producer has its new connection 50 ms later, or 150 ms if it pauses. One that neither pauses nor retries fails the events of those 50 ms too.

**What is left, and why it must be.** Only a new connection shows that a batch was sent after the refusal, so the old one has to end. Kafka's protocol has no way to announce that, but for the pause.
A client that ignores it may have a request on its way at whichever moment the node chooses, and so may one whose round trip is longer than the node waits. That batch is not stored, and gets no answer.
`TestABatchThatComesAsAFencedConnectionEndsIsAnswered` shows it.
No fix is left to try.
