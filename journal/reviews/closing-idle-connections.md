# An independent review of closing idle connections at a stop

This reviews [the fix for an idle producer at a stop](../bugs/idle-at-a-stop.md). **For Java it is better than the old bug, once mended. For kafka-python it was worse, and is undone.**

## What was found

A node takes a connection for idle when it has answered every request and no more has come. A busy client that stands still looks the same, and it has acks yet to read.
In these trials three nodes were stopped in turn, with the usual store. Four producers without idempotence sent steadily, and were frozen again and again: Java for 0.25 s in every 0.6, and kafka-python for 0.5 s in every second.

| events stored twice, and reordered | before the fix | the fix as it came | now |
|---|---|---|---|
| Java | 3 and 142, in 45 stops | 22 and 37, in 27 | 0 and 88, in 45 |
| kafka-python | 23 and 5, in 18 | 196 and 122, in 18 | as before the fix, whose code it has |

No event was lost. Up to nine clusters shared four cores, and nodes stood still for up to 1.6 s. One run on each side had nearly all of Java's disorder, so that figure cannot tell them apart.

- **Java stored events twice.** It wakes to read one ack and send one request at a time. The closed socket answered with a reset, and Java drops its unread replies when a write fails.
  The node now closes only its own direction: `TestAStoppingNodeFailsNoWriteOfAProducerThatSeemedIdleAndStoresNone`. What Java sends meanwhile is still not stored, and can come again in reverse.
- **kafka-python stored events twice.** It drops the replies that it reads together with the end, so a half-close does not help. Its connection now stays open: `TestANodeThatIsToStopLeavesOpenTheConnectionOfKafkaPythonThatSeemsIdle`.
  That gives up what the fix gained it when the store turns slow with the stop: 67 events reordered in 27 stops had become one in 45. Duplicates from a sound cluster are the worse harm.

Promise 176 is now broken for Java, since batches that cross the close are not passed on. With `retries=0` they fail, with no fault.

## The producers that are never idle

The fix is not why that row of its trials got worse. We ran it again for 27 stops with kafka-python, and logged every reply. There were 471 events reordered, and no node closed an idle connection or paused a greeting.
We followed four of the cases. In each, an owner refused a large backlog as a straggler, since a later batch had overtaken it, and the retry was stored behind that.
In two, the backlog went to the node that had just restarted, as the client got a new map. In the one whose client log we read, kafka-python had asked only the stopped node for Metadata, for 4 s.
That is `late-batch` as it is listed. One such backlog is 30 to 60 events, so a single case makes the difference in the row.

## What was read, and not found

- Clients with `acks=0`, idempotence or `order=fenced` keep their connections. A request is either queued before the close or never started, so none is stored without an answer.
- A namesake's new connection is paused for 2 s at most, as the fix's notes say. The node's state is one key and one entry a connection, for the length of a stop. Nothing in the stop waits for a close.
- No test in CI stops a node in good order beside Java or kafka-python without idempotence. Kafka Connect has such producers, but its test only kills and freezes nodes.
- No trial used TLS or SASL. The half-close is the one that ends a connection after a refusal, which has tests with TLS.

## The changes to tests

- `TestAStoppingNodeRefusesNoTwoBatchesOfAJavaProducerThatWasIdle` lost its first append: **as strict.** Its assertion and excuse are the same, and its old set-up is in `TestAStoppingNodeAnswersTheBatchesThatCrossItsClose`, which excuses only a write to a closed connection.
- The test client's optional `clientID`: **as strict,** since it changes no frame when unset.
- This review changed two of the fix's new tests. They end a pipe at once, since a pipe has no half-close. The first lost its kafka-python case, whose opposite is now asserted.
