# Independent tests of 5b3c11be, and of the first fixes after it

All were made by models that had written none of the code, on real processes. Their finds are in [the list of bugs](../bugs/README.md). This page has what they covered, what the fixes cost, and the leads that are left.

| test | covered | not covered |
|---|---|---|
| the core | Eleven fault runs, with 1.7 million events and a checker of its own. No acknowledged event was lost, no idempotent one repeated, and no transaction torn. It judged promises 1-10, 12-14, 17, 21, 22, 24, 26-33, 35-37, 39-42, 48, 51, 80, 81, 85, 86, 92-94, 97, 98, 102-106, 108, 114, 149, 192 and 196. | most promises of time, since the cores were crowded |
| clients | Six libraries' producers, ten kinds of group and five readers of transactions, under faults | Connect, TLS, franz-go's groups and transactions |
| the operator's tools | Commands, copies, restores, upgrades from e8c7b86 and 7108f58, certificates and ACLs | `doctor`, Helm, transactional ids after a restore |
| six tests of the fixes | Each change, each changed test, and upgrades from and back to 5b3c11be | The fixes for KafkaJS's empty sends and for slow owners in crews were only read. The last test ran for four minutes. |

Every test of the fixes found something. Five fixes had done harm: to [commits at a deputy](../bugs/refused-commit-lands.md), to `security set`, to commits under KIP-848, to aiokafka after a timeout, and to an abort during an upgrade.
The first three were mended, the fourth was undone, and the last is listed.

## What the fixes cost

5b3c11be and 42ec18b6 ran in turn on a separate machine of 32 cores, with `driftlog dev` and the 30-150 ms store. Each cell has a warm-up run and then three more.

| median, in ms | 5b3c11be | 42ec18b6 |
|---|---|---|
| librdkafka's transaction of one event, of 25 | 308; 329, 326, 309 | 394; 430, 415, 419 |
| CreateTopics, of 15 | 341; 308, 316, 350 | 426; 464, 426, 436 |

Each is one more write to the store.

Then came `make bench SET=duration=20s`, against e37f4dc9. A star marks a run in which the processors waited about 300 s for their host's.

| | 5b3c11be | e37f4dc9 |
|---|---|---|
| `swarm`: ack p99, ms | 924; 180, 177, 675\* | 306; 178, 3,217\*, 180 |
| `swarm`: events a core-second | 20,600; 18,100, 22,800, 16,000\* | 18,200; 21,100, 16,500\*, 19,600 |
| `transactions`: commit p50, ms | 415; 410, 415, 421\* | 412; 416, 414\*, 413 |
| `transactions`: cores a node | 0.53; 0.44, 0.52, 0.58\* | 0.58; 0.70, 0.68\*, 0.62 |

Plain appends cost what they did, as far as these runs can tell. Transactions under KIP-890 take no longer, but about 30% more processor, probably for the question that each part now asks of its coordinator.

## Tests that are looser than at 5b3c11be

- franz-go's loop has a transaction timeout of 60 s for 40, and may outlive two timeouts at the frozen node. Quix's faults wait for a settled group, and two new tests aim at an assignment instead. None strikes an instance that is starting. Counts must be exact as before. [The reasons](../bugs/four-tests-by-chance.md) were found sound, but the last reader still judged both looser.
- The expected failure `abort-after-a-lost-add` takes a fault on any node, and an Add that was recorded but not answered.

The new test of a lost lane also deletes what a refused takeover wrote, without checking that it is only seals.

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
- `DRIFTLOG_REQUIRE_TLS=false` and `DRIFTLOG_LOGINS` take effect in a `security set` that is about something else. That was shown, on 5b3c11be too.
- A damaged `opened/` object turns its guard off.
- A heartbeat that waits behind a slow question counts only for some clients now. franz-go with a short session is untried.
- Connections stay open when their CA is removed.
