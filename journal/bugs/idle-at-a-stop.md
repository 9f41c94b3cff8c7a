# An idle producer sends into a node that is stopping

**This is narrowed, and still open** as part of [`late-batch`](l11-late-batches.md). It affects Java and kafka-python without idempotence.

**How it showed.** When the store turned slow just as a node stopped, producers that send in bursts had [ten events reordered in a stop](lingering-in-a-stall.md), and some stored twice.

**The cause.** Only a reply can ask for a pause, and an idle producer's first reply was an ack. By then it had sent a whole burst, which the node had to refuse, hold or pass on before it could know how the store would be.

**The fix** (`kafka/hush.go`). A node that begins to stop closes such a Java producer's connection once it has been quiet for 25 ms. It closes only its own direction, so that a client which has stood still can read all its acks.
If the client connects again, the reply to ApiVersions pauses it before it has sent a batch. That request does not show what a client is, so the node goes by the address and `client.id`.
A connection that an ack has paused is treated as before. So are kafka-python, clients with idempotence, `acks=0` or `order=fenced`, and Java before 2.4, whose greeting has no name.
The tests are `TestANodeThatIsToStopClosesAnIdleProducersConnectionAndPausesItsNextOne` and `TestANodeThatIsToStopClosesNoIdleConnectionOfAClientThatReversesNothing`.

## Trials

These ran before [an independent review](../reviews/closing-idle-connections.md), when the node closed both directions, and kafka-python's connection too. That review has the later ones.
Three nodes were stopped in turn. Four Java producers with `linger.ms=0` sent four events every 0.2 to 0.5 s, and two of kafka-python sent 64 every 0.6 s. No event that had an ack was lost.
Up to six clusters shared four cores, and in some runs a node stood still for up to 1.1 s.

| events reordered, and stored twice | before (c439419) | now |
|---|---|---|
| the usual store | 1 and 0, in 27 stops | 0 and 0, in 36 |
| a steady 0.12 to 0.35 s | 19 and 0, in 18 | 2 and 0, in 18 |
| it turns to 0.7 to 1.2 s with the stop | 224 and 12, in 27 | 1 and 0, in 45 |
| it does so 350 ms into the stop | 270 and 29, in 18 | 0 and 0, in 18 |
| the usual store, and clients with a round trip of 20 ms | 4 and 0, in 63 | 6 and 0, in 72 |
| the same with 2 ms | 1 and 0, in 18 | 0 and 0, in 18 |
| producers that are never idle, and the store turns slow with the stop | 63 and 34, in 45 | 156 and 19, in 45 |

The last row is not this change's case, since those producers have requests in flight as the stop begins. One run of five had all the disorder on each side. The review traced the like to a backlog that meets a restarted node.
The trials with a round trip had Java producers with `retries=0` in place of some others. None used TLS or SASL.

## The cost

- **A burst can cross the close, with no fault.** It is not stored, and the client sends it again in reverse: `TestAStoppingNodeAnswersTheBatchesThatCrossItsClose`. The chance is the round trip over the time between bursts. A busy client that stands still at that moment looks idle, and its next requests cross the close too.
  With `retries=0` it fails instead. At 20 ms, two such producers had 28 events fail in 63 stops, against 8 before. At 2 ms none failed in 18 stops. `order=fenced` avoids that.
- **The first burst waits** for the hand-over or the exit, where it used to be passed on. Java's longest ack in a run with the usual store was 0.69 to 0.75 s, against 0.47 and 0.57 s before (and 0.95 s in a run with a stall).
- **A namesake is paused too.** A Java client with the producer's address and `client.id` that connects to the stopping node waits for up to 2 s, even if it is a consumer.

## What is left

The node cannot pause Java if that had appended nothing on an open connection. **For kafka-python the fix was tried and failed:** a client that had stood still dropped its last acks with the close, and stored eight times as many events twice.
So it is treated as before. Lingering stays for those, with its [harm in a stall](lingering-in-a-stall.md#what-is-left).
A build that closes and does not linger had no event reordered in 36 stops either, so these trials cannot tell the two apart.

**No fix is left to try.** A connection has to end, and a burst can cross its end whenever that comes. To pause every new connection would hold up consumers and idempotent producers, which a refusal sends elsewhere at once.
