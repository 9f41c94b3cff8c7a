# A slow hand-over ends a connection with requests in flight

**This bug is open, as `rolling-restart-librdkafka`, and no fix was built.** Nothing acknowledged is lost.

**How it showed.** The test of a rolling restart under librdkafka without idempotence [failed about once in five on starved cores](../reviews/the-split-front.md). It passed twelve runs after [nodes that are starved alike](starved-alike.md) were no longer judged slow.

**The cause,** by that review's trace and our reading. Batches waited 3 s for an owner, and were refused. No later batch of that connection may then be stored in the partition, or it would overtake them.
So the node answers all that it has read, and ends the connection. What the client sends before it sees the end has no answer.

**An idea that does not help:** go on answering for a while, as a fenced connection does. A client that keeps sending has some batch on its way whenever the end comes, which is [`fenced-in-doubt`](fenced-in-doubt.md).

**Left to try:** hold such batches for as long as their request's own timeout while the hand-over is planned. That must not delay the refusal which an outage of the store is promised.

**The test** is `TestABatchThatCrossesALastRefusalIsAnswered`. It shows the node's part, and runs no librdkafka.
