# librdkafka's abort blocks

**This bug is narrowed, and open** as `abort-strands-a-batch`. Nothing is torn, and a second call ends the abort.

**How it shows.** `abort_transaction` without `flush` blocks for its whole timeout, if a batch that is in flight gets a retriable error.

**The cause** is the client's. It purges its queues once, and waits for what is in flight. A batch that fails after that goes back into a queue, and an aborting producer sends nothing.

## What was done

Nodes caused some of those errors with no fault at all. They [refused a partition's first batch after a move or a reconnection](c-librdkafka-aborts.md#in-a-transaction), so that the client could infer no ack.
Lone acks have since ruled that inference out. So a transaction that gets them is no longer refused for that. A batch behind one that has failed still is, but by then the abort has stalled anyway.

We also built a node that gives such a transaction a final error, UNKNOWN_PRODUCER_ID, in place of every retriable one. The client drops that batch.

These are librdkafka 2.16 and one node, behind a proxy that deals the leaders anew in each Metadata reply. Two transactions in three were aborted without `flush`. Each figure is from two producers for 50 s.

| | before | no refusal for a move | a final error for that refusal |
|---|--:|--:|--:|
| aborts that blocked | 25 of 156 | 0 of 261 | 0 of 40 |
| commits that failed | 0 of 77 | 0 of 129 | 209 of 212 |
| aborts that blocked, if the proxy also hangs up in place of one answer in 15 | 35 of 110 | 31 of 134 | 0 of 5 |
| commits that failed then | 0 of 54 | 0 of 66 | 111 of 111 |

Each topic held just the committed events, once, at the offsets that were reported. The final error lost: with it a fault aborts every transaction that it touches, which is worse than a slow abort.

**The test** is `TestATransactionThatGetsLoneAcksIsRefusedNothingForAMove`.

**The cost.** If a connection fails just as its partition moves, a transaction's delivery reports can come out of order. With the proxy's hang-ups that happened 18 times in 14,825 events, and never before. The order in the log is not affected.

## What is left

**No complete fix is possible, and none is left to try.** When a connection breaks or a request times out, the client makes the retriable error itself, and no node has a say.
It then sends nothing that tells of its abort, since EndTxn comes after the wait. So a node that has to refuse a batch cannot tell an aborting client, which needs a final error, from one that will commit, which needs a retriable one.
`TestLibrdkafkaStrandsABatchThatIsRefusedDuringAnAbort` shows it.
