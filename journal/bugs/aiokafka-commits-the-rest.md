# aiokafka committed half a transaction

**Found by** an independent test of clients, with aiokafka 0.15.0 and no fault.

**How it showed.** A transaction had a debit, and a credit that was over `max.message.bytes`. The credit's future got MESSAGE_TOO_LARGE, the commit succeeded, and `read_committed` had the debit alone. Kafka 4.4 does the same.

**The cause.** The client commits whatever has become of its batches. A coordinator heard only of the parts that were opened, and not of a batch that was refused.

**The fix.** Before a node gives a transactional batch a final refusal, it has the coordinator record that the transaction is doomed. Until then the answer is REQUEST_TIMED_OUT.
Under KIP-890 a commit then gets TRANSACTION_ABORTABLE. Otherwise the transaction is aborted, and the commit gets INVALID_TXN_STATE. An abort works as ever.
Java, librdkafka, kafka-python and Sarama are spared, since they refuse such a commit themselves. Java and kafka-python may split a batch that is too large, and then lose nothing.

| considered | why not |
|---|---|
| Abort at once, as a timeout does. | That raises the epoch, so a producer that sees the error and aborts would be fenced. |
| Do it only for aiokafka. | franz-go and KafkaJS commit too, if the application does not look at a send's result. |
| Doom whichever transaction is open. | Without KIP-890, a late batch of the one before would end it. So a batch on a connection from before the last EndTxn is left in doubt, and that connection is closed. Its repeat dooms the transaction. |
| A new record. | Earlier builds refuse a shard for one. It is a bit above the id's date of last use. |

**The tests.** `TestAiokafkaCannotCommitTheRestOfATransaction` has the real client, and `TestATransactionThatHasLostABatchDoesNotCommit` a scripted one with restarts.
`TestADoomedTransactionOnlyAbortsAndTheNextCommits` moves the coordinator between any steps. `TestALateBatchThatIsRefusedDoomsNoLaterTransaction` has the third row.

**The cost.** Such a refusal waits for one write. An application that saw the error, wrote something else instead, and committed must now abort first, as it must with Java.
During an upgrade, the batch gets REQUEST_TIMED_OUT while its coordinator is an old node, and an old coordinator that takes a doomed transaction over lets it commit.

An independent test of the fix found one more. Under KIP-890, franz-go 1.20.7 seems to send no EndTxn when it aborts a transaction whose every batch was refused. Its next transaction then has the same epoch, and its commit gets TRANSACTION_ABORTABLE.
The one after that commits. On the wire that is a transaction which lost its first batch, so the refusal stays. 1.21.7 is not affected. aiokafka needs a new producer after a refused batch, as before, since it leaves a gap in its sequences.

**A lead that has no test yet.** In another independent test, kafka-python 3.0.13 let batches expire after a cut and a kill, and its waiting commit then succeeded without them: 3 of 272 commits, and 2 of 142 before this fix. No node had refused them for good. That was not traced.
