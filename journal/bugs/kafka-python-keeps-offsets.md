# kafka-python committed the offsets of an aborted transaction (narrowed)

**Found by** an independent test of applications, with 3.0.13 and no fault.

**How it showed.** A member lost a partition in the middle of a transaction. Its offsets were rightly refused, and it aborted. Its next transaction committed the lost partition's offset too, and the group skipped 10 events of 20. Kafka 4.4 does the same.

**The cause.** The client keeps each offset until a TxnOffsetCommit has no error for its partition. An abort does not clear them.

## The fix

It goes through an answer in order, forgets each partition that has no error, and aborts at the first that has one. So a refusal at which it would go on is now in one more entry, for the partition -1, behind entries with no error.
It raises what it did before, and has forgotten those offsets.

| considered | why not |
|---|---|
| A code that is fatal to it. | An ordinary rebalance would end the producer. |
| Pass over offsets in partitions that the member is not assigned. | Those of a partition that it has kept would still be committed, and a sound commit for another would be dropped in silence. |

**The cost.** On the wire, that answer has no error for partitions whose offsets were not taken. Only a client that names itself kafka-python gets it.

**The test** is `TestKafkaPythonCommitsNoOffsetThatItsGroupHasRefused`.

## What is left

If a batch is refused for good while AddOffsetsToTxn is under way, the client keeps the offsets and sends no TxnOffsetCommit, so no answer can clear them. A node cannot tell them from those of the next transaction.
`TestKafkaPythonCommitsNoOffsetOfATransactionThatARefusedBatchHasAborted` shows it when the refusal wins that race.
Left to try: fence that producer at an abort if its group was added and has answered no TxnOffsetCommit. The coordinator would have to learn of the group's refusals.
