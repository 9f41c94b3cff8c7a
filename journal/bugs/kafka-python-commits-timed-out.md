# kafka-python reported the commit of a transaction that had timed out

**Found by** an independent test of applications, with 3.0.13. With stock settings it took an outage or a pause of 70 s.

**How it showed.** A transaction had an acknowledged event, and timed out. Its next `send` failed, `commit_transaction()` returned, and `read_committed` had neither event. Kafka 4.4 does the same.

**The cause.** At UNKNOWN_PRODUCER_ID, INVALID_PRODUCER_EPOCH or OUT_OF_ORDER_SEQUENCE_NUMBER the client takes a new epoch, even in a transaction. It forgets that the transaction has begun, and so completes the commit without an EndTxn.

**The fix.** Its transactional batches get PRODUCER_FENCED in place of the second code, and INVALID_TXN_STATE in place of the others. Both are fatal there, and fail the commit.

| considered | why not |
|---|---|
| Refuse its InitProducerId that names an epoch. | The client drops a request whose coordinator it cannot dial, and would then complete the commit. |
| A code that only aborts. | It asks for no epoch after an abort, so it would be fenced next, or meet the same gap in its sequences for ever. |

**The cost.** The application has to make a new producer.

**The test** is `TestKafkaPythonCannotCommitATransactionThatHasTimedOut`.
