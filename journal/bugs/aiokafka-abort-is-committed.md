# aiokafka committed an aborted transaction's events with its next one

**Found by** an independent test of applications, with aiokafka 0.15.0 on a secured cluster, and no fault.

**How it showed.** A transaction wrote an event, was denied its group, and aborted with no error. The next transaction committed, and `read_committed` had both events.

**The cause.** At a denial the client forgets what it has added. It then takes the transaction for an empty one, and sends no EndTxn.

**The fix.** Before such a client hears that AddOffsetsToTxn or TxnOffsetCommit is denied its group, the transaction is [doomed](aiokafka-commits-the-rest.md), if it has added anything. The next commit aborts it, and gets INVALID_TXN_STATE.
A denied topic did that already, by its batch. A fatal code in place of the denial would have been simpler, and would have hidden which ACL is missing.

**The cost.** That next commit ends the producer. A denial waits for a write to the store, and is put off while the coordinator is a node of 5b3c11be.

**The test** is `TestAiokafkaCommitsNoEventOfATransactionThatWasDeniedAGroup`.

## A second group

The client adds only a transaction's first group. For a second, the denial came from FindCoordinator, which names no transaction, so nothing could be doomed. An ACL that allowed Read and denied Describe on a single group did the same. That was `aiokafka-second-group`.

**The fix.** FindCoordinator denies no group to a user who may write some transactional id. The denial then comes from TxnOffsetCommit, and dooms the transaction.

| considered | why not |
|---|---|
| Deny no group to anybody | It cured the bug in a trial. But every plain consumer would meet its denial at another request than on Kafka, for no gain. |
| Spare only aiokafka | Its FindCoordinator looks like those of KafkaJS, kafka-go and Sarama. That is one more guess at who a client is, and an ACL would hang on it. |

**The cost.** It departs from Kafka's ACLs for those users. They learn which node would coordinate any name, which follows from the name alone. Every request about the group itself is checked as before.
