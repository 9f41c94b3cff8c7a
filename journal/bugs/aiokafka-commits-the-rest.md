# aiokafka commits half a transaction

**This bug is open.** It was found by an independent test of clients, with aiokafka 0.15.0 and no fault.

**How it showed.** A transaction had a debit, and a credit that was over `max.message.bytes`. The credit's future got MESSAGE_TOO_LARGE, the commit succeeded, and `read_committed` had the debit alone. Kafka 4.4 does the same.

**The cause.** The client commits whatever has become of its batches. A coordinator hears only of the parts that were opened, and not of a batch that was refused.

**Left to try.** Before a node gives a final refusal, it could have the coordinator abort the transaction, as a timeout does. That was not built.
It must spare Java, which splits a batch that is too large. It would also fail applications that see the error, write to another topic instead, and commit, as they can today.

**The test.** `TestATransactionThatHasLostABatchDoesNotCommit`, with a scripted client.
