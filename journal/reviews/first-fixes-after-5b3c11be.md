# Independent tests of 5b3c11be, and of the first fixes after it

All were made by models that had written none of the code, on real processes. Their finds are in [the list of bugs](../bugs/README.md). This page has what they covered, what the fixes cost, and the leads that are left.

| test | covered | not covered |
|---|---|---|
| the core | Eleven fault runs, with 1.7 million events and a checker of its own. No acknowledged event was lost, no idempotent one repeated, and no transaction torn. It judged promises 1-10, 12-14, 17, 21, 22, 24, 26-33, 35-37, 39-42, 48, 51, 80, 81, 85, 86, 92-94, 97, 98, 102-106, 108, 114, 149, 192 and 196. | most promises of time, since the cores were crowded |
| clients | Six libraries' producers, ten kinds of group and five readers of transactions, under faults | Connect, TLS, franz-go's groups and transactions |
| the operator's tools | Commands, copies, restores, upgrades from e8c7b86 and 7108f58, certificates and ACLs | `doctor`, Helm, transactional ids after a restore |
| five tests of the fixes | Each change, each changed test, and upgrades from and back to 5b3c11be | The fixes for KafkaJS's empty sends and for slow owners in crews were only read. |

Every test of the fixes found something. Five fixes had done harm: to [commits at a deputy](../bugs/refused-commit-lands.md), to `security set`, to commits under KIP-848, to aiokafka after a timeout, and to an abort during an upgrade.
The first three were mended, the fourth was undone, and the last is listed.

## What the fixes cost

5b3c11be and 42ec18b6 ran in turn on a separate machine of 32 cores, with `driftlog dev` and the 30-150 ms store. Each cell has a warm-up run and then three more.

| median, in ms | 5b3c11be | 42ec18b6 |
|---|---|---|
| librdkafka's transaction of one event, of 25 | 308; 329, 326, 309 | 394; 430, 415, 419 |
| CreateTopics, of 15 | 341; 308, 316, 350 | 426; 464, 426, 436 |

Each is one more write to the store. The same runs had `swarm` and `transactions`, but we kept only their first seconds' output, in which acks were alike.
The whole runs took 586, 566 and 602 core-seconds before, and 620, 612 and 661 after. The later build's runs waited five times as long for their host, so that 6% may not be real.

## Leads that have no test yet

Shown:

- After a lost `cluster` record is put back, a node that started meanwhile gives unknown users other salts than its peers do, until it restarts. That shows which users exist. It came with the fix that lets such a node go on.
- Sarama 1.38.1 with idempotence stored one or two events twice under kills, in three runs of five. It is probably `new-epoch-duplicates`.
- A busy owner among starved peers can still be out as slow for about 10 s. A node that is stopped for 35% of the time comes and goes.
- A seek by time still stops at markers that an earlier build wrote. A seek behind six large ones took 16 s.

Seen, and not traced:

- `TestPromisesAreKeptThroughOneFaultAfterAnother` failed once in seed 6: franz-go could not commit a transaction's offsets, with "connection reset", as all nodes were killed. Only the end of the log was kept.
  The client retries a reset for 30 s, and that run ended few transactions, so faults in a row may have used those up. Over 670 more runs of that seed passed. The test is unchanged, and can fail so again.
- DescribeTransactions said PrepareCommit after an answered commit, once in each of three runs.
- After a severe throttle, replays got nothing and deletion stalled for 30 s. With slow gets, replays read 14% less than at 5b3c11be, in one run.
- Sarama 1.62's transactional sends failed after single kills and freezes.

By reading:

- A replica whose look at the store takes over a second may serve deleted events, though the store answers.
- A producer's first batch in a partition is taken at any sequence after one retry.
- An empty file that a proxy serves for a get counts as damage. Nonces can stay under `probe/` after faults.
- Connections stay open when their CA is removed.
