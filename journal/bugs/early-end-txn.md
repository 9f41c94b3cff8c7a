# EndTxn was answered before its markers were stored

**How it showed.** An independent review cut a node off from the store just before a commit. The commit was answered, and the producer went on, while the marker on that node's lane waited for a takeover.

- The producer aborted its next transaction and rewound to its group's commit. An OffsetFetch older than v7 cannot ask for a stable offset, and was given the commit from before. aiokafka processed an event twice.
- A reader saw the producer's second transaction, and was then told that the first one's partition ended before its event.

Kafka passes these tests. No transaction was torn or lost: the marker was written in the end.

**The cause.** Under KIP-890, EndTxn was answered once its own record was committed. Before KIP-890 it also waited for `Heard`, which an owner sent as it drafted the marker. Nothing held the next transaction back.
The model and the simulator asked whether a transaction was whole in the end, and never when.

## Options

Costs are in writes to the store, one after another, for appends and then a commit. Readers see the events after three in every row.

| | until the commit's answer | each of back-to-back transactions | what it takes |
|---|--:|--:|---|
| as it was | 2 | 2 | It is wrong. |
| **A. Answer once the markers are committed** | 3 | 3 | The wait that InitProducerId already had. It deletes `Heard`, and the two protocols' separate waits. |
| B. Answer as before, and refuse the next transaction's first request until then, as Kafka does | 2 | 3, and the client's backoff | Before KIP-890 it still needs `Heard`: a zombie answers AddPartitionsToTxn from memory, and the next batch would join the old part. |
| C. Answer as before, write the next transaction's appends beside the markers, and hold back their acks | 2 | a little over 2 | `Heard`, enlistments that are committed but withheld, and a wait in the next EndTxn. |

A was chosen, and is the only one that was built. B and C give what Kafka gives, and so leave one case open: after a commit's answer, an OffsetFetch without `require_stable` can give the commit before.
A client gets there by a rebalance, or by aborting a transaction that has sent nothing. On Kafka that window is usually milliseconds. Here it would be a write, or a whole takeover.

A producer can also go on without an answer, or with one from an earlier build. So until the markers are committed AddPartitionsToTxn and AddOffsetsToTxn get CONCURRENT_TRANSACTIONS, and no new part is enlisted.
A producer that has waited for this build's answer meets neither.

## What it costs

`driftlog bench -w transactions` with 50 producers and 500 events/s for 15 s, on four nodes and the 30 to 150 ms store. One run each, on a busy machine.

| ms, p50 / p99 | commit, KIP-890 | commit, before it | due to read, KIP-890 |
|---|--:|--:|--:|
| 7108f58 | 288 / 366 | 294 / 371 | 417 / 516 |
| this change | 443 / 525 | 441 / 532 | 416 / 513 |
| two nodes of each | 369 / 555 | 443 / 567 | 421 / 533 |

**That misses the workload's targets,** of 300 ms at the median and 3 R at p99. C would meet them, with the weaker promise.

A commit also waits while one of its partitions has no owner that can write, and gets CONCURRENT_TRANSACTIONS every 3 s. KafkaJS repeats no EndTxn, so its node now repeats that for it, up to four times.

## Beside earlier builds

No record has changed. An earlier coordinator forgets a part at `Closed`, so it answers without `Heard`, only later: the mixed row above shows that. A new one ignores `Heard`, whose number stays reserved.
The bug lasts for a transactional id until a new build coordinates it. The model's `EARLIER_BUILD` shows that the other promises hold meanwhile.
Two rules are kept for such nodes: an inherited part takes no write until it is enlisted again, and the shard records the last owner to enlist a part.

## The other answers

| answer | what it rests on |
|---|---|
| a repeated EndTxn under KIP-890, and an abort after a timeout | They had the same fault, and now wait too. |
| InitProducerId | Its committed record, and every marker. |
| AddPartitionsToTxn, AddOffsetsToTxn | Success comes from memory and grants nothing: a write is acknowledged only once its enlistment is committed. A refusal confirms the lane. |
| TxnOffsetCommit | Its committed records, and a committed enlistment for this owner's term. |
| a timeout | A confirmed `Open`. The abort is told only once it is committed, with the raised epoch. |
| OffsetFetch, with or without `require_stable`; a plain commit beside a pending one; DescribeTransactions | Each is held until all that it shows is committed and the lane is confirmed. |
| `Closed` | The marker's commit, and a confirmed lane. A partition that is frozen for a move answers nothing, and its next owner is asked. |
| the last stable offset | Committed segments only. ListOffsets confirms its source. A Fetch from a replica may be up to 600 ms behind, as for any event. |

## The checks

- The model asserts that the store has a committed transaction's markers once it is answered or the next has begun. It fails with `WITHOUT_RULE_7`, which is the old design, under both protocols and with a group, and with `WITHOUT_RULE_7_FOR_INIT`.
- The simulator asserts the same of each EndTxn and InitProducerId, and that no later OffsetFetch gives less. Its first four seeds catch the three mutants that answer early.
- `TestAnEndAndItsRepeatsWaitUntilEveryMarkerIsCommitted`, `TestNoTransactionBeginsUntilTheLastOnesMarkersAreCommitted` and `TestKafkaJSsCommitOutlastsALateMarker`.

The simulator then lost the two mutants that add to an inherited part, since its producers all waited for their answers. Some [now go on without one](../../test/sim/transactions_haste.go), as an earlier build would let them, and it catches both again.
They do so once the commit is recorded and a part's place has changed hands, which is just when a marker may have been lost.
At first they could also write to a place whose old owner had not heard of the commit, which no build allows. That tore transactions in two runs of 2,500, and was the simulator's fault. So was a third, in which one took the late commit of a part that never landed for its own.

**Wrong guess:** that an empty transaction under KIP-890 could wait like any other. An id has 16 places for waiters, and the simulator spends an id's epochs by ending 32,000 empty
transactions at once. Its count of rare paths showed that no producer ran out of epochs any more. Such an EndTxn has no marker to wait for, and is answered on its record, as before.
