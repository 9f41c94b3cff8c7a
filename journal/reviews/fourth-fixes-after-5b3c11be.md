# Independent tests of e62eb0f3, and of the fixes after it

All were made by models that had written none of the code, on real processes. Their finds are in [the list of bugs](../bugs/README.md), and the last check is in [the check of promises](../check-of-promises.md).

| test | finds | not covered |
|---|---|---|
| the core, against every promise | deleted events at a cut-off owner after a slow store, late retention after a grace, `named-while-apart` | see [the verdicts](../../test/promises.md) |
| clients and connectors | four ways for kafka-python and aiokafka to commit what they should not, Sarama's skip after a marker, KafkaJS's key of zero, and a blink behind a NAT | |
| limits and the operator's tools | two ways for our own refusal of memory to stop every node, a wrong seek on a smaller node, and a pass past `--memory` | TLS, certificates, guesses, the enforcing of ACLs, cuts, and the upgrade from format 1 |

## Tests of the fixes

Three more tests tried the fixes.

- **The roll call that fixed `live-copy` was taken out.** A commit which waits for it could take in part of the next transaction: 21 of 48 were torn with it, and none without. The full CI had passed with it.
- The test of transactions also found three older bugs: `capped-franz-go`, `next-batch-committed` and a fenced static member. The mends of the first and the last came after the last check, and a new tester had six minutes with them. It found `capped-franz-go` wider than we had listed it.
- After the refusal of memory was undone, small nodes refused every member and transaction. That was mended.
- KafkaJS's remedy changed other readers' replies too, and was narrowed.
- The changed tests were found as strict, or looser for a good reason. Two excuses of the fault runs are wider, and were narrowed again as the readers asked: `librdkafka-backs-off` is new, and `abort-after-a-lost-add` now takes one Add that was put off.
- The arguments stand for `remade-topic-skipped`, `settings-dropped-by-an-old-node`, and the dropped request of `kafka-python-commits-without`. Those for `old-password-in-doubt` and `commit-at-a-deleted-marker` are failed attempts, and no proofs.
- Fixes are left to try for `kafka-python-commits-without` (the rule by partitions, or holding a refused batch), `moved-while-listed` (aiokafka), `format-1-retry` (a timeout) and `commit-at-a-deleted-marker` (finding the gap later).

## What the fixes cost

e62eb0f3 and 7a0a2eb2 ran `make bench` for 10 s, three times in turn, on a separate machine of 32 cores. Its host kept that machine waiting for cores in the first three runs of the six, most of all in the old build's.

| | e62eb0f3 | 7a0a2eb2 |
|---|---|---|
| `swarm`: ack p99, ms | 31,605, no result, 182 | 181, 177, 177 |
| `transactions`: commit p50, ms | 417, 467, 415 | 517, 417, 415 |

The last pair, which the host left alone, shows no cost. In the worst run the bench reported [one skip](../bugs/bench-skip-when-starved.md), most likely by its own retention of 10 s.

Off the main path, franz-go 1.18.1 with a new `client.id` every 0.2 s had its first ack after a median of 1.8 s, and before after 0.2.

## Leads that have no test

- kafka-python's `abort_transaction` hung once with no kill. Its known hangs at kills numbered 36 with the roll call and 27 on e62eb0f3, in eight pairs of runs.
- librdkafka was fenced once beside 5b3c11be, perhaps by its timeout. By reading, a coordinator of e62eb0f3 dooms aiokafka's empty first transaction after a denial.
- Java got one abortable OutOfOrderSequence under pauses.
- With short faults of the store among those of nodes, retention was 67 and 71 s late in two runs, and 40 s with the nodes' alone. Once a partition expired nothing for 21 s after all nodes had restarted.
- `driftlog status` did not end in 60 s with 763 groups of 512 partitions, on busy cores. Earlier builds do the same.
- Two checks went with the refusal of memory and were not replaced in virtual time: a running node past four shares of the catalog, and a small node's start after groups are deleted.
- For 15 minutes after a node joins, each answer to librdkafka's listing may hold many more groups. Nobody tried many of those at once on a small node.
- Of [the earlier leads](third-fixes-after-5b3c11be.md#leads-that-have-no-test-yet), these are neither fixed nor listed: two franz-go members that held one partition for 50 ms (not seen again in 9,704 assignments), librdkafka's hang of 20 s,
  snappy events of 15 MB that nearly fill a node of 256 MiB, and one early PRODUCER_FENCED among mixed builds.
