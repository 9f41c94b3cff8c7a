# N6: franz-go freed a stored batch's sequence, and lost its next transaction

**How it showed.** In `make chaos-features`, franz-go 1.22.4 with its versions capped below KIP-890 aborted with a batch in flight. A kill took the batch's answer, and its retry got NOT_LEADER_OR_FOLLOWER. The next transaction got UNKNOWN_PRODUCER_ID and had to abort. Nothing was lost or torn.

**The cause.** While it aborts, franz-go gives a batch up at any refusal, unless it has read REQUEST_TIMED_OUT for it (`handleRetryBatches` in `sink.go`). A broken connection does not count. It then gives that sequence to the next batch,
which before KIP-890 has the same epoch. The client's log shows the abort ending at the instant of that refusal. Such a refusal is no rare chance: a new owner [refuses a transaction's older connections](../after-an-abort.md#what-is-left).
It is [L1's defect](l1-false-acks.md), whose fix left transactions out.

**The fix.** From 1.20.7 on, such a transaction's batch gets NOT_LEADER_OR_FOLLOWER only after REQUEST_TIMED_OUT. The client then keeps it until it has an offset, and aborts after that.
A nudge is still owed after that first answer, so these producers leave a frozen node as before. No owner stores or acknowledges anything that it did not before.

We did not make owners accept the sequence again, [for the reason that they never have](../parts.md#decisions-that-differ-from-the-design).

**The tests.** `TestFranzGoDoesNotFreeAStoredBatchsSequenceWhenItAbortsBeforeKIP890` has the real client, and `TestATransactionBeforeKIP890IsNudgedOnceItsBatchIsInDoubt` the nudge.

**What it costs** such producers, and no others. They go to another node one or two retries later: 0.25 to 0.75 s with the stock pauses, and on 1.20.7 a wait for Metadata.
A refused batch is kept past its deadline, and `AbortBufferedRecords` waits for it, so during an outage that call lasts until its context ends.

**What is left: `freed-sequence`.** Earlier releases give a batch up after any error. Leaving the batch out of the reply would keep them from that, as it does outside transactions. But they would then get no hints,
and so wait 10 s or more at each frozen node, to save one transaction that fails cleanly. A client that does not name its software is not recognised either. `TestOldFranzGoDoesNotFreeAStoredBatchsSequenceWhenItAborts` shows it.

We have since tried that, and it passes this test. But it brings those releases the hang below. A batch that is left out counts as unanswered, so when its topic was deleted just then, an abort that had ended at once did not end in a minute.
The trial used 1.22.4 under the name of 1.18.1. We did not keep it.

**What the fix broke.** franz-go never gives up a batch that it doubts because Metadata lacks its topic. So deleting a topic under such a producer made its abort wait for ever, as [an independent review](../reviews/franz-go.md) showed.
A node that knows of the deletion now gives that batch INVALID_TOPIC_EXCEPTION, which is final (`TestFranzGosAbortDoesNotWaitForADeletedTopic`).
A new connection does not know that a batch is doubted, so every batch of such a transaction gets that answer (`TestFranzGosAbortDoesNotWaitForATopicThatIsDeletedAsItReconnects`).
It costs a less apt error after any deletion. It is never premature: the transaction has added the partition before it appends, and the node has read the catalog.

**What is left: `abort-awaits-a-deleted-topic`.** After a refusal with no hint, or a refused dial, the client sends the batch no more until Metadata lists its partition (`failing` in `sink.go`).
If the topic is deleted first, no node gets a batch to answer. `TestFranzGosAbortDoesNotWaitForATopicThatIsDeletedAsItAsksForMetadata` shows that.

No true answer ends that wait. Any error for the topic leads to `bumpRepeatedLoadErr`, which never fails a batch that is doubted or unanswered. Only Metadata that listed the deleted topic would do.
A hint on every refusal would leave the refused dial, and a hint with no newer epoch keeps the client at a node that cannot serve it.

We keep the fix for N6 all the same. N6 needs only an abort during a failover. This needs a deletion under a live producer in the same seconds, and a batch whose node died before it answered waits just so without the fix.
