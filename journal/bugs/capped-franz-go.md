# A capped franz-go 1.20.7 committed nothing, and reported success

**Found by** an independent test of transactions. With `MaxVersions` at Kafka 3.7 and no fault, events were acknowledged and the commit succeeded, but no `read_committed` reader got them: 12 producers of 12, in each of nine runs. Kafka 4.4 refuses the batch.

**Cause.** That release takes up KIP-890 from the feature `transaction.version` alone, so it sends no Add, though its Produce is of the older protocol. By its source it then takes the transaction for empty, and sends no EndTxn.
A coordinator takes a batch with no Add in an epoch that has had no outcome.

**First fix.** A franz-go whose ApiVersions is below v4 is not told of the feature, and so uses the older protocol. `TestAFranzGoThatIsCappedBelowOwnEpochsIsNotToldOfThem` fails without that, and the case that found it now commits in 12 of 12.

That missed a cap at Kafka 3.9, which has the greeting of 4.0, a client with another software name, releases 1.19.0 and 1.19.1, which do not read the feature, and a cap on Produce alone. An independent test showed all four.

**Second fix.** Every write of the older protocol needs an Add, as on Kafka. That was already the rule from an epoch's second transaction on, so every client that can run two transactions obeys it.
A part's owner says in `Inquire` and `Enlist` which protocol its write had. The batch gets INVALID_TXN_STATE, and is not stored. The flag travels in a bit that those messages did not use, so earlier builds ignore it.

| what a first trial lacked | why it matters |
|---|---|
| The rule for TxnOffsetCommit before v5. Such offsets get UNKNOWN_PRODUCER_ID, as in later transactions. | A client whose events are refused could still commit the offsets of its input, which is worse than the bug. |
| A refusal that outlasts the part's owner. | The next owner does not know the protocol, and would have had the part enlisted while its `Abort` was on the way: a torn transaction. The place now stays closed until it is swept. |
| Kafka's code. | It is given only where the batch can be neither a late one, nor for a topic that was made again since its Add. Those keep the code at which a client aborts and goes on, since Kafka Streams shuts down at INVALID_TXN_STATE. |

The first fix stays. With it such a client's transactions work, and without it they would only fail clearly.

**What is left.** As on Kafka, that client's commit still reports success after its events have been refused. The rule is not applied if the shard's owner is an earlier build, or if a part changes owners before the shard has heard of it at all.

**Tests.** `TestAFirstTransactionsBatchOfTheOldProtocolIsRefusedWithoutAnAdd`, `TestAFirstTransactionsOffsetsOfTheOldProtocolAreRefusedWithoutAnAdd` and `TestAnUnaddedPartStaysRefusedThoughItsNextOwnerDoesNotKnowItsProtocol`.
