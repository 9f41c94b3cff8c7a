# kafka-python commits a transaction without its event (open)

**Found by** an independent test of transactions.

**How it showed.** Twenty producers (3.0.13, with defaults) ran while one node was cut from the store for 8 s, and another was killed and restarted. A few batches were never delivered, though all nodes were back. Each expired after 120 s, and the commit that was waiting for it succeeded. That lost 3 of 272 commits in two runs, 2 of 142 on an earlier build, and none of 74 with no fault. Each had one event, so no torn transaction was shown.

**Why the commit passes.** The client's `Sender._dispatch_error` fails a batch that has run out of time with a retriable error, and leaves the transaction's state alone. No batch is then outstanding, so EndTxn goes out. The workaround `aborts-by-itself` says that this client refuses to commit after losing a batch, which is not so for one that expires. It has not been tried on Apache Kafka.

**Why the batch sticks** has not been traced. The last warning of two such producers was that their coordinator was not ready.

**No fix has been tried,** for lack of time. A lead: refuse this client's commit if it added a partition that has no batch. That would miss the loss of a partition's later batch.

**The test.** `TestKafkaPythonCannotCommitATransactionWhoseBatchHasExpired` is expected to fail. A proxy breaks each connection that brings an append, and the delivery timeout is 5.1 s. It shows the commit, and not the sticking.
