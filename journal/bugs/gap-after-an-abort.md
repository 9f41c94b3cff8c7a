# librdkafka's sequences after an abort

**This bug is fixed for librdkafka from 2.0,** and [open for older releases](#what-is-left).

## How it showed

In [a fault run](../check-of-promises.md#at-80b608f), seven of librdkafka's transactions failed with UNKNOWN_PRODUCER_ID. Nothing was torn.

## The cause

librdkafka numbers a partition's events as they are queued. A sequence is that number less a base. An abort drops the events that it finds, and keeps the epoch. It gets the base wrong in two ways.

| what the abort drops | what the client does | its next batch in that partition | in the run |
|---|---|---|--:|
| A batch that is back in its queue after an error, and is stored after all | `rd_kafka_toppar_purge_queues` raises the base, as for events that were never sent. | It has a sequence that other events have, and is refused at once. | 5 |
| A request that is built and not yet sent | That fails with "Purged in queue", and the base stays. | It leaves a gap, and is refused for good after seconds of retries. | 2 |

The history has no sequences, so the seven are told apart by their errors and times. Five came after an abort with appends in doubt, and two some 7 to 10 s after that line in the client's log.

Both refusals are right. The first batch must not pass for a retry, and the second looks just like one that has overtaken another.

**It is not new:** the tests below fail in the same way at 4444092. The [lone ack](c-librdkafka-aborts.md#an-ack-that-covers-one-batch) plays no part. It leaves `acked_msgid` alone, which only the handler of plain acks and the statistics read, and no purge or change of epoch does.
The refusals that keep librdkafka's batches in order come before a batch is stored, so they cannot put one in doubt. The earlier run had two aborts that stranded a batch, where this one had nine.

## The fix

Each abort now ends the client's epoch, as under KIP-890, and a new epoch begins every partition at sequence 0.
The shard aborts as ever. When it has, the node answers EndTxn with UNKNOWN_PRODUCER_ID in place of success ([26_end_txn.go](../../internal/kafka/api/26_end_txn.go)).
librdkafka then sends InitProducerId with the epoch that it has (KIP-360), and reports that the abort has succeeded. Its own tests require that of it.

| choice | why |
|---|---|
| Every abort | A node never sees the request that was not sent, and cannot know that an ack has arrived. |
| Only in place of a success | No rule of the shard or the lane changes. A client that does not ask for the epoch is where it was before, and one that has a successor is fenced. |
| No sequence is taken on trust | A lane could let a transaction's first batch have any sequence. But it cannot tell that one from the second, if the first is late. |

**The tests.** `TestLibrdkafkaCommitsAfterAbortingABatchThatWasInDoubt` has the real client and a real node, with one ack turned into an error. `TestLibrdkafkaCommitsAfterAbortingARequestThatItHadNotSent` has the second way: one request may be in flight, and its ack is held until the abort has dropped the next.
`TestLibrdkafkaIsSentForANewEpochOnceItsAbortIsDone`, `TestANewEpochAfterAnAbortFencesNoSuccessor` and `TestNoOtherEndOfATransactionAsksForANewEpoch` have the answers.

`make chaos-features`, which first showed it, was run again with its seed at 9f4ab88, and passed: no fault aborted any of 6,215 transactions.

**The cost.** An abort takes one more write, and waits until its markers are committed. In return the next transaction waits for no sweep, and [keeps its connections](../after-an-abort.md).
In one run of `TestAnAbortCostsTheNextTransactionNoRefusal`, an abort and the next acks took 0.4 s with 2.16 and with 2.0. That page has 1.1 to 4.6 s, from a busier machine.
A packet trace shows an error for each abort. A producer's id changes after 32,767 aborts. A producer that aborts after its transaction has timed out now goes on in a new epoch, where its next transaction was fenced.

## What is left

Before 2.0, librdkafka fails the abort at that code, and its handler of EndTxn has no path that asks for an epoch. A node can make it ask only by failing a transaction, which is the symptom.
So those releases stay listed, as `gap-after-an-abort`. They are known from their source, and were not run.

The abort that [strands a batch](../after-an-abort.md#what-is-left) stalls before it sends EndTxn, so this does nothing for it.
