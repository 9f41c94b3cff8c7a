# An independent review of `driftlog recover`, and a reading of the audit log

It is of [the recovery](../recover.md) as it stood before it was merged, when every few thousand simulated copies still showed a new half-visible transaction.

## The kind of fault

Each of those came from **taking the absence of evidence for evidence.** The rest of the code had more of the same, which reading found.

| it took | for | but |
|---|---|---|
| a lane that ends as an idle or a stopped one does | a lane that wrote no more | It may have woken. |
| no known gap | no lag | A copy can end cleanly. |
| a part that no log shows | one that never landed | It can be in a compacted base, or have events past the log's end. |
| a lane's clock, plus the offset that its last date gave | a time by which something had happened | That date can be hours old. It is a lower bound only. |
| the order of two nodes' markers by their dates | their real order | Clocks differ by more than a transaction takes. |
| a part at the same offset | the same part | A zombie's has that offset too. |
| logs and groups that are whole | a cluster that is | A transaction can have a partition that is lost with the catalog. |
| a catalog with no sign of a missing slot | one that never asked for logins | The last slots leave no sign. |

The rule that replaces the special cases is at the top of `transactions.go`. Upper bounds on time now come only from objects' dates and from markers.
One predicate, `reach.has`, says whether a log or a shard is whole as of something, by time or by the order of one lane. Groups' first states and compacted bases, which cannot be cut, share one test.

Its price is paid by copies that get deletes and have no versioning: they are cut further back, and some are refused. `--max-lag 0` and `--keep-unproven` are the ways out, and the report names the second.

## Also found, and fixed

| What | The fix | The test |
|---|---|---|
| A cluster with users was recovered open if the slot that secured it was the last, and no heartbeat had arrived. | With users or ACLs and no word of logins, the operator must say. | `TestASecuredClusterIsNeverOpened` |
| A folder that was copied file by file has no `~drafts`, and was refused as gone, by `verify` too. | Another entry stands witness. | `TestALaggingCopyBecomesANewClusterThatLateObjectsDoNotChange` |
| By the new rule alone, a second recovery would cut what the first had kept. | Producers from before a recovery count as settled. | the simulator |
| No secured recovery had run on real nodes. | | `TestARecoveredClusterIsAsClosedAsBeforeAndRecordsItsRecovery` |
| A recovery left no audit record. | It is the first in the new cluster's log. | the same |
| The simulator left a base's events out of its check of transactions, gave objects no dates, and never held back all of one lane. | It does all three, and runs some recoveries twice. | `TestALaggingCopyRecoversToAWholeState` |

## Figures

All are from `go test ./test/sim -run LaggingCopy -first F -seeds N`, which makes N/100 runs, with the stricter checks.

| code | runs | result |
|---|---|---|
| before the review | 200, from 10000 | 10 runs have a half-visible transaction, some in copies with their whole history. |
| the rule | 150 from 2000, and 600 from 10000 | 5,872 copies are whole, and 59 are refused. No case was added to make them pass. |
| the same, with a log's last marker as proof of how far it is whole | 800, from 20000 | 6,303 copies are whole, and 34 are refused. In 593 some group loses its commits. |

Three real nodes on three lanes ran 600 transactions in 45 s, once in each protocol. Their bucket was copied with every delete applied at once, which is the worst order, and with no versions.
These are dry runs, of one copy each, with the original dates:

| lag | offsets kept of 1,191, before KIP-890 | of 1,201, with it |
|---|---|---|
| none | all | all |
| each object up to 2 s | 1,140 | 1,157 |
| each object up to 8 s | 983 | 983 |
| one lane 8 s | 973; with new dates, 1 | 981; with new dates, 789 |
| each object up to 20 s, or one lane 25 s | 1 at most | 1 at most |

So such a copy is of little use once it lags by more than the two checkpoints that a lane keeps. Nodes of 854446d and 7108f58 refused a recovered bucket as too new.

## Tried, and nothing found

- **Ordinary reads.** A node's own state keeps its last 32 aborts, so `HasAborts` differs from the old test only in a recovered partition.
- **Ordinary starts.** The listing of `recoveries/` leaves together with the other first reads, and nothing new is written.
- **Format 3.** A recovered cluster writes version 2 objects under keys that earlier builds do not know. Only the fence claims format 3, so that they stop with a true message.

## Left

- Where a record has gone, the two minutes between a commit and its markers are an assumption, as the 2 s between clocks are.
- The old audit log is kept, but no command reads it after a recovery.
- A cluster without transactions pays for the scan too. With an idle lane, that reads all the events of `--max-lag`.
- [outlives-a-recovery](../bugs/outlives-a-recovery.md) and [recovered-without-a-pack](../bugs/recovered-without-a-pack.md), which have since been fixed.

## The audit log

This was by reading alone. It looked for a change without its record, a secret in a record, a way to read or alter the log without the right, and a way for the log to stop ordinary work.

- **Fixed:** a commit from outside a group was neither recorded nor marked `OnlyForward` if its caller lacked the right, which is checked again a moment later. A grant between the two let it move an offset back unrecorded. No test reaches that moment.
- **Left:** any client that may read a group can add records for ever, by moving an offset back and forth, and the log has no retention. Its slots share one chain with administrators' changes.
- **Left:** each commit from outside a group's members, as Flink's and Spark's are, first asks the shard where the group stands, and holds its connection meanwhile.
