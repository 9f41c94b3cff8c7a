# aiokafka committed an aborted transaction's events with its next one (narrowed)

**Found by** an independent test of applications, with aiokafka 0.15.0 on a secured cluster, and no fault.

**How it showed.** A transaction wrote an event, was denied its group, and aborted with no error. The next transaction committed, and `read_committed` had both events.

**The cause.** At a denial the client forgets what it has added. It then takes the transaction for an empty one, and sends no EndTxn.

**The fix.** Before such a client hears that AddOffsetsToTxn or TxnOffsetCommit is denied its group, the transaction is [doomed](aiokafka-commits-the-rest.md), if it has added anything. The next commit aborts it, and gets INVALID_TXN_STATE.
A denied topic did that already, by its batch. A fatal code in place of the denial would have been simpler, and would have hidden which ACL is missing.

**The cost.** That next commit ends the producer. A denial waits for a write to the store, and is put off while the coordinator is a node of 5b3c11be.

**The test** is `TestAiokafkaCommitsNoEventOfATransactionThatWasDeniedAGroup`.

## What is left

The client adds only a transaction's first group. For a second, the denial comes from FindCoordinator, which names no transaction. The same test shows that, as `aiokafka-second-group`.
Left to try: name a coordinator to that client though it may not describe the group, so that the denial comes from TxnOffsetCommit. That changes what an ACL hides.
