# sarama-txn-out-of-retries

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Adding a node fails transactions of Sarama 1.62.0 with its stock retries. Nothing has failed. The producers commit and abort in turn.

**Promises** 94 (no move aborts a transaction) and 99 (a node's closing of a connection shows the application no error).

**Cause:** Sarama tries a batch four times. Nodes spend those on purpose: after an abort or a move they refuse a transactional batch on an old connection, and close
connections that Sarama shares between its batches and its coordinator, and a batch that meets a move gets REQUEST_TIMED_OUT. At each refusal Sarama closes that connection,
which costs its other batches a try too. Only Sarama before 1.41 is spared (one-connection, HasOneLeader in internal/kafka/compat/one_leader.go).

**Without the trigger.** CONTROL=1 adds no node. CONTROL=retries sets Producer.Retry.Max=20. HOW=direct has no door. Needs github.com/IBM/sarama@v1.62.0 in Go's module cache.

**Test.** `make cases RUN=sarama-txn-out-of-retries` runs `test/cases/sarama_txn_out_of_retries.py`, and expects it to fail.
