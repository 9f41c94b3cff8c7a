# After an abort

## The problem

Before KIP-890, [rule 9](modelling-transactions.md) shuts out every connection that a producer had when it aborted. The client found that out by sending a batch, which was refused.
So an ordinary abort cost the next transaction an error at each node. If librdkafka aborted that transaction too, with the batch in flight, it stalled for the whole of the call's timeout:
its abort purges the queues once, and a batch that then gets a retriable error goes back into one (`TestLibrdkafkaStrandsABatchThatIsRefusedDuringAnAbort`).
The fault rig hid that by aborting in calls of a second each.

## Why the last connection cannot be trusted

Requests on one connection arrive in order, and a client that has had every answer has nothing in flight. But a node cannot know that the client has had every answer. It sees the same bytes, in the same order, in both of these:

| | first | then, on the same connection |
|---|---|---|
| an ordinary abort | Batch 1 is acknowledged. The client aborts, and adds the partition again. | The next transaction's first batch, with sequence 2. |
| a late request | Batch 1 is acknowledged. Batches 2 and 3 are delayed, so the client hangs up, aborts, and adds the partition again. | Batches 2 and 3. The close is behind them. |

Whatever takes the first takes the second. The client then sends its own sequence 2 on a new connection. If those are other events it has to abort again. If they are the same, as when an application replays its input,
they are acknowledged as a retry, and batch 3 commits with them. Nothing in a Produce request depends on an answer that the client has read, so no batch can prove that it is new. In the model this is `WITHOUT_RULE_9_SHUTTING`, which fails.

## What was done

The rule stays, and the client is made to connect again before it sends. A sweep comes while the client waits for AddPartitionsToTxn, so its connections are idle. The owner has them closed then, at its own node and at those that forward to it.
That is only a courtesy: if it is lost or late, the batch is refused as before.

- **A lane shuts a producer out once for each abort,** and not once for each partition. Otherwise a transaction's second partition would refuse the connection that was made for its first. The sweep's nonce is drawn after the abort,
  so any connection that is newer than its first hearing is newer than the abort. The model has that, and fails if an abort keeps the nonce (`WITHOUT_RULE_9_NEW_NONCE`). So does the simulator.
- **Only Java and librdkafka are hung up on,** since they notice when an idle connection closes. A client that finds out by writing to it would have a batch in doubt, which is worse than one that is refused.
- **Wrong guess:** that `courier` could carry the word to members. A member dates a connection by the owner's clock as its link last showed it, up to 200 ms ago. librdkafka connects again at once, so it still looked old:
  8 batches were refused in 10 aborts. The word now goes by the link, with a reading of the clock that the member keeps.

These are ten aborts on three nodes and four partitions, on a very busy machine (`TestAnAbortCostsTheNextTransactionNoRefusal`).

| | batches refused before | now | an abort and the next acks, before | now |
|---|--:|--:|--:|--:|
| Java 3.9 | 40 | 0 | 0.8 s | 0.8 s |
| librdkafka 2.16 | 23 | 0 | 2.2 s | 1.1 to 3.5 s |
| librdkafka 2.0 | 36 | 0 | 4.6 s | 4.6 s |

So the errors are gone, but not the time. librdkafka doubles its pause before each new connection, up to `reconnect.backoff.max.ms`, which is 10 s unless it is set. A producer that aborts every transaction meets that, as it did before.
From release 2.0 it is now spared that, since [each abort gives it a new epoch](bugs/gap-after-an-abort.md).
A node [does not take that pause for a cut from clients](bugs/c2-unvisited-after-a-hang-up.md).

## What is left

A batch is still refused on a connection that has carried none before, after a takeover or a move, and if it overtakes the hang-up. A TxnOffsetCommit still has its connection closed, which strands nothing.
So faults can stall librdkafka's abort, which is the open bug [`abort-strands-a-batch`](bugs/abort-strands-a-batch.md). The rig makes one call, and watches the client's statistics meanwhile. Only if an event is left over with none in flight does it repeat the call, and its report lists each time.
