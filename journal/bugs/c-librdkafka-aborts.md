# librdkafka's producer aborts

**This bug is fixed** by [an ack that covers one batch](#an-ack-that-covers-one-batch), except for [a release that nodes do not know](#a-release-that-nodes-do-not-know). A refusal came first, and only narrowed it.

## How it showed

In `make chaos-fresh` with seed 233747054, the idempotent producer on librdkafka 2.16 aborted at 847 s, with `rd_kafka_msgset_writer_write_msgq: assert: rkm`.
A node's link was slow, so requests with a timeout of a second were timing out. The producer had a [wide map](../wide-maps.md), and 51 partitions had just moved.
It had inferred an ack 0.4 s before, which it did only four times in the run. Every promise about the log was kept.

## The cause

This is read from the source of 2.15. librdkafka has a thread for each broker id. A partition's queue to send belongs to its leader's thread, which uses it without a lock.
The assertion says that the queue was emptied between being counted and being read. One function touches it from another thread: `rd_kafka_dr_implicit_ack`,
which takes an ack to cover earlier batches too. Both steps below come of one slip: a batch stops counting as in flight before its outcome is dealt with.

1. Batch 1 is stored, but its request to id A times out, or loses its connection. The partition has meanwhile moved to id B, whose thread spins until nothing is in flight.
   B sends batch 2 before A has put batch 1 back.
2. The partition moves on to id C, which queues batch 1 and spins in its turn. Batch 2 is acknowledged. C begins to write batch 1, just as B removes it.

So it is a race, and no ack behind an error is needed. Aliases and wide maps are not needed either, though they make more changes of id.

A scripted broker reproduced it. That had three ids, Kafka's rule for sequences, and no hints. It hung up in place of one ack in 15. Each run was one producer for 20 s.

| the broker | runs | aborts | inferred acks in a run that ended |
|---|--:|--:|--:|
| deals the leaders anew in each Metadata reply | 12 | 2 | 27 to 46 |
| keeps its leaders | 2 | 0 | 0 |
| deals them anew, and never hangs up | 2 | 0 | 0 |
| as the first, with the refusal below | 4 | 0 | 0 |

Without the abort, the same race makes the client report batch 1 as delivered with offset -1. Java infers no acks: only DUPLICATE_SEQUENCE_NUMBER made it report that offset, and [no node sends Java that](l2-used-sequences.md).

## A refusal

A node cannot know that batch 1's ack never arrived. So it refuses each batch that does not follow its partition's last one on the same connection, and takes it when it or an earlier one comes again.
The client has put them in order by then ([produce_runs.go](../../internal/kafka/compat/produce_runs.go)). A batch with sequence 0 is never refused.

| choice | why |
|---|---|
| Refuse before storing, and do not just withhold the ack. | A stored batch that waits for its retry is stored twice if the client [begins a new epoch](l19-new-epochs.md) meanwhile. |
| NOT_LEADER_OR_FOLLOWER | librdkafka does not count it against `retries`. It does then ask for Metadata, which can move the partition again, but each node takes the batch the second time. REQUEST_TIMED_OUT came first, and [failed events in a rolling restart](../reviews/runs-and-wide-requests.md). |
| The node remembers the refusal, as well as the connection. | Otherwise a client whose connections do not outlive a backoff would never get on. |

We ran librdkafka 2.16 against a real node, through a proxy that did what the scripted broker does. Each run was one producer for 20 s, with about 10,000 events. These figures, and the cost below, are from when the code was REQUEST_TIMED_OUT.

| the proxy | backoff | runs | events with offset -1, before | now |
|---|--:|--:|--:|--:|
| deals the leaders anew, and hangs up in place of one answer in 15 | 1 ms | 12 | 296 | 0 |
| the same | 50 ms | 6 | 119 | 0 |

No run aborted, before or after. No event failed or had a wrong offset. An earlier form of the fix, in which a connection's memory outranked its node's, let 7 events through in 12 runs.
With every connection cut after 300 ms, eight producers of eight delivered everything, at most 1.1 s after their last event where it had been 0.2 s. That needed `metadata.recovery.strategy=none`.
Without it three of eight stopped for as long as the cuts went on, with or without the fix: [they ask their seed for nothing](../reviews/runs-and-wide-requests.md#connections-that-last-300-ms).

The tests are in `00_produce_runs_test.go`, first `TestLibrdkafkaGetsNoAckForABatchThatMayHaveOvertakenAnother`.

**The cost** is a round trip and a backoff for each partition after each move and reconnection, and a request for Metadata.
In three trials each on three busy cores, the worst gap in acks went from 1.23 s to 1.84 s on SIGTERM, and from 1.80 s to 2.18 s on SIGKILL. The medians did not rise. A connection keeps about 70 bytes for each partition.

### In a transaction

This now holds only for releases that get no lone acks. The others' transactions are [refused nothing for a move](abort-strands-a-batch.md).

librdkafka [cannot abort](../../docs/transactions.md#old-and-new-clients) while a refusal is on its way to it, and nodes close its connections after each abort. To refuse every new run would often block the next abort.
But a transaction ends only when the client has the outcome of all its batches, so its first batch in a partition has overtaken nothing. The node marks the batch that it would have refused, and the owner refuses it only if its part has begun.
The mark takes a bit that a transaction's forwarded batch did not use, and an owner of an earlier build ignores it.

We tried that, and also to hold the ack for 150 ms so that the client could send the overtaken batch first. These are first forms of both, with librdkafka 2.16, one node, and a proxy that deals the leaders anew.

| | neither | the ack is held | the owner refuses |
|---|--:|--:|--:|
| events with offset -1, of about 13,000, with a hang-up in place of one answer in 15 | 83 | 21 | 0 |
| aborts without `flush` that blocked, with each partition moving all the time and a store of 2 to 6 ms | 10 of 94 | 15 of 73 | 18 of 60 |
| the same, with a store of 30 to 60 ms | 32 of 576 | not run | 36 of 541 |

With the refusal as it is now, 3 of 24,297 events had offset -1, all in one of three runs.

**The cost** is that of any run, for each move or reconnection within a transaction. An abort without `flush` that meets the refusal blocks, as it does at any retriable error. The table shows how much more often that was.
The tests are `TestOnlyTheOwnerRefusesATransactionsBatchThatMayHaveOvertakenAnother` and `TestABatchThatMayHaveOvertakenAnotherIsTakenOnlyAsItsPartsFirst`.

### What got past it

Those three left no record, and 135,000 more events through that proxy had none. So we widened the race: the client's thread slept for up to 3 ms between its two steps, as if it had lost its processor, and its backoff was 1 ms.
Then 73 of 50,139 events had offset -1. We read the wire for six batches. Each time, the batch after it had gone out ahead of it twice, and the node took that the second time.

| how it went ahead again | batches |
|---|--:|
| The earlier batch was sent again and failed again, which is another race. The node's own refusal can be that failure. | 3 |
| The earlier batch was not sent again in between. By the source, its thread had still not put it back. | 3 |

No number of refusals closes that. A thread can be held up for any time, and meanwhile its client sends just what one that got the ack would send.
Nor do refusals help with a `socket.max.fails` other than 1. The client then gives up on a request, keeps the connection, ignores the ack, and takes the next one for both.

## An ack that covers one batch

librdkafka infers only from a reply with no error. It has a second way to succeed: after DUPLICATE_SEQUENCE_NUMBER it reports the batch as stored, with the reply's offset and timestamp, and touches no other batch.
So that is how nodes acknowledge every idempotent batch of its ([produce_answers.go](../../internal/kafka/compat/produce_answers.go)). `rd_kafka_dr_implicit_ack` then never runs, which ends both the offset -1 and the abort.
An overtaken batch is sent again like any other, and gets its own offset. This needs no memory, so the bound of 4,096 partitions on a connection's runs does not matter to it.

| choice | why |
|---|---|
| Every ack, and not only those after a move | A node cannot know that an ack was ignored. And one ack with no error would speak for all the batches before it. |
| Only releases before 2.17, in any wrapper that gives the library's version | The client's manual says that this code brings no offset. The source passes the offset on in every release that we read, from 1.0 to 2.15, and 2.16 does so in the runs below. A release that followed its manual would lose every offset. |
| The refusal stays, outside transactions. | It keeps delivery reports in order nearly always, and it covers a release that is not known yet. |

We ran librdkafka 2.16 against a real node through the same proxy, with and without transactions, and read every topic back.

| | events with offset -1, before | now |
|---|--:|--:|
| the widened race | 73 of 50,139 | 0 of 48,589 |
| `socket.max.fails=0`, and one answer in four comes after the client's timeout | 21 of 761 | 0 of 621 |

Every offset that was reported was right, and no event failed or was stored twice.
The tests are `TestLibrdkafkaCanInferNoAck` and `TestOnlyIdempotentLibrdkafkaGetsALoneAck`. Every test of the real client checks its offsets.

**The cost.** A packet trace, a proxy that counts errors, and the client's debug log show DUPLICATE_SEQUENCE_NUMBER for each ack. Its statistic `acked_msgid` stays at 0.
Where the client would have reported -1, it now reports that batch after the next one: 8 times in those runs. The order in the log is not affected.

**No fix is left to try** for the inference. As with every workaround, the client must keep its name and version, which releases before 1.4 do not send, and the nodes must have been upgraded. The bound at 2.17 was [later removed](unknown-releases.md).

### A release that nodes do not know

A client that gets no such acks still has the race. The code cannot go to every client that a node does not know, since Java reports offset -1 for it, and another might fail every batch.
So a release before 1.4, or one that hides its name, is known by four traits together ([greeters.go](../../internal/kafka/compat/greeters.go)). It greets with v0 or from v3, counts its requests from 1, gives its batches a leader epoch of 0, and asks for its id with a timeout of -1.
Only one node sees that last one. It gives the producer a first epoch of 16384, as [for old franz-go](l1-false-acks.md), and every node goes by that. The default `client.id` serves as well.

We ran librdkafka 2.17 with both names changed, behind a relay that holds one answer in four past its timeout. Before, 12 of 40 successes had no offset, and now none.
The test is `TestLibrdkafkaIsKnownByItsTraitsWhereItHidesItsName`. We read the sources of 1.0 and 1.3 for the timeout, and did not run those.

**What is left** of `unrecognised-librdkafka` is a transactional producer with both names changed. Its timeout is a real one, and the other three traits are kafka-python's too. `TestATransactionalLibrdkafkaCanInferNoAckUnderAnyNames` shows it.

## A late retry

An overtaken batch is now sent again, behind as many later ones as were stored while its thread was held up. [A review](../reviews/lone-acks.md) held threads for 0.4 s, and saw up to ten.
Behind five or more, the owner searches its log, and each such retry got its offset. But if DeleteRecords, retention or cleaning has removed the batch in that instant, the owner has nothing to compare it with.
The node answers OUT_OF_ORDER_SEQUENCE_NUMBER, which is fatal. The client used to report offset -1 there, or abort.
That is `overtaken-and-deleted`, and `TestALateRetryOfLibrdkafkasIsNotOutOfOrder` shows it.

The search also used to stop short with LogAppendTime, if the application gave a later batch older timestamps. **That is fixed:** it now goes on as it does for Java, for every sequence and in transactions too.
Sequence 0 was left out at first, since a producer that has [really begun again](h13-endless-searches.md) would wait for the whole log to be read. But from 1.9 librdkafka does not begin again within an epoch.
By its source, it keeps a partition's count even while Metadata leaves that partition out. So the search needs no bound on its reads, which would only have narrowed the bug.
A forwarded batch says so in a bit that only transactions used, which an owner of an earlier build ignores.
The tests are `TestALateRetryOfLibrdkafkasIsLookedForWhateverItsTimestampsAndNotLeftInDoubt`, `TestLibrdkafkasFirstBatchIsLookedForWhateverItsTimestamps`, and for the owner's part `TestALateRetryOfLibrdkafkasIsFoundThoughLaterBatchesHaveOlderTimestamps`.
The cost falls on a client that does begin again, as an earlier release does if it is told that its topic has gone: it may wait for a long search before it is refused.

**Tried, and worse:** Java's answer, REQUEST_TIMED_OUT. We ran librdkafka 2.16 through the proxy above for 30 or 60 s, with one failure in three holding its thread for 0.4 s and a delivery timeout of 8 s. A reader deleted each event as soon as it had it.

| the answer | runs | stopped with a fatal error | had events time out | events stored twice |
|---|--:|--:|--:|--:|
| OUT_OF_ORDER_SEQUENCE_NUMBER | 12 | 4 | 0 | 0 |
| REQUEST_TIMED_OUT | 12 | 0 | 5 | 2,430, in those five |

The batch stays at the head of its partition until its delivery timeout. The client then [begins a new epoch](l19-new-epochs.md), and sends its other unanswered batches again as new. So we kept the fatal error.

**For a deleted batch, no complete fix is possible, and none is left to try.** A thread can be held for any time, and no node can know that it is. So whatever number of batches an owner remembers, and however long a deletion waits, a retry can come when nothing is left to compare it with. The client then has four reactions:

| answer | what librdkafka does |
|---|---|
| an ack | It reports success with no offset, for events that the owner cannot tell from others under the same sequence. That is [L2](l2-used-sequences.md). |
| a retriable error, or none | As above. |
| another final error | By its source, it reports the batch as not stored, which is false, and begins a new epoch. |
| OUT_OF_ORDER_SEQUENCE_NUMBER | It stops, and reports the batch as possibly stored. That is true, and nothing is stored twice. |

## The fault run

It no longer excuses that abort, or an ack with no offset. So a run with `--older-binary` can fail on either.
Its tap takes DUPLICATE_SEQUENCE_NUMBER for an ack only if that has an offset and goes to librdkafka, and the offset that the client reports is judged as ever. Any other use of the code fails the run, as before.
`TestADuplicateSequenceIsAnAckOnlyForLibrdkafkaAndWithAnOffset` has the near misses.
