# Judging transactions and compaction under faults

The fault rig's checker knew one kind of log: dense, and with every event readable. Transactions hide events, and compaction removes them.
[The guarantees](../test/chaos/fault-run.md#transactions-and-compacted-topics-under-faults) list the clients and the checks. This page has the choices.

## Apart from the other load

Teaching the old checks about gaps would have weakened them for topics that have none. So `--features` adds topics, clients, entries and random streams
of its own, and a seed deals the same faults with it or without.

Every read is a *scan*: a reader went from one offset to another, and got these events. For each event that it passed and did not get, the checker asks why.
It was aborted, or superseded by one that can have been committed by then, or it is a tombstone past its time. That one rule covers live readers, restores and the audit.

Each transaction writes at least one event to a topic that is not compacted. So the audit can settle those whose clients never learnt the outcome.

Java and librdkafka get a driver that makes one call for each line. The rig then decides every step, with the same code for all libraries, and knows
when a zombie had been fenced. Loops inside the drivers would have hidden that.

## Tried on Apache Kafka first

One broker with no faults, and `driftlog-chaos record`: 8,327 transactions in two minutes, and none of the checks of safety was broken. Kafka's cleaner goes by timestamps,
so for that run events had the time of day.

It did break "no fault aborts a transaction", nine times, and the five that the report shows were librdkafka's. Two of those were our driver's mistake. In two more an abort with appends in flight got an error.

## Can it fail?

Each check has a doctored history. We also built a node that takes EndTxn from an old connection, as Kafka does (KAFKA-17754), and ran the opening alone, for two and a half minutes.
A late commit ended the next transaction, and the report had aborted reads, a torn transaction, a cycle, and a bank that was 2 short. The examples that it printed came from the four payers whose requests are often late, which were added for this.

## What it found in Driftlog

- **A sequence that was used again.** Before KIP-890 a client that aborts with appends in flight has to guess whether they took their sequences. When franz-go or librdkafka guessed wrong, we said
  OUT_OF_ORDER_SEQUENCE_NUMBER, which was fatal to both. They now [get an error that they recover from](parts.md). That still costs a transaction, and the first form of the check forbade it.
  We excused that for a while, and an independent review found each form of the excuse weaker. We have no record of which errors Kafka gave, so the check is as it was until a run against Kafka shows them.
- **librdkafka's abort can block for its whole timeout,** and hold the stable offset meanwhile. The first form of the check missed that, since it excused any transaction that had outlived its timeout.
  Now only those with a timeout of 3 s are excused.
- **franz-go can fail with "unknown broker" when its coordinator dies,** before KIP-890. By our reading of its source, AddPartitionsToTxn looks the coordinator up twice, and Metadata dropped it in between.
  Listing dead nodes for longer would avoid that, but franz-go leaves a frozen coordinator only when it is no longer listed. The checker does not excuse it.
- **franz-go can stop sending to a partition for good,** before KIP-890. Three runs had such a client, each on a bad link. In the two that kept its log, a partition's first batch had to be sent again
  while its second waited behind an AddPartitionsToTxn, which then lost its connection. `undoStagedBatches` in 1.22.4 then sets the partition back to the second batch, past the first, and ignores
  the answer to the second. Showing it a timeout for each refused connection did not help, since an EOF does the same.
  The bug is confirmed with no node taking part. A scripted broker held one batch, refused it with NOT_ENOUGH_REPLICAS once AddPartitionsToTxn had come for another partition, and then dropped that request's connections
  until the client (with `AlwaysRetryEOF`, as in the rig) gave it up. The client sent the second batch, never the first again, and `Flush` had not returned after 20 s. With the request answered, it finished at once.
  So it did with a copy of franz-go in which `undoStagedBatches` never moves the index forwards. We did not run the rig with that copy, so it may not be the only cause.
- **A librdkafka consumer never finished a scan** that it began as the store went away. It had [kept a reply that named no leader](bugs/stale-watermarks.md).

## Why it is not in CI yet

`make chaos-features` has not passed. Its seed ran three times, with other builds of the rig each time, on six cores of a machine at a load of 80 to 400.

| run | what was broken |
|---|---|
| 1 | franz-go's "unknown broker"; 3 of 3,083 events took over 2 s to be readable |
| 2 | franz-go stopped sending, so the clients did not finish |
| 3 | the same, and librdkafka's scan; 5 of 2,957 events took over 2 s to be readable |

Checked again with the narrower allowance for a dropped append, run 1 has two violations for its one "unknown broker", and the others have no more than before.
In these and four runs from other seeds, with 28,625 transactions and 528 takeovers, no check of what is stored or read was broken.
One of the four had TLS and zones, which overloaded the six cores: acks took up to 57 s, a transaction ran into its timeout, and a group rebalanced.

### The late reads

All but one were at the same place: a node is isolated two seconds after the store has restarted. For 2 s the readers were sent to no node but that one. The histories show two different delays.

| | run 1 | run 3 |
|---|---|---|
| the isolated node | owned a lane, and had just released some partitions | was a member, and had just taken a new, empty lane |
| it was isolated at | 273.9 s | 274.7 s |
| its peers had it out of reach at | 274.6 s | **276.7 s** |
| its lane was taken at | **276.5 s** | 278.6 s, after it was back |
| the events were read at | 276.7 to 276.9 s, from the new owner | 277.2 to 278.2 s |
| the machine held a process back by up to | 0.3 s | 0.95 s |

In run 3 the peers were slow to notice. They allow 400 ms of silence and three round trips to the nearest peer, and a second before the fault one node had logged a delay of 567 ms on its links.
That would make about 2 s, so starvation can explain this run. Its fifth late read came with the next fault, a kill.

In run 1 they noticed in time, and yet no reader was sent elsewhere until about the takeover, although another node should be named 0.9 s after the failure. We have not found out why, and it may be a defect of ours.
The waits before a takeover follow the store's measured latency, which the restart may have raised, but the history does not record it. Run 2 had the same faults and no late read. The next step is this pair of faults on an idle machine.

## The issue's figure

`make bench WORKLOAD=transactions SET='cluster.cores=0 transactions.protocol=...'`, one run each. Four nodes, the store and the bench shared six cores of a busy machine.
1,000 producers each committed ten events of 1 KB once a second, over four lanes.

| protocol | commit p50 | p99 | in R | until read, p50 | puts and lists a second | nodes' cores |
|---|--:|--:|--:|--:|--:|--:|
| `newest` | 277 ms | 341 ms | 2.23 | 418 ms | 176.8 | 2.31 |
| `old` | 287 ms | 356 ms | 2.31 | 423 ms | 177.2 | 2.12 |
| `none`, to the last ack | 149 ms | 178 ms | 1.17 | 124 ms | 176.8 | 1.17 |

The targets were 300 ms and 3 R. The time is two writes: about 150 ms until the slowest of the lanes has acknowledged, and 125 ms for EndTxn.
Transactions add no puts, and double the nodes' processor time at this size.
