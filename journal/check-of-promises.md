# Checking the promises

Someone who wrote none of the code checks [the list of promises](../test/promises.md) from outside. This page keeps every run, the failed and void ones too. Add each later check below.

## At 4149cb2

Of 113 promises, 43 were broken, 48 kept and 22 not checked.

### Workloads

Each of the eight ran once, with its own seed, two at a time on 32 cores. Other work of low priority took 17 to 24 of those cores on average, so times are less sure than on an idle machine.

```
FAIL bad-store broken=[9,25] safe=false events=349191 ack_p99_ms=inf probes_late=0/10744 live_over_2s=0% live_max_ms=1768.8 rss_mib=214
FAIL catch-up broken=[11,16,23] safe=true events=1565156 ack_p99_ms=78315.5 probes_late=8/13802 live_over_2s=0% live_max_ms=908.6 rss_mib=447
PASS churn broken=[] safe=true events=497794 ack_p99_ms=14827.5 probes_late=0/29283 live_over_2s=2.118% live_max_ms=20762 rss_mib=285
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=17449 probes_late=0/29060 live_over_2s=0% live_max_ms=188.3 rss_mib=216
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1689.6 probes_late=0/28843 live_over_2s=0% live_max_ms=1807.7 rss_mib=247
VOID outage broken=[] safe=true events=1015243 ack_p99_ms=49479.7 probes_late=0/12832 live_over_2s=16.679% live_max_ms=7949 rss_mib=218 (void: the harness's sends were 63 ms late at p99)
FAIL owners-in-a-row broken=[2] safe=false events=59699 ack_p99_ms=5099.5 probes_late=0/15831 live_over_2s=2.765% live_max_ms=4654.9 rss_mib=114
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=4280.3 probes_late=77/30321 live_over_2s=0.159% live_max_ms=10715.8 rss_mib=558
```

| workload | what happens |
|---|---|
| `bad-store` | The store is slow, ambiguous and throttled. Some producers give up after 5 s and go on. |
| `catch-up` | Groups return to a backlog while the store takes 120 requests a second. |
| `churn` | A kill, stop, pause or cut every few seconds, and groups that crash. |
| `freeze` | A node of 256 MiB is frozen for 95 s, with 1,152 partitions and crowds that seek by time. |
| `no-retries` | Producers without idempotence never retry, while nodes come and go. |
| `outage` | The store is away for 40 s while all nodes are replaced, and later takes no writes. |
| `owners-in-a-row` | Three owners fail within two seconds, again and again. |
| `single-faults` | One fault at a time. Last, only clients cannot reach a node. |

`outage` is void because the check's own sends were late. It broke no promise, and was not run again, since the machine was never idle. Two things were not judged: batch boundaries (8) of Java, librdkafka and franz-go 1.21,
and the order (7) of librdkafka without idempotence, which retries whatever it is told. The workloads have no TLS, logins, zones, transactions or compaction.

### Broken promises

The check keeps its reports and the nodes' logs, but not the wire. So the causes are read from those and the code, and none was proved by a fix.

- **N1, new, safety (9, and so 25).** In `bad-store`, 25 events of idempotent franz-go 1.21.7 with a delivery timeout of 5 s are stored twice. They are runs of neighbouring events, and the 20 that the report lists were acked
  between 60 and 63 s, just after lanes had changed hands. Likely cause: the client gives up on a batch that was stored, and uses its sequence again. Since the fix of L1 that gets OUT_OF_ORDER_SEQUENCE_NUMBER (`lane/append.go`, `Overlapping`).
  franz-go then raises its epoch and resets the sequences of all its partitions, so a stored batch whose ack it lacks comes again as the first of a new epoch. `noteReuse` guards only one owner, for a second.
- **L3 (2).** In `owners-in-a-row`, idempotent librdkafka reported success with offset -1 for 12 events, each within about a second of an owner's kill. The events are stored once.
  Likely cause, as before: a member gives an error for a batch that was stored and acks the next, from which the client infers the first.
- **N2, new (11, 16, 23).** In `catch-up`, acks collapse before any group returns: p99 is 85 s in the quiet window, and the store refused 54,512 requests. At 145381b this workload broke only 23.
  Likely cause: the new cluster opens three lanes at once. At about 44 puts a second each they alone pass the throttle of 120, and they do not flush less often for it. Reads of packs then wait behind flushes, for 70 s and more.
- **P1 (11).** In `single-faults`, 77 probes were late when only clients could not reach an owner. Java and librdkafka read up to 4.6 s late, and franz-go 10.7 s.

### Seen in the reports, and not judged by the check

- **N3, new.** In that same cut of 20 s, franz-go with a request timeout of 1.25 s had acks of up to 21.5 s, and 8% of that window's took over a second. The lane did not move. Cause not found.
- **P2 (54).** Stock franz-go waited 20.4 s at a node that was frozen for 20 s in `single-faults`, and 50.2 s in `freeze`, where the longest gap in acks was 48 s.
- **P2 (53).** In `bad-store`, 6 s after the store had been slow for all nodes, one node called itself slow for a put of 5.7 s, and all three lanes were released or taken.
- **P1 (88).** In `churn`, 4.6% of Java's events came over 2 s after their acks, and one after 20.8 s. After the outage, 14 to 19% did, by up to 7.9 s, in a void run.
- **N4, new, slight.** Until its first topic is made, a new cluster tells clients that its write version is 1, and does not offer `transaction.version`. A client that goes by that answer uses the older protocol of transactions.

### Trials

An independent review left 152 trials on real processes, most of them for the bugs that it found at 145381b. They ran once, beside the workloads and at low priority, at load averages of up to 260:
**63 passed, 74 failed, 3 were void, and 12 passed but tried only the older protocol of transactions** (N4). Every trial of a bug that had been fixed before 145381b passed.

Three of the failures and two of the void runs came from set-ups that no longer fit. They took a partition's first replica for its owner, which is now the first in-sync one, or did not dial again after a node had hung up.
With those mended, and a topic made before the features are asked for, 23 trials ran again: 20 passed, among them the 12 under KIP-890, and 3 failed (L17, H19, H25). The table counts both runs.

| bug | trials | what was seen |
|---|---|---|
| L1 | pass | No acked event was lost in `bad-store`. But see N1. |
| L3 | **fail** | Idempotent librdkafka reports success with offset -1. It stored nothing twice with `retries=0`. |
| L5 | **fail** | A proxy's maintenance page counts as a stored segment: 109 of 110 acked events are lost. |
| L8 | **fail** | One connection's requests take effect out of order: a deletion removes the event or commit sent after it in up to 20 rounds of 20, the earlier setting wins in 17, and a topic that is deleted and made again is gone. |
| L9 | **fail** | In a rolling restart KafkaJS loses 12 acked events a producer, with or without idempotence, and without it stores 10 twice. Retries of Java and librdkafka without idempotence reorder, as on Kafka. |
| L11 | **fail** | Late batches with `acks=0` are stored behind later ones, in four trials. With acks, only a batch that arrives with its sender's hang-up is, as on Kafka. |
| L12 | **fail** | At an owner whose catalog is behind, a commit of 3 is acked and OffsetFetch gives 1. |
| L13 | **fail** | librdkafka fetches revoked partitions after a slow store, and a commit goes from 7 to 1. |
| L15 | **fail** | A wrong `Date` expires events that have 14 days, and a group's commits. |
| L16 | **fail** | A lane that has lost its checkpoints acks at offset 0 again and deletes a pack, and `verify` passes. |
| L17 | **fail** | Offsets of lost segments go to other events, and `verify` passes. |
| L18 | **fail** | A new cluster in an emptied bucket refuses appends from offset 20, for the 30 s that it was tried. |
| L19 | counted | Java and librdkafka stored 6,272 events twice under new epochs, after timeouts of their own. |
| T1 to T8 | pass | One trial, of a producer that runs out of epochs, was void. |
| H1 | **fail** | A partition stops at a large batch while others are busy. |
| H2 | **fail** | librdkafka never reads a partition that it was given while the store was slow. |
| H3 | **fail** | librdkafka holds four partitions and reads none, after an OffsetFetch timed out. |
| H4 | **fail** | After 2,521 short-lived groups, or one user's 38 joins, another group cannot join. |
| H5 | pass | librdkafka's group did not rebalance, and read within 53 ms. |
| H6 | pass | One run only. |
| H7 | **fail** | JoinGroup v2 gets no generation through seven restarts. |
| H8 | **fail** | A consumer is steered to an unreachable node for the whole 120 s. |
| H9 | **fail** | Returning groups do not catch up. N2 hides whether the old cause remains. |
| H10 | **fail** | A seek by time is answered for about 2,600 of 5,120 partitions. A large event is cut off at 7 MB for a slow reader. |
| H11 | **fail** | Malformed LZ4 and gzip batches are acked, and then stop or crash librdkafka. |
| H13 | **fail** | franz-go's append after it purges a topic has no outcome in 130 s. |
| H14 | **fail** | Frequent DeleteRecords holds another topic's append for 16 s. |
| H15 | **fail** | While no pack can be put, an append has no answer in 20 s. |
| H16 | **fail** | An unreadable spill refuses its producer for 60 s. |
| H17 | **fail** | librdkafka without idempotence that met one node gets no ack after that node dies. |
| H18 | **fail** | 7 of 27 clients stay at a node that has lost the store and its peers. |
| H19 | **fail** | A node that was cut off from clients while idle, and an owner that cannot read packs, stay "ready" and keep their clients. |
| H20 | **fail** | kafka-python, aiokafka and Java without rebootstrap do not resume after all nodes are replaced. |
| H21 | **fail** | Behind a proxy with a fast clock, each node lists only itself. |
| H22 | not run | Overload. See N2. |
| H23 | **fail** | A slow upload, a Fetch behind a join, or departed clients' requests stop others for the 5 or 30 s that were allowed. |
| H24 | **fail** | One join stops appends for 26 s. Costly patterns no longer do. |
| H25 | **fail** | Stale sequences take another topic's median ack from 81 ms to 5.1 s. Readers that repeat old offsets starve another. |
| H26 | **fail** | A partition that librdkafka never heard of is not handed on. |
| H27 | **fail** | Java's `poll()` throws NotCoordinatorException in an outage. |
| H28 | **fail** | A partition has no reader after a static member crashes in a cooperative rebalance. |
| H29 | **fail** | librdkafka never rebalances again after its topic grew during a slow commit. |
| S1 | **fail** | A replaced or deleted password still opens the console, and logs in with PLAIN. |
| S2 | **fail** | A node that was cut off serves a deleted user, even DeleteRecords. An open node takes appends 45 s after the cluster is secured. |
| S3 | **fail** | Another subject becomes the super user, and some denials are ignored. |
| S4 | **fail** | After an upgrade with no node running, a stranger reads events and sets the administrator's password. |
| S5 | **fail** | Silent connections keep nodes apart, and an HTTP connection stays open for 90 s. |
| S6 | **fail** | Wrong passwords over HTTP are not logged, and a deleted administrator comes back. |
| M2 | **fail** | Groups take a node of 256 MiB, and its successor, to 442 and 921 MiB. |
| M3 | **fail** | History takes a node of 128 MiB to 287. |
| M4 | **fail** | Fetch sessions take a node of 256 MiB to 257. |
| M5 | pass | One run only. |
| P1 | **fail** | Events take over 2 s to be readable: see above. |
| P2 | **fail** | Clients are slow to leave a frozen node, and lanes move for no need: see above. |
| P3 | not run | Fresh seeds of the simulator. |
| L2, L4, H12, L6, L7, L10, L14, M1 | pass | |

`verify` also fails a sound cluster that has another under its prefix, which is a false alarm.

## At 4444092

The list gained promises 114 to 134. Of those 134, 32 were broken, 83 kept and 19 not checked. No workload or fault run lost, repeated or reordered an event that a promise covers.
This time an open bug's own test counts against a promise, so some verdicts are worse where the code is not.

**The next seed is 20270102.** It was fixed before any run with it. All eight workloads are to run with it once, after the last fixes, and the result is to be added here whatever it is. [It is below](#at-93034e9).

### Workloads

Each ran once, with its own seed, two at a time on 32 cores. The trials and other work ran beside them at low priority, at load averages of up to 80.

```
PASS bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10729 live_over_2s=0% live_max_ms=633.9 rss_mib=215
PASS catch-up broken=[] safe=true events=1565156 ack_p99_ms=239.4 probes_late=0/27141 live_over_2s=0% live_max_ms=366.2 rss_mib=449
PASS churn broken=[] safe=true events=497794 ack_p99_ms=13516.8 probes_late=0/29178 live_over_2s=0.228% live_max_ms=6714.7 rss_mib=379
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=17776.6 probes_late=0/29058 live_over_2s=0% live_max_ms=381.6 rss_mib=218
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1710.1 probes_late=0/28872 live_over_2s=0% live_max_ms=1783 rss_mib=254
VOID outage broken=[] safe=true events=1015243 ack_p99_ms=50135 probes_late=0/12905 live_over_2s=8.116% live_max_ms=8490.7 rss_mib=243 (void: the harness's sends were 160.6 ms late at p99)
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=5140.5 probes_late=0/15752 live_over_2s=0.28% live_max_ms=3158.4 rss_mib=143
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=1751 probes_late=76/30307 live_over_2s=0.048% live_max_ms=4799.4 rss_mib=493
```

- N1, L3 and N2 did not come back, in one run each. No node logged an error or a panic.
- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). Groups read up to 4.8 s late, and franz-go with the recommended settings waited up to 14.2 s for an ack (`queued-dials`).
- Stock franz-go waited 20.5 s at a frozen node in `single-faults`, and 50.2 s in `freeze` (`stays-at-frozen`).
- `outage` is void again, and was not repeated, since the machine was never idle. In it 16% of Java's events came over 2 s after their acks, by up to 8.5 s, with no node frozen. `late-delivery` says about 1%.
- `bad-store` counted 6,250 duplicates under new epochs (`new-epoch-duplicates`).

### Trials

All 152 ran once: **140 passed, 9 failed and 3 were void.** Two set-ups were mended beforehand: the owner is the first in-sync replica, and a producer dials again after a hang-up. Transactions ran under both protocols.

| failed | open bug | what was seen |
|--:|---|---|
| 4 | `late-batch` | Six to nine events a trial were stored behind later ones, all with `acks=0`. |
| 1 | `growth-in-rebalance` | 100 s after a member died, two partitions of four had no reader. |
| 1 | `index-roots` | A node of 128 MiB reached 294. |
| 1 | `greedy-group` | After one user's 37 joins, a new group could neither commit nor join. |
| 1 | `cut-while-idle` | 8 of 36 appends had no answer after 90 s. |
| 1 | `owner-without-packs` | No consumer of six had read all after 60 s. |

| void | why | mended |
|---|---|---|
| Revoked partitions (L13) | The first member reads and commits everything before it gives any up. | With its automatic commits off, it passed. |
| Strangers at the peer ports (S5), twice | One producer without idempotence goes from node to node at once, and meets the fence before any stranger comes. | With 300 ms between nodes, it passed. |
| A producer runs out of epochs | It reached epoch 17,373 in the 150 s that its set-up has. | With 500 s, it passed. |

Two trials of late batches pass without reaching their case: nodes that see a producer at different addresses, and a dead member's last batch. Two new trials passed (114 and 134).
The tests of open bugs under `internal/` ran too, and each showed its bug. Those in `test/clients` and `test/apps` did not run, nor did `make chaos`, `make sim`, `make scale` or `make failover`.

### Fault runs

Each ran once at its full length, on eight cores that other work shared. **Both failed.** Neither lost an event or tore a transaction.

| run | seed | events | broken | expected failures |
|---|---|--:|---|---|
| `make chaos-secure` | 490896629 | 541,225 | "churn drops no live member" once (N5). "readable within 2 s" twice, by 2.5 s at worst (`late-under-load`). | `refused-then-silent`, `late-delivery` (0.11%) |
| `make chaos-features` | 1601 | 691,932 | "no fault aborts a transaction" once (N6). "everything resumes by itself" once: franz-go before KIP-890 stopped sending (`old-transactions-fail`). | `late-delivery` (0.45%) |

Two of those had no line in the list of open bugs. Their causes are read from the histories, and were not proved.

- **N5 (34).** A classic franz-go member gave up its session with "connection refused" 0.16 s after a node had stopped in good order. No node was frozen, though one had woken 1.3 s before. The history has no lookup of its that went unanswered,
  so both were probably refused at the stopped node's address, which [was known to be possible](bugs/c-franz-go-refused-twice.md#what-franz-go-does). It kept its id, and read again 1.9 s later. `make chaos` has the same episode, and no excuse for it.
- **N6 (32, 94).** franz-go before KIP-890 aborted with appends in flight. One lost its answer in a kill, and its retry got NOT_LEADER_OR_FOLLOWER. The next transaction, in the same epoch, got UNKNOWN_PRODUCER_ID and had to abort.
  The client had probably freed the sequence of a batch that was stored, as [parts.md](parts.md) describes.

## Between the fixes that followed 4444092

The seed was 20270102, which had been fixed beforehand. These runs were made by the fixes' maintainers, with the independent rig unchanged. No promise of safety broke in any.

| commit | workload | machine | verdict | late probes | live groups over 2 s |
|---|---|---|---|--:|--:|
| 52a7138 | `bad-store` | shared | passed | 0 of 10,722 | 0% |
| 52a7138 | `no-retries` | shared | passed | 0 of 28,724 | 0% |
| 52a7138 | `owners-in-a-row` | shared, with a load of over 100 | **broke 11** | 84 of 10,181 | 10.7% |
| 52a7138 | `churn` | the same | **broke 11** | 1,669 of 28,192 | 6.8% |
| f091ace | `owners-in-a-row` | idle, but for the next | passed | 0 of 15,625 | 1.8% |
| f091ace | `churn` | idle, but for the last | passed | 0 of 29,493 | 3.2% |

The rig asks for idle cores, so the two that failed were repeated on them. They still show `late-under-load`: on full cores the promise of 2 s is not kept.

## At 80b608f

The list gained promises 135 to 157. Of those 157, 32 were broken, 106 kept and 19 not checked. That counts 119, which a review broke after these runs. No workload or fault run lost, repeated or reordered an event that a promise covers.
An open bug's own test counts against a promise, as before. Ten of the new promises were tried only by the project's own tests.

### Workloads

Each ran once, with its own seed, two at a time on 32 cores. Other work ran beside them at low priority, at load averages of up to 76. None was void.

```
PASS bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10696 live_over_2s=0% live_max_ms=486.1 rss_mib=214
PASS catch-up broken=[] safe=true events=1565156 ack_p99_ms=262.4 probes_late=0/27136 live_over_2s=0% live_max_ms=276.5 rss_mib=449
PASS churn broken=[] safe=true events=497794 ack_p99_ms=14499.8 probes_late=0/29224 live_over_2s=0.569% live_max_ms=11459.2 rss_mib=372
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=25067.5 probes_late=0/29045 live_over_2s=0% live_max_ms=279.1 rss_mib=219
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1689.6 probes_late=0/28840 live_over_2s=0% live_max_ms=1812 rss_mib=250
PASS outage broken=[] safe=true events=1015243 ack_p99_ms=49479.7 probes_late=0/12865 live_over_2s=6.313% live_max_ms=8319.7 rss_mib=254
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=5283.8 probes_late=0/15486 live_over_2s=1.202% live_max_ms=4401.5 rss_mib=97
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=5181.4 probes_late=74/30337 live_over_2s=0.058% live_max_ms=4553.4 rss_mib=540
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). franz-go with the recommended settings waited up to 21.7 s for an ack, which is the whole cut (`queued-dials`).
- Stock franz-go waited 20.4 s at a frozen node in `single-faults`, and 55.5 s in `freeze` (`stays-at-frozen`).
- In `outage` 12.6% of Java's events came over 2 s after their acks (`late-delivery`), and a node of 256 MiB reached 254.
- `bad-store` counted 6,829 duplicates under new epochs (`new-epoch-duplicates`). One node in `churn` logged two errors, for reads that timed out while it was frozen.

### Trials

All 152 ran once: **148 passed and 4 failed.** The four stored six to nine events behind later ones, all with `acks=0` (`late-batch`). The 22 of transactions and compaction passed.
The set-ups had the mends of the last check, and one more: in the trial of H3 the scripted member now claims its partitions. The same two trials of late batches pass without reaching their case.
The last check's two new trials passed again. Five more were written:

| trial | result |
|---|---|
| Producers without idempotence that nodes see at two addresses, while nodes are added | **Failed:** 24 of 24 late batches were acked behind later ones (`late-batch`). |
| The same with `order=fenced` | Passed. It fails on 4444092. |
| A node wakes in another cluster's bucket | Passed. |
| Marks: either object lost, stray keys, and an earlier build | Failed, because the trial looked for the wrong words in the output of `verify`. With that mended, it passed. |
| A lost segment that only another node has served | Void once, and then passed twice without reaching its case: 4444092 passes it too. |

The tests of open bugs under `internal/` ran too, with those that were added there since 4444092. Those in `test/clients` and `test/apps` did not, nor did `make chaos`, `make sim`, `make scale` or `make failover`.

### Fault runs

Each ran once at its full length, on eight cores that other work shared. **Both failed.** Neither lost an event or tore a transaction. N5 and N6 did not come back.

| run | seed | events | broken | expected failures |
|---|---|--:|---|---|
| `make chaos-features` | 1601 | 725,722 | "no fault aborts a transaction" seven times (N7). "everything resumes by itself" once: franz-go before KIP-890 stopped sending (`old-transactions-fail`). | `late-delivery` (0.11%) |
| `make chaos-secure` | 252305984 | 335,222 | "readable within 2 s" 109 times, by 8.6 s at worst (`late-under-load`). "served within 10 s when segments never land" once (N8). | `late-delivery` (8.6%) |

Two of those had no line in the list of open bugs.

- **N7 (32, 94).** librdkafka lost seven transactions to UNKNOWN_PRODUCER_ID. In the one that was traced, an owner was killed, batches got retriable errors, and the application aborted without `flush`.
  The next transaction, in the same epoch, was refused and had to abort. The client had probably dropped batches that already had sequences, which leaves a gap. That was not proved. The run at 4444092 had no such case. It has [since been explained, and fixed](bugs/gap-after-an-abort.md).
- **N8 (45).** A node whose segments did not land had its partitions served elsewhere after 11.1 s. The cores were shared, and many probes were late in that run. The node lost its lane after about 5 s, and the rest of the time is not explained.

## At 93034e9

This is the run with the seed that had been fixed beforehand, 20270102. Four of its workloads had met that seed [on earlier commits](#between-the-fixes-that-followed-4444092).
The list gained promises 158 to 169. Of those 169, 42 were broken, 109 kept and 18 not checked. No workload lost, repeated or reordered an event that a promise covers.

An open bug's own test counts against a promise, as before. So 1, 9, 75, 78, 87 and 109 are now broken, by bugs that are older than this commit and have only since been listed:
`kafkajs-before-upgrade`, `kafkajs-unkeyed-duplicates`, `unrecognised-franz-go` and `inherited-catalog`. 135 is now kept. Most of the new promises were tried only by the project's own tests.

**Some fixes came after this commit, and no workload has run on them:** [librdkafka's new epoch at each abort](bugs/gap-after-an-abort.md), [the mends of KafkaJS's one leader before the raise](reviews/one-leader-before-the-raise.md),
and a change in how a group stores a member's wait. Promises 160, 162 and 165 count as broken by what reviews of this commit's fixes found.

### Workloads

Each ran once, two at a time on 32 cores. Other work ran beside them at low priority, at load averages of up to 85. None was void, and **two failed,** both on 11.

```
PASS bad-store broken=[] safe=true events=350957 ack_p99_ms=inf probes_late=0/10699 live_over_2s=0% live_max_ms=514.4 rss_mib=216
PASS catch-up broken=[] safe=true events=1566131 ack_p99_ms=247 probes_late=0/27132 live_over_2s=0% live_max_ms=85.9 rss_mib=448
PASS churn broken=[] safe=true events=497468 ack_p99_ms=16138.2 probes_late=0/29569 live_over_2s=1.322% live_max_ms=11572.9 rss_mib=340
FAIL freeze broken=[11] safe=true events=589612 ack_p99_ms=18268.2 probes_late=1/29076 live_over_2s=0% live_max_ms=235.5 rss_mib=218
PASS no-retries broken=[] safe=true events=374576 ack_p99_ms=1710.1 probes_late=0/28871 live_over_2s=0% live_max_ms=1886.9 rss_mib=280
PASS outage broken=[] safe=true events=1013178 ack_p99_ms=47513.6 probes_late=0/13062 live_over_2s=10.941% live_max_ms=8667.7 rss_mib=220
PASS owners-in-a-row broken=[] safe=true events=59872 ack_p99_ms=5181.4 probes_late=0/15920 live_over_2s=0.51% live_max_ms=4354.9 rss_mib=113
FAIL single-faults broken=[11] safe=true events=754160 ack_p99_ms=3584 probes_late=100/30315 live_over_2s=0.109% live_max_ms=3365.5 rss_mib=506
```

- **N9, new (11).** In `freeze` one probe never got its event. That had been sent at 9.9 s, just before a node froze at 10 s, and was acked at 50.2 s, in a topic that keeps events for 15 s.
  Its offset, 42, fits a batch that was stored at 10 s. So retention had probably removed it, as it should, before stock franz-go left the frozen node and got the ack for its retry (`stays-at-frozen`).
  The probes make no allowance for that. The run stands as failed. Promises 2 and 14 held in it, and [a later check](#n9-an-ack-after-the-event-had-expired) showed that nothing was lost.
- `single-faults` broke 11 around the cut in which only clients could not reach a node (`named-while-cut`). Stock franz-go waited up to 21.4 s for an ack there, and 9.2 s with the recommended settings (`queued-dials`).
- Stock franz-go waited 20.3 s at a frozen node in `single-faults`, and 50.3 s in `freeze` (`stays-at-frozen`).
- Of a live franz-go group's events, 4.0% came over 2 s after their acks in `churn`, and 17.8% in `outage` (`late-delivery`). No node logged an error or a panic.
- `bad-store` counted 6,683 duplicates under new epochs (`new-epoch-duplicates`).

### Trials

Twelve that bear on the latest fixes ran once, and **all passed:** four of nodes that are added or restarted in turn, two of transfers through kills and freezes, three of marks and emptied buckets,
and one each of a slow store's acks, a used sequence, and a partition that is revoked from librdkafka. The tests of open bugs under `internal/` ran too, and each bug showed.
The other trials and the fault runs were not repeated, so their verdicts are [those of 80b608f](#at-80b608f).

## At 5a71fb2

The list gained promises 170 to 175. Of those 175, 43 were broken, 131 kept and 1 not checked. No workload or fault run lost, repeated or reordered an event that a promise covers.
Most of the promises that had never been checked were now tried, but only by the project's own tests. 49 is now broken, and 55 could not be judged.

### Workloads

Each ran once, with a new seed, 20270105, and not with its own. They ran two at a time on 32 cores, beside the trials and other work at low priority, at load averages of up to 46. None was void, and **one failed.**

```
PASS bad-store broken=[] safe=true events=351177 ack_p99_ms=inf probes_late=0/10726 live_over_2s=0% live_max_ms=479.2 rss_mib=212
PASS catch-up broken=[] safe=true events=1565823 ack_p99_ms=236.8 probes_late=0/27147 live_over_2s=0% live_max_ms=52 rss_mib=448
PASS churn broken=[] safe=true events=498573 ack_p99_ms=15155.2 probes_late=0/29305 live_over_2s=1.03% live_max_ms=19526.8 rss_mib=239
PASS freeze broken=[] safe=true events=590133 ack_p99_ms=19578.9 probes_late=0/29057 live_over_2s=0% live_max_ms=228.5 rss_mib=219
PASS no-retries broken=[] safe=true events=375128 ack_p99_ms=1710.1 probes_late=0/28733 live_over_2s=0% live_max_ms=1848.5 rss_mib=220
PASS outage broken=[] safe=true events=1013859 ack_p99_ms=47513.6 probes_late=0/13005 live_over_2s=0% live_max_ms=1900 rss_mib=219
PASS owners-in-a-row broken=[] safe=true events=59713 ack_p99_ms=4935.7 probes_late=0/16341 live_over_2s=0% live_max_ms=1973.7 rss_mib=129
FAIL single-faults broken=[11] safe=true events=753920 ack_p99_ms=16957.4 probes_late=96/30316 live_over_2s=0.032% live_max_ms=3889.7 rss_mib=456
```

- `single-faults` broke 11 as only clients lost their way to a node (`named-while-cut`). franz-go waited up to 21.5 s for an ack there (`queued-dials`).
- Stock franz-go waited 20.1 s at a frozen node in `single-faults`, and 50.3 s in `freeze` (`stays-at-frozen`).
- In `churn` 3.1% of a franz-go group's events came over 2 s after their acks, and one after 19.5 s (`late-delivery`). One node logged 65 errors as it woke, for reads that had timed out while it was frozen.
- `bad-store` counted 6,436 duplicates under new epochs (`new-epoch-duplicates`).

### Trials

All 159 ran once: **152 passed and 7 failed.** Five failed as at 80b608f (`late-batch`). Two had passed there:

- With Java under KIP-848 and a freeze every 20 s, one of twelve partitions was still unread 75 s after a member died. The group had removed that member and dealt all twelve (`dead-member-under-pauses`).
- A new consumer [waited 5 s](#a-new-consumer-that-waited-5-s) beside a slow producer.

A new trial offered each port plain text and each version of TLS, and passed (72). The project's tests under `internal/`, `cmd/` and `test/history` ran and passed, as did those in `test/e2e`, `test/clients` and `test/sim` that the list names.
So did `make test-apps`. `make chaos`, `make sim`, `make scale`, `make failover` and `make test-upgrade` did not run.

### Fault runs

Each ran once at its full length, on eight cores. **Both failed.** Neither lost an event or tore a transaction. N7 and N8 did not come back.

| run | seed | events | broken | expected failures |
|---|---|--:|---|---|
| `make chaos-secure` | 890612005 | 760,425 | "served within 10 s of a cut from clients" seven times in one cut ([N10](#n10-a-node-came-back-during-its-cut)). "a producer that gave up gets no false ack" was not put to the test. | `late-delivery` (0.06%) |
| `make chaos-features` | 1601 | 740,057 | "no fault aborts a transaction" twice, with "unknown broker". "everything resumes by itself" once: two producers sent nothing more soon after a failed AddPartitionsToTxn. All were franz-go before KIP-890 (`old-transactions-fail`). | `late-delivery` (0.08%) |

In `make chaos-secure` none of the producers that may give up did so. They do that only after a refusal with no earlier doubt, and their long runs of refusals each began with REQUEST_TIMED_OUT. The same seed did that again, so its few faults seem never to bring the case about. `make chaos-features` had 90 such events.

### N9: an ack after the event had expired

**Nothing was lost.** The run [at 93034e9](#at-93034e9) kept only its report, but its seed fixes the load. Made again, that has the same 588,460 events, and the same id and time for this one.

- **It was stored at about 10 s.** It was the 43rd event to be sent to its partition, and has offset 42. Another 140 were sent there before its ack, the first of them 8 ms after it.
- **It was read.** The live group's count of first reads is 588,460, which is every event.
- **It was past its retention** by 25 s when it was acked. So that ack answered a retry. The report does not have what the probe was told, so that the event had gone by then is inferred.

Retention runs from the append, which is what 14 and 50 promise. A retry gets its original offset, which is what 27 promises, and a refusal would be untrue.
So once an ack is later than retention, no answer keeps 11 as well. The run broke 11, which gains no condition, and the bug is the late ack: `stays-at-frozen`.
`TestARetryAfterItsEventHasExpiredGetsItsOffsetAndStoresNothing` has the story in virtual time.

### N10: a node came back during its cut

A node's clients were cut off by resets. It left the maps within a second, came back 6.6 s into the cut, and left again 2.1 s later. That is what one answered call to its own address would do.

**The rig let such calls through.** With TLS its proxy does the handshake itself, which no cut holds, and the reset came from another goroutine. The node takes any certificate for an answer.
In a test of the proxy alone, 317 of 80,000 dials got a certificate through a reset. The run does not record the node's calls, so that this was one of them is inferred. A run in plain text has no such leak.

The proxy now resets a new connection before it does anything for it, and none of 80,000 got through: `TestAResetEndsANewConnectionBeforeTheProxyDoesAnythingForIt`. No limit or check has changed.
The same seed then ran once more, with 773,071 events. It broke no promise, apart from `late-delivery` (0.24%), but **failed again** for the promise that it does not put to the test.
A cut by silence still lets every handshake through. A node then has only its clients' absence to go by, which takes longer. That and the untested promise are open as `secure-run-falls-short`.

### A new consumer that waited 5 s

The trial gives a new franz-go consumer 5 s to read a topic of 512 partitions, of which one has events. It failed in 1 of 24 further runs, and in 4 of 60 that logged the client's requests.
Each time the client had sent its first Fetch before all of its partitions were ready. That Fetch waited its 5 s, and the next, which added the rest, got the events at once.
The same happened in 12 of those 60 set-ups, before the slow producer had begun. So the slow producer plays no part, and nodes do what the client asks.

### The edits to the guarantees since 4444092

No promise in the list has been reworded or dropped, and no row of the guarantees' tables has gained a condition.

| edit | verdict |
|---|---|
| librdkafka's abort left the known misses, and what is left of it stood under "A condition for librdkafka" | **Weaker.** A bug had become a condition. It is now the open bug [`unrecognised-librdkafka`](bugs/c-librdkafka-aborts.md#a-release-that-nodes-do-not-know). |
| A stopping node's refusals can reorder, among "the known holes" | Not weaker, since only clients that retry are affected, and the list of open bugs had it. The page now names `late-batch`. |
| `refused-at-an-alias`, `refused-twice` and `overtaken-and-deleted` are known misses | Not weaker: the promises stand, and each is listed. |
| A slow or cut-off owner, and a cut that begins while a node is idle | Stronger: a condition and a "not promised" became open bugs. |
| `order=fenced` at two addresses, a request's timeout, the fence's batches in doubt, classic joins, and franz-go's guess | Not weaker: each says that more is kept. |
| The misses of 600 ms and of needless takeovers are gone | Not weaker: both promises stand, and their tests pass. |
| Figures for late deliveries, and links | No promise is touched. |

Two workarounds answer success with an error's code: librdkafka's acks, and its aborts. By the letter that is against 80 and 92. Applications are told the truth, so the list counts both as kept, and marks that as a reading.

## At f23ec14

This was an early look at the fixes that followed 5a71fb2. **It found nothing new.** No workload lost, repeated or reordered an event that a promise covers.

Each workload ran once, with its own seed, two at a time on 32 cores. The trials and other work ran beside them, at load averages of up to 97. None was void, and **one failed.**

```
PASS bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10714 live_over_2s=0% live_max_ms=526.5 rss_mib=218
PASS catch-up broken=[] safe=true events=1565156 ack_p99_ms=249.6 probes_late=0/27144 live_over_2s=0% live_max_ms=136.4 rss_mib=449
PASS churn broken=[] safe=true events=497794 ack_p99_ms=15810.6 probes_late=0/29202 live_over_2s=1.048% live_max_ms=10472.4 rss_mib=270
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=19087.4 probes_late=0/29044 live_over_2s=0% live_max_ms=239.9 rss_mib=218
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1689.6 probes_late=0/28901 live_over_2s=0% live_max_ms=1865.1 rss_mib=247
PASS outage broken=[] safe=true events=1015243 ack_p99_ms=47513.6 probes_late=0/12977 live_over_2s=10.864% live_max_ms=8294.4 rss_mib=220
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=5283.8 probes_late=0/15415 live_over_2s=0.347% live_max_ms=2955.7 rss_mib=145
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=9297.9 probes_late=73/30316 live_over_2s=0.085% live_max_ms=9072.9 rss_mib=560
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). franz-go with the recommended settings waited up to 21.6 s for an ack there (`queued-dials`).
- Stock franz-go waited 20.5 s at a frozen node in `single-faults`, and 50.3 s in `freeze` (`stays-at-frozen`).
- Of a live franz-go group's events, 2.8% came over 2 s after their acks in `churn`, and 21.7% in `outage` (`late-delivery`). No node logged an error or a panic.
- `bad-store` counted 6,864 duplicates under new epochs (`new-epoch-duplicates`).

All 159 trials ran once: **154 passed and 5 failed.** Those are the five of `late-batch`, each with as many late events as at 5a71fb2. The project's tests that the list then named passed.

## At f211145

The list gained promises 176 to 188. Of those 188, 49 were broken, 138 kept and 1 not checked. No workload or fault run lost, repeated or reordered an event that a promise covers, and every symptom was that of a listed bug.

160 and 165 are now kept, and 165 has lost its condition. 41 and 172 are now broken, by the tests of `stale-for-a-moment` and `stalled-seeds`. So are six of the new promises, each by what is left of an open bug.
The new ones were tried only by the project's own tests.

### Workloads

Each ran once, with its own seed, two at a time on 32 cores. The trials and both fault runs ran beside them, at load averages of up to 45. None was void, and **one failed.** The seed 20270102 ran after this page was written, and [is below](#the-seed-20270102-at-f211145).

```
PASS bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10722 live_over_2s=0% live_max_ms=538.9 rss_mib=215
PASS catch-up broken=[] safe=true events=1565156 ack_p99_ms=239.4 probes_late=0/27145 live_over_2s=0% live_max_ms=105.9 rss_mib=449
PASS churn broken=[] safe=true events=497794 ack_p99_ms=14499.8 probes_late=0/29230 live_over_2s=2.162% live_max_ms=20182.5 rss_mib=299
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=19251.2 probes_late=0/29067 live_over_2s=0% live_max_ms=115.6 rss_mib=219
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1710.1 probes_late=0/28815 live_over_2s=0% live_max_ms=1786.9 rss_mib=262
PASS outage broken=[] safe=true events=1015243 ack_p99_ms=48169 probes_late=0/12951 live_over_2s=10.835% live_max_ms=8116.6 rss_mib=220
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=5140.5 probes_late=0/15461 live_over_2s=1.508% live_max_ms=4373.8 rss_mib=132
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=7249.9 probes_late=72/30343 live_over_2s=0.056% live_max_ms=4714.1 rss_mib=548
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). franz-go with the recommended settings waited up to 20.6 s for an ack there (`queued-dials`), and librdkafka 6.6 s.
- Stock franz-go waited 20.3 s at a frozen node in `single-faults`, and 50.2 s in `freeze` (`stays-at-frozen`).
- In `churn` 3.5% of a franz-go group's events and 3.0% of a Java group's came over 2 s after their acks, by up to 20.2 s. In `outage` 21.7% of franz-go's did (`late-delivery`). No node logged an error or a panic.
- `bad-store` counted 6,319 duplicates under new epochs (`new-epoch-duplicates`).

### Trials

All 159 ran once: **153 passed and 6 failed.** Five are those of `late-batch`, each with as many late events as before. The sixth left one partition unread 75 s after a member died, as at 5a71fb2 (`dead-member-under-pauses`). It had passed at f23ec14.

The trial of each port's TLS passed again. So did the project's tests that the list names, and the tests of open bugs outside `test/clients` and `test/apps` each showed their bug.
`make chaos`, `make sim`, `make scale`, `make failover`, `make test-apps` and `make test-upgrade` did not run.

### Fault runs

Each ran once at its full length, on eight cores that a workload shared. **Both failed.** Neither lost an event or tore a transaction. N10 did not come back.

| run | seed | events | broken | expected failures |
|---|---|--:|---|---|
| `make chaos-secure` | 579309539 | 542,478 | "readable within 2 s" twice, at 2.3 and 2.4 s (`late-under-load`). "a producer that gave up gets no false ack" was not put to the test (`secure-run-falls-short`). | `late-delivery` (0.24%) |
| `make chaos-features` | 1601 | 744,979 | "everything resumes by itself" once: two franz-go producers without KIP-890 sent nothing more within seconds of a failed AddPartitionsToTxn (`old-transactions-fail`). | `late-delivery` (0.52%), `refused-then-silent` (twice) |

The two late reads came just after two owners had frozen 0.9 s apart, the second as it took over the first one's lane. They were not traced further.
No producer gave up in `make chaos-secure` with this seed either, so that gap is not peculiar to one seed. `make chaos-features` judged that promise 109 times.

### The guarantees since 5a71fb2

At f23ec14 a dead member's row had gained a condition: librdkafka could hear of the death up to 30 s late. [That was mended](bugs/dead-member-and-waits.md), and the condition is gone.
The new known misses each name an open bug, and 41 and 49 count as broken by them.

### The seed 20270102 at f211145

Each workload ran once, two at a time on 32 cores, with no trials beside it. None was void, and **one failed.** No verdict changed.

```
PASS bad-store broken=[] safe=true events=350957 ack_p99_ms=inf probes_late=0/10719 live_over_2s=0% live_max_ms=502 rss_mib=217
PASS catch-up broken=[] safe=true events=1566131 ack_p99_ms=226.6 probes_late=0/27145 live_over_2s=0% live_max_ms=29.7 rss_mib=448
PASS churn broken=[] safe=true events=497468 ack_p99_ms=15319 probes_late=0/29382 live_over_2s=0% live_max_ms=1626.5 rss_mib=290
PASS freeze broken=[] safe=true events=589612 ack_p99_ms=16957.4 probes_late=0/29070 live_over_2s=0% live_max_ms=243.5 rss_mib=218
PASS no-retries broken=[] safe=true events=374576 ack_p99_ms=1689.6 probes_late=0/28811 live_over_2s=0% live_max_ms=1909.7 rss_mib=229
PASS outage broken=[] safe=true events=1013178 ack_p99_ms=46202.9 probes_late=0/13015 live_over_2s=3.98% live_max_ms=2874.7 rss_mib=220
PASS owners-in-a-row broken=[] safe=true events=59872 ack_p99_ms=5222.4 probes_late=0/15744 live_over_2s=0.321% live_max_ms=2275.3 rss_mib=128
FAIL single-faults broken=[11] safe=true events=754160 ack_p99_ms=10035.2 probes_late=75/30313 live_over_2s=0.054% live_max_ms=4829.2 rss_mib=528
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). franz-go with the recommended settings waited 21.7 s for an ack there, where `queued-dials` said 20.
- A commit of librdkafka's took 25 s in that workload, and groups whose members were killed read up to 61 s late in `outage` and 56 s in `churn`. The next check traced both.
- Stock franz-go waited 20.2 s at a frozen node in `single-faults`, and 50.2 s in `freeze` (`stays-at-frozen`). `bad-store` counted 6,289 duplicates under new epochs (`new-epoch-duplicates`).

## At c439419

This is the code of f211145, checked again. Of the 188 promises, the same 49 were broken, 138 kept and 1 not checked. No workload lost, repeated or reordered an event that a promise covers.
**Two bugs were not on the list:** `cut-coordinator`, which is there now, and [a node that passed its memory](#a-node-of-128-mib-took-129). Three listed ones were worse than the README said.

**The next seed is 20270103.** It was fixed before any run with it. All eight workloads are to run with it once, after the last fixes, and the result is to be added here whatever it is.

### Workloads

Each ran once, with its own seed, two at a time on 32 cores. The trials ran beside them, and other work at low priority, at load averages of up to 33. None was void, and **one failed.**

```
PASS bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10706 live_over_2s=0% live_max_ms=549.7 rss_mib=216
PASS catch-up broken=[] safe=true events=1565156 ack_p99_ms=234.2 probes_late=0/27142 live_over_2s=0% live_max_ms=49.2 rss_mib=449
PASS churn broken=[] safe=true events=497794 ack_p99_ms=14499.8 probes_late=0/29196 live_over_2s=1.795% live_max_ms=19477.5 rss_mib=311
PASS freeze broken=[] safe=true events=590964 ack_p99_ms=17612.8 probes_late=0/29062 live_over_2s=0% live_max_ms=155.6 rss_mib=218
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1689.6 probes_late=0/28746 live_over_2s=0% live_max_ms=1892.1 rss_mib=246
PASS outage broken=[] safe=true events=1015243 ack_p99_ms=48169 probes_late=0/13068 live_over_2s=11.451% live_max_ms=8313.3 rss_mib=220
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=5140.5 probes_late=0/16182 live_over_2s=3.74% live_max_ms=4614 rss_mib=113
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=12042.2 probes_late=258/30318 live_over_2s=0.556% live_max_ms=7366.4 rss_mib=509
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`), with 258 late probes where other runs have had 72 to 100. Groups read 7.4 s late, where the README said 3.5 to 5 s, and acks had a gap of 8.2 s.
  Two lanes had been merged into that node's in the three seconds before the cut. Whether that is the cause was not traced. franz-go waited 21 s for acks there, with stock settings and with the recommended ones (`queued-dials`).
- Stock franz-go waited 20.3 s at a frozen node in `single-faults`, and 50.2 s in `freeze` (`stays-at-frozen`).
- Of a live group's events, 22.9% came over 2 s after their acks in `outage`, 3.9% in `churn` and 3.7% in `owners-in-a-row` (`late-delivery`). One node in `churn` logged three errors as it woke, for reads that had timed out while it was frozen.
- `bad-store` counted 6,537 duplicates under new epochs (`new-epoch-duplicates`).

### Trials

All 159 ran once: **154 passed and 5 failed.** Those are the five of `late-batch`. The one of `dead-member-under-pauses` passed, which does not cancel its failure on the same code.
The project's tests that the list names passed, and the tests of open bugs outside `test/clients` and `test/apps` ran again. The fault runs and the trial of each port's TLS were not repeated, so their verdicts are [those above](#at-f211145).

### Five runs with more logging

These used a copy of the rig that logs what group members do. Other work took 11 to 20 cores beside them, so their times are less sure. **Three failed,** all on 11.

| run | verdict | what it showed |
|---|---|---|
| The load of `single-faults`, with clients cut off from librdkafka's coordinator for 20 s | broke 11: 10 probes | librdkafka's commits took 27.6 s. That is a new bug, [`cut-coordinator`](bugs/cut-coordinator.md). |
| The same for 70 s | broke 11: 134 probes | That group committed nothing for 47 s, and rebalanced (18, 34). An ack of stock franz-go took 71 s (18, 48), and 29 s with the recommended settings, which we take for `queued-dials`. All but nine of the late probes came when the node returned to the maps after a minute, though it was still cut off (`named-while-cut`). |
| The same with a freeze of 70 s | passed | No commit took over 1.5 s. |
| `outage`, seed 20270102 | passed | See below. |
| `churn`, seed 20270102 | broke 11: 6 probes | They were of events acked within 0.3 s, while one node was frozen and another cut off. That is probably `late-under-load`, and was not traced. A live Java group got 5.5% of its events late, by up to 22.5 s (`late-delivery`). |

**Groups whose members are killed** read up to 66 s late in the last two, and have read up to 70 s late in earlier checks. They commit after each poll and have sessions of 10 s. The rig does not count them as live, and judges only that they read everything.

- In `outage`, two franz-go members were killed just as the store went away for 40 s. Their group resumed 14 s after the store was back, with events that were 55 s old.
  The librdkafka group lost its sessions in both outages, and resumed 15 s after each. That fits `forgotten-id`. It also lost 10 s to its killed members, and was still working off the backlog all that while.
- In `churn`, a franz-go member was killed at 50 s. The others' joins were waiting for its session to end when their coordinator froze for 20 s, and they read again at 83 s. That breaks 49 (`dead-member-under-pauses`).
  Earlier, two members lost their sessions while a node was frozen for longer than those, as [failover.md](earlier-figures/failover.md#sessions-through-takeovers) warns.

`late-delivery` now has those figures.

### A node of 128 MiB took 129

CI ran `TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten` on this commit, and it failed once, under `make race`: with 64 partitions, a node with `--memory=128MiB` had a peak of 129 MiB.
That breaks 36, which has no condition, and no listed bug covered it. This check did not trace it, and no workload has such a flood.

## At 8396291

The list gained promises 189 to 191, which only the project's own tests tried. Of those 191, 49 were broken, 141 kept and 1 not checked. No workload or fault run lost, repeated or reordered an event that a promise covers.

- **41 and 172 are now kept,** since the bugs that broke them are fixed. So is the flood that broke 36, which three listed bugs still break.
- **176 is now broken, by a fix.** A stopping node [closes an idle Java producer's connection](bugs/idle-at-a-stop.md), and batches that cross the close are not passed on. That is also one more way to break 85 and 119.
- **123 is now broken,** by [`steered-again`](bugs/steered-again.md), which this check found. c439419 has it too.

No promise was dropped or gained a condition. `start-on-a-slow-store` (11) and `killed-while-asked` (34) have also been listed since the last check.

### Workloads with their own seeds

Each ran once, two at a time on 32 cores. The trials, the fault runs and a soak of the unit tests ran beside them, at **load averages of up to 131.** Two were void, and **three failed.** None was repeated for this page.

```
PASS bad-store broken=[] safe=true events=349191 ack_p99_ms=inf probes_late=0/10729 live_over_2s=0% live_max_ms=379.6 rss_mib=217
VOID catch-up broken=[16] safe=true events=1565156 ack_p99_ms=535 probes_late=0/27138 live_over_2s=0% live_max_ms=547.3 rss_mib=449 (void: the harness's sends were 86.4 ms late at p99)
FAIL churn broken=[11] safe=true events=497794 ack_p99_ms=15974.4 probes_late=1/29212 live_over_2s=0.436% live_max_ms=7116.2 rss_mib=315
FAIL freeze broken=[11] safe=true events=590964 ack_p99_ms=19742.7 probes_late=1/29007 live_over_2s=0% live_max_ms=191 rss_mib=219
PASS no-retries broken=[] safe=true events=376050 ack_p99_ms=1689.6 probes_late=0/28741 live_over_2s=0% live_max_ms=1767.5 rss_mib=241
VOID outage broken=[] safe=true events=1015243 ack_p99_ms=47513.6 probes_late=0/13029 live_over_2s=19.155% live_max_ms=12647.7 rss_mib=237 (void: the harness's sends were 371.2 ms late at p99)
PASS owners-in-a-row broken=[] safe=true events=59699 ack_p99_ms=5283.8 probes_late=0/15709 live_over_2s=0.567% live_max_ms=2838.4 rss_mib=136
FAIL single-faults broken=[11] safe=true events=751847 ack_p99_ms=12697.6 probes_late=138/30301 live_over_2s=0.125% live_max_ms=4078 rss_mib=509
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). franz-go waited 21.6 s for an ack there (`queued-dials`).
- `freeze` broke 11 with one event, which was acked after 40 s on a topic that keeps them for 15. That fits [N9](#n9-an-ack-after-the-event-had-expired). Stock franz-go waited 55.5 s (`stays-at-frozen`).
- `churn` broke 11 with one event, which was acked just as one node woke and another was killed, while a third had no store. That is probably `late-under-load`, and was not traced. One ack took 44.9 s.
- The two void runs sent their events late. In `catch-up`, ack p99 went from 335 to 794 ms, which would break 16. In `outage`, 38% of a Java group's events were late (`late-delivery`).
- `bad-store` counted 6,632 duplicates under new epochs (`new-epoch-duplicates`).

### The seed 20270103

Each workload ran once. The soak stopped as the first two began, and trials ran beside most. None was void, and **one failed.**

```
PASS bad-store broken=[] safe=true events=351106 ack_p99_ms=inf probes_late=0/10687 live_over_2s=0% live_max_ms=493 rss_mib=213
PASS catch-up broken=[] safe=true events=1565322 ack_p99_ms=239.4 probes_late=0/27152 live_over_2s=0% live_max_ms=38.3 rss_mib=449
PASS churn broken=[] safe=true events=498993 ack_p99_ms=13680.6 probes_late=0/29085 live_over_2s=0.588% live_max_ms=7014.4 rss_mib=339
PASS freeze broken=[] safe=true events=590239 ack_p99_ms=18104.3 probes_late=0/29049 live_over_2s=0% live_max_ms=786.7 rss_mib=218
PASS no-retries broken=[] safe=true events=374544 ack_p99_ms=1689.6 probes_late=0/28772 live_over_2s=0% live_max_ms=1901.7 rss_mib=287
PASS outage broken=[] safe=true events=1012239 ack_p99_ms=48169 probes_late=0/13024 live_over_2s=0.103% live_max_ms=2260.1 rss_mib=223
PASS owners-in-a-row broken=[] safe=true events=59938 ack_p99_ms=5222.4 probes_late=0/15696 live_over_2s=2.162% live_max_ms=4569.1 rss_mib=146
FAIL single-faults broken=[11] safe=true events=753286 ack_p99_ms=9216 probes_late=76/30320 live_over_2s=0.061% live_max_ms=4684.8 rss_mib=504
```

- `single-faults` broke 11 while only clients could not reach a node (`named-while-cut`). franz-go waited 21.7 s for an ack there (`queued-dials`), and a commit of librdkafka's took 26.6 s (`cut-coordinator`).
- Stock franz-go waited 50.2 s in `freeze` (`stays-at-frozen`). `bad-store` counted 6,611 duplicates under new epochs. In `churn`, a group whose members were killed read up to 68 s late, and a node logged one read that timed out.

### Trials

All 159 ran once: **152 passed and 7 failed.** Five are those of `late-batch`.

- A new consumer waited 5 s beside a slow producer, [as one has before](#a-new-consumer-that-waited-5-s). It was not traced again. It failed in one of six more runs, and in none of six on c439419.
- A consumer that was steered to a node which it could not reach had read nothing after 120 s. That failed in one of six more runs, and in none of six on c439419.
  In [sixteen more on each](bugs/steered-again.md) it failed once here, and twice on c439419.

The project's tests that the list names passed. The tests of open bugs outside `test/clients` and `test/apps` showed their bugs, except that of `slow-crowd`, which then did in 99 runs of 100. It passes either way.
The trial of each port's TLS, `make chaos`, `make sim`, `make scale`, `make failover`, `make test-apps` and `make test-upgrade` were not part of this check.

### Fault runs

Each ran once at its full length, on eight of those crowded cores. **One failed.** Neither lost an event or tore a transaction.

| run | seed | events | verdict | expected failures |
|---|---|--:|---|---|
| `make chaos-secure` | 47624356 | 518,199 | Failed: "a producer that gave up gets no false ack" was not put to the test (`secure-run-falls-short`). | `late-delivery` (2.1%, by up to 29 s), `named-while-slow` (six probes) |
| `make chaos-features` | 1601 | 792,502 | Passed, for the first time. Seven aborts were repeated because librdkafka had stranded a batch. | `late-delivery` (0.25%) |

## The method from e62eb0f3 on

An independent check ran the unchanged program as separate processes, each node in a network namespace of its own, on the local store at 30 to 150 ms. It recorded every request and answer, and judged the record with a checker of its own.
Each run ended with an audit from new nodes and `driftlog verify`. Faults were drawn at random, with no fixed seed. The verdicts are model-labelled, and so is the choice of which open bug breaks which promise.

- **`mixed`** has overlapping kills, stops, pauses of up to 20 s, cuts from peers, store or clients, the loss of all nodes, and a store that hangs, resets, throttles or loses answers.
  Its clients are idempotent and transactional producers, zombies, groups and exactly-once copiers under both protocols, by franz-go and librdkafka.
  Raw clients retry and replay at any node, seek, delete events and make topics again. Topics have compaction, retention by time and size, and LogAppendTime.
- **`timed`** has one fault at a time, on the owner, the coordinator or a member, at about 300 events/s. franz-go produces with stock and with short timeouts, and two groups read live.
  Raw clients at every node append, commit, and ask for Metadata and `/readyz`. One ack in twelve is probed for promise 11, and a group member falls silent every few seconds.

The checker's rules were not tested with planted faults. Neither kind of run has TLS, logins, zones, Java or a heavy load.

## At e62eb0f3 and 29b64a4c

These runs looked for new bugs, on six cores of a shared machine. None lost, repeated or reordered an event, or tore a transaction.

| commit | runs | what failed |
|---|---|---|
| e62eb0f3 | Seven `mixed`, on two to six nodes. One had a store of 1 to 4 ms, one 6,000 more partitions, and one bursts of load and producer ids that rolled over. | 50 in three, and 196 in one |
| e62eb0f3 | Six `timed`, and five that cut an owner off before a deletion | 50, 56 and 196 |
| e62eb0f3 | `bad-store` at a lower rate, with kills and pauses added | nothing |
| 29b64a4c | Three `mixed`, three `timed`, and one that cuts an owner off | 50, 56 and 196 again, and 51 |
| 29b64a4c | 211 of the project's tests: those that the list or an open bug names, but for `test/clients` and `test/apps` | nothing; they showed 81 of the 115 open bugs |

At 29b64a4c the three `mixed` runs shared three cores, and eight stops took 2.0 to 2.5 s (51). In another run with six cores to itself, the slowest of 34 took 1.72 s.

The checker raised three alarms that were not new bugs. A producer was fenced after its previous transaction had timed out (`timed-out-and-fenced`). A `read_committed` fetch from just before the log's start got a marker at a deleted, aborted event's offset, which is how nodes take a reader past it.
And a KIP-848 group had two partitions unread when its run ended, probably as it waited out the session of a member that had closed during a fault.

### Deleted events after a slow store

The store took 0.5 to 3 s longer over each request for 12 s. Then it was well, and the owner was cut from it and from its peers. DeleteRecords was answered at another node.
The cut node served the deleted events for 8.3 to 9.2 s more, in five rounds of six, where 5 s are allowed (196). Without the slow spell it was 2.4 s at most. With a fixed delay of 1 or 2 s it served none, which was not traced.
By the code, a node limits the age of its log only once it calls the store silent, and that takes four round trips of the latency that it last measured.

### Retention after an outage and a death

After an outage of 27 s and the death of a node that was not the owner, a retention of 25 s took effect 68 s late (50). With the outage alone it was 39 s, and with single faults of nodes up to 49 s.
By the code, a pack that the store holds up can be stamped 35 s late, and [the grace after a failure](bugs/expired-before-its-ack.md) adds 25 s to that.

### A member that is cut from its owner

It refused appends after 1.2 s, as promised, and stayed in every node's Metadata until 2.9 s, in three cuts of three (56). Producers with short timeouts waited 3.2 s for an ack. The cause was not traced.

## At 6b24c9a1

This is the check after the last fixes. The list gained promises 192 to 228, from a reading of the documents at 5b3c11be. Of all 228, 71 are broken, 126 kept and 31 not checked.
Most are broken by open bugs. Two fixes to the product came after it, [for a capped franz-go](bugs/capped-franz-go.md) and [for a static member](bugs/static-member-fenced.md), and no run here has them.
No promise was dropped or gained a condition. Each run was made once, beside other work, at load averages of up to 84 on 32 cores.

| run | faults | events | what failed |
|---|--:|--:|---|
| three `mixed`, of 240 s, on six cores together | 158 | 199,438 | No rule of the checker's. A few transactions of franz-go failed as nodes died (94), and classic groups joined anew (34). |
| three `timed`, on four cores with the next | 34 | 237,039 | 56 and 88 |
| an owner is cut off after a slow store | 3 | 4,322 | nothing |

None lost, repeated or reordered an event, or tore a transaction. The raw readers used Fetch v12 here, and v11 before: nodes now take a nameless v11 reader for KafkaJS, and give it markers in place of some aborted batches.

- **88:** while clients could not reach one node for 12 s, a classic franz-go group read 12.7 s late. That is probably `late-delivery`, and was not traced.
- **56:** a member that was cut from its owner stayed in the maps for 3.0 s (`named-while-apart`). In the other such cut the member was still named after 9.7 s, but appends did not stall, so the rig had probably picked the wrong owner. Commits through one node were refused throughout that cut.
- **196 is kept again.** 8e8edc90 fixed [the reads of a cut-off owner](#deleted-events-after-a-slow-store), and it served no deleted event in three rounds.
- **50 is kept, by its condition.** The checker reported 12 answers that were up to 68 s late. All came within 1.8 s of the end of a 27 s outage, in which lanes had lost their owners. Otherwise the worst was 50 s. [The earlier cause is fixed](bugs/retention-after-a-grace.md).
- With one fault at a time, every probe read its event within 0.9 s. With short timeouts, the longest ack took 0.52 s on SIGTERM, 1.22 s on SIGKILL, 2.29 s on a pause and 1.64 s on a cut from the store.

**The project's tests.** 231 ran and passed: those that the list or an open bug names, but for `test/clients` and `test/apps`. They showed 86 of the 123 open bugs. The other 37 count as the list describes them, and so do `capped-franz-go` and `next-batch-committed`, which were listed just after that commit.
`make chaos`, its variants, `make sim`, `make scale`, `make failover` and `make test-upgrade` were not part of this check.

**Trials.** All 287 ran once, controls included: 268 passed, **6 failed** and 13 were void, since they never reached the state that they are about (three of those are reported as failures of their set-up).
Four failures are of `late-batch` with `acks=0`, one is `dead-member-under-pauses`, and one is `timed-out-and-fenced`. The void ones count for no verdict. They include those of a hasty librdkafka's order, of lost segments, and of members that half work.

**Workloads,** with the seed 77401, on nine or ten cores where they are sized for sixteen. All eight passed. The list cites the four that ended first. In `churn`, 3.6% of live groups' events were over 2 s late, by up to 21 s (88).

```
PASS bad-store broken=[] safe=true events=352033 ack_p99_ms=inf probes_late=0/10739 live_over_2s=0% live_max_ms=487.3 rss_mib=218
PASS catch-up broken=[] safe=true events=1566095 ack_p99_ms=244.5 probes_late=0/27141 live_over_2s=0% live_max_ms=69.4 rss_mib=449
PASS churn broken=[] safe=true events=499097 ack_p99_ms=14172.2 probes_late=0/29179 live_over_2s=3.632% live_max_ms=20616.6 rss_mib=299
PASS freeze broken=[] safe=true events=589132 ack_p99_ms=9707.5 probes_late=0/29061 live_over_2s=0% live_max_ms=319.8 rss_mib=218
PASS no-retries broken=[] safe=true events=374629 ack_p99_ms=1853.4 probes_late=0/28819 live_over_2s=0% live_max_ms=1677 rss_mib=423
PASS outage broken=[] safe=true events=1016691 ack_p99_ms=48824.3 probes_late=0/12961 live_over_2s=0% live_max_ms=1914.4 rss_mib=226
PASS owners-in-a-row broken=[] safe=true events=60170 ack_p99_ms=5283.8 probes_late=0/15398 live_over_2s=0.662% live_max_ms=4651.5 rss_mib=133
PASS single-faults broken=[] safe=true events=754698 ack_p99_ms=1100.8 probes_late=0/30343 live_over_2s=0% live_max_ms=1175 rss_mib=464
```

Two more workloads ran with that seed on 6ac267ad, which has the last two mends, on eight cores. `checkout` passed, with an ack p99 of 335 ms.
**`client-cuts` broke promise 11:** 252 of 14,214 probes were late, all when one node was cut off a second time, 5 s after its first cut had ended. e62eb0f3 failed at the same cut, with 110.
We take that for `named-while-cut`, and did not trace it. One run of each does not show whether the roll call's new hash has made it worse.
