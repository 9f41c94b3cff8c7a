# librdkafka is not told that it has reached the end (open)

A consumer that has read every event of a transactional topic gets no PARTITION_EOF, and its `position()` stays short of the end, until its group commits or 8 to 30 s pass.
That is the cost of [holding the last marker](close-skips.md#the-cost). It was listed as a stall. It is a wrong answer, and ours: the node says that the partition goes on, and serves nothing of the rest.

## Two cures that failed

**An empty batch in the held marker's place.** librdkafka raises PARTITION_EOF when its fetches reach the end, and stores no offset for an empty batch, so `close()` would skip nothing.
We built that, and also sent the marker in some later replies, to move `position()`. One run of each with librdkafka 2.16.0 had three transactions, ending at offset 6, and a member that never commits:

| after the last event | PARTITION_EOF | `position()` at the end |
|---|---|---|
| as it is | 9.0 s | 8.5 s |
| with the empty batch | 0.5 s | not within the run's 30 s: it stayed at 5 |

The client ignores a marker that is behind its fetches. So this makes one answer prompt, and the other wrong for good. Quix Streams waits for `position()` as it restores its state.
No request shows which of the two a consumer is waiting for.

**Hold a marker only on a connection that brought the events before it.** That is meant for the reader which only shares a member's host and `client.id`, and starts at the marker.
But a member that has reconnected, or has moved to another node, sends the same fetch with its queue still full. `TestLibrdkafkaThatNeverCommitsGetsTheLastMarkerInTheEnd` got the marker at once, and failed.
So `close-skips` would come back after every failover, and that loses events. A reader that has read the events itself would still wait.

## Why none is in sight

The one thing that moves `position()` past a marker is also what `close()` commits, and only a commit tells a node that the client's queue is empty. The cure is in [the client](https://github.com/confluentinc/librdkafka/issues/3400).
Once a release has it, markers need be held only for earlier ones. Until then a late end is better than skipped events.

`TestAReaderInNoGroupDoesNotWaitForAMemberOnItsHost` shows the bug.

## A second reader's verdict

**Both failures stand, and the bug is ours.** The reader built neither cure again.

- **The bug** was run again with librdkafka 2.16.0, three transactions and a member that never commits, twice on each. Here PARTITION_EOF came 9.0 s after the last event, and `position()` reached the end after 8.5 s. On Apache Kafka 4.4 they took 0.5 and 0.1 s.
- **The empty batch.** The client's source agrees. `rd_kafka_msgset_reader_msg_v2` drops a record that is before its next fetch, and only afterwards looks whether it is a marker. A marker at a later offset would move `position()` past the true end.
- **Only the connection that brought the events.** The failed test fetches at the marker on a new connection, as a member does after a failover, and as the innocent reader does. Nothing in that fetch tells them apart.

"None is in sight" is not a proof. Holding no markers ends this bug, and brings back `close-skips` for every consumer, which Kafka has.
Consumers with `enable.auto.commit=false` wait too, though their `close()` commits nothing, and no request shows that setting. An operator's setting could spare them, and was not tried.
