# Independent tests of b3a6dea9, and of its first fixes

All verdicts are model-labelled. The machine had 8 cores and a load of 50 to 270 for most of these runs, so none of them judged a promise of time.

## Three tests of b3a6dea9

| part | what ran | found |
|---|---|---|
| The core, with a record checked against the promises | 370,000 acks through 127 faults, and a model of 2.8 million events through 38. No acknowledged event was lost, changed or, with idempotence, repeated. | [retried-commit-lands-last](../bugs/retried-commit-lands-last.md) (open). A trim's gap in a cleaned batch. |
| Clients and connectors | 70,000 events through 65 faults, with seven libraries and Streams. No cuts, TLS or MirrorMaker. | [sarama-commit-rewinds-group](../bugs/sarama-commit-rewinds-group.md), [sarama-txn-out-of-retries](../bugs/sarama-txn-out-of-retries.md) and [kafkajs-door-move-fails-transaction](../bugs/kafkajs-door-move-fails-transaction.md), all open. |
| The operator's tools | Upgrades, 30 lagging copies, and securing a running cluster. | [Four things that a recovery forgot](../bugs/recover-forgets.md), [audit-ignores-from-time](../bugs/audit-ignores-from-time.md), and [quota-lifted-client-sleeps](../bugs/quota-lifted-client-sleeps.md) (open). |

## Five tests of the fixes

They found eleven faults that the fixes had caused. Eight are mended, and their scripts pass on ba98e73e.

| fix | what it had broken | now |
|---|---|---|
| Held deletions | Admin clients that keep their connection were reset, with a second client or alone. Java's deletion of several things was half done. | That fix was taken out, for a narrower one. |
| Held commits | Several seeks at once on a kept connection. | [Open, with a patch](../bugs/two-seeks-on-a-kept-admin.md). |
| A door's held clients | An `acks=0` event is dropped if its client hangs up after being held for a second. | Kept, since that batch may be late. It narrows a promise, and has no entry in the known issues. |
| Drills and restores | A second rebuild kept nothing, and none worked on versitygw. | Mended. The mend has [a narrow fault of its own](../bugs/rebuild-after-a-fork-lacks-a-slot.md), which is open. |
| A sooner exit | A batch without idempotence was stored twice. | Mended. |
| A probe after a silence | A node could stay stuck. | Mended. |
| Denials of tokens' users | A misspelt subject was taken in silence. | Mended. |

They also found faults that b3a6dea9 has too. An import's first pending commit, and a restore whose sync deletes last, are mended. A drill that a sync has half removed is now refused.
[held-request-meets-new-topic](../bugs/held-request-meets-new-topic.md), [recover-resets-a-group-at-a-gap](../bugs/recover-resets-a-group-at-a-gap.md), [recover-takes-the-restarted-cluster](../bugs/recover-takes-the-restarted-cluster.md) and [lost-batch-commits-across-a-cut](../bugs/lost-batch-commits-across-a-cut.md) are open.

**Only read, and not run:** the mesh's handshake, a door's first cluster, late heartbeats, the race of puts, moves to a slow node, dating deleted batches, the trash at a small node's start, and the fixes of `export`.

## Tests that changed

Second readers found these as strict or stricter: the fault runs' check of commits, the deputy that wakes, the keeper's other cluster, the simulator's recoveries and gaps, and the small node's catalog. **These are weaker, and still to be made as strict:**

- Two tests of recoveries restart their doors, so nothing tests a door that outlives a recovery. A door no longer does. One of them also no longer has a namesake with lower epochs.
- The late batch in `outcomes_test.go` now claims to be Sarama's, since any other client's dooms the transaction.
- In `rival_commits_test.go` the rival's errors are ignored, so the test can pass with no rival running.
- Imports on real processes wait 0 or 1 s for a quiet source. Only those in virtual time wait the default 10 s.

The new test of members on old connections leaves out kafka-go, which rejoins when its connection ends, and KafkaJS, which repeats no refused commit while it is idle.

## What the fixes cost

`checkout-churn` through doors ran three times with each build in turn, on 32 cores of a busy host. No run broke a promise. **The cost is not known:** two runs of the old build were void, and p99 follows the host's load.

| build | ack p50 | p99 | p99.9 | longest, ms | waited for the host, s |
|---|--:|--:|--:|--:|--:|
| b3a6dea9, void | 130 | 712 | 1,224 | 1,773 | 57 |
| ba98e73e | 130 | 265 | 794 | 1,184 | 51 |
| b3a6dea9 | 127 | 237 | 742 | 1,116 | 3 |
| ba98e73e | 139 | 412 | 937 | 1,221 | 491 |
| b3a6dea9, void | 147 | 742 | 1,285 | 2,037 | 942 |
| ba98e73e | 127 | 335 | 1,029 | 1,528 | 200 |

## Known, and not yet listed with a test

- After a recovery, a retry is still stored twice if its first copy is compacted, or over five minutes older than its lane's end. The audit log's offsets do not jump.
- A recovery does not notice a given-up history's pack or catalog slot in a copy that gets no deletes, if all its segments were overwritten.
- A static member's JoinGroup, or two InitProducerIds, that the network holds. A frozen HAProxy whose close comes late.

## Leads

- A node that was cut from its peers served a denied user for up to 0.2 s after the denial was confirmed, in 3 of about 21 rounds.
- In one starved fault run five transactions hung, and nobody looked into them. Twice an owner kept its lane through 36 s of hung puts of a large event.
- Behind a door, librdkafka's `send_offsets_to_transaction` twice failed for good after 20 s. kafka-go read nothing for 121 s across faults of doors and nodes.
- After a takeover, Sarama's manual `Commit()` may be dropped in silence. A duplicate handshake that is abandoned may mark a live peer as hung up.
- A tool that leaves read-only settings out of a legacy AlterConfigs would now drop `require.idempotence`.
- Replication that keeps dates may place a restore before its deletions. A recovery may call an unexpired pack expired, and checks the next catalog slot without claiming it.
- `topic trim --dry-run` shows success for a protected, compacted topic.
