# kafka-python commits a transaction without its event (narrowed)

**Found by** an independent test of transactions.

**How it showed.** Twenty producers (3.0.13, with defaults) ran while one node was cut from the store for 8 s, and another was killed and restarted. A few batches were never delivered, though all nodes were back. Each expired after 120 s, and the commit that was waiting for it succeeded. That lost 3 of 272 commits in two runs, 2 of 142 on an earlier build, and none of 74 with no fault. Each had one event.

**Why the commit passes.** The client's `Sender._dispatch_error` fails a batch that has run out of time with a retriable error, and leaves the transaction's state alone. No batch is then outstanding, so the commit goes ahead.

**Why the batch sticks.** The client [drops a request](old-clients-and-dead-coordinators.md) whose coordinator it cannot connect to. If that is AddPartitionsToTxn, the partition stays pending, and its batch is never sent.
If it was the transaction's first, `next_request_handler` takes the transaction for an empty one, and completes the commit with no EndTxn. We had assumed that a node was answering those commits.

## The fix

kafka-python adds a topic only when it has an event for it. So its commit aborts the transaction, and gets INVALID_TXN_STATE, if some added topic has no part.

The first idea was to go by partitions. That would refuse sound transactions: with `StickyPartitioner`, `send` adds one partition and then gives the event to another.

**The tests.** `TestKafkaPythonCannotCommitATransactionWhoseBatchHasExpired` has a proxy that breaks each connection which brings an append. `TestKafkaPythonCommitsEventsThatHaveNoKeys` has that partitioner.
`TestAProducerThatHidesLossesCommitsOnlyWithAPartInEachTopicThatItHasAdded` moves the coordinator.

**The cost.** The error is fatal to that producer. This client has no code for EndTxn that only aborts.

## What is left

**The case that was found is left, and no node can close it.** `TestKafkaPythonCannotCommitATransactionWhoseFirstRequestItHasDropped` shows it against scripted brokers.
Between the failed dial and the commit's success, the client sends only Metadata, whose errors do not reach its transaction, and one FindCoordinator.
A fatal code there would end it. But a producer that is starting sends the same bytes, as does one that has queued its request again, and what follows depends on the answer.
Nor need any node know that a dial has failed. So a node would have to end producers with which nothing is wrong.

A lost batch of a topic that has another is not seen either: the requests are those of a transaction with one event fewer. With the default timeouts and retries, such a transaction times out a minute before its batch does.

## A rule by partitions, tried and not built

A review proposed to refuse a commit with an added but empty partition, if all of its events had keys. Only an event with no key is given to another partition.
We tried the rule with 3.0.13 and keyed events, before building the way by which a coordinator would learn of keys. Between nodes an append has no flag to spare for that.

| transaction | the rule by topics | the rule by partitions |
|---|---|---|
| One batch of two expires: `TestKafkaPythonCannotCommitATransactionOfWhichOneBatchOfTwoHasExpired`. | commits without it | refused |
| One `send` of two raises, and the application goes on: `TestKafkaPythonCommitsAfterASendThatHasRaised`. | commits | **refused, and the producer ends** |

`send` adds the partition before the event is encoded, and only then raises for a timestamp that is no integer. The application has been told, so its commit is sound. A node gets the same requests in both cases.
Only the time before the commit differs, and a sound transaction may be long too. The rule would not help in the case that was first found.

That is a trade-off, and no proof. The rule by topics has the same cost, if the event that raised was its topic's only one. The rule by partitions would catch a keyed batch that expires or [runs out of retries](#out-of-retries),
unless its partition has another of that transaction's. It is left to build, with a way to tell the coordinator of keys that nodes of 5b3c11be cannot get wrong.

## Out of retries

An independent test of applications lost a batch with `retries=3` and an outage of 12 s. The client treats the last retriable error as it does an expiry, so this takes no short `delivery_timeout_ms`.
There a node had refused the batch. But that node had no store in which to record it, and the refusal is the same for a client that goes on to succeed at another node.
To remember it until the batch is seen elsewhere would need every node to tell the coordinator, and was not built. Nor would it do: `TestKafkaPythonCannotCommitATransactionOfWhichOneBatchOfTwoHasRunOutOfRetries` shows the loss with tries that reach no node.
To hold such a batch in place of refusing it was not tried either. Each try would then last `request_timeout_ms`, so three would outlast the transaction, and the batch would take memory for all of an outage.
