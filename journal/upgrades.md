# Upgrades

Nodes no longer run at write version 1: see [leaving-format-1.md](leaving-format-1.md). The mechanism below is still how a new format is added.

## The problem

Release 0.1 had one format and one peer protocol. The first fixes after it added ten things that it cannot read or would act on wrongly, and
a build with them could neither link to it nor be taken back. Later work will add more.

## What was decided

One number covers stored objects and peers' messages. The cluster's write version is in the catalog, a command raises it, and it never falls,
as with Pebble's format major versions. `internal/format/version.go` has a line for each feature. The choices below were made by reasoning, not by measurement.

| question | chosen | the other way, and why not |
|---|---|---|
| Where does a lane learn the version? | In its own chain, with its placements. | From its node's catalog. A successor whose catalog is behind would then inherit spills that it may not write, and an old node could still take any lane that has used no new feature. Now each lane's chain has an object that an old build cannot get past. |
| How is a write checked? | Each encoder puts in the envelope the oldest version that reads the object, and the last check compares one byte. | A list of forbidden fields beside the check, which a new field could be left out of. |
| How does the command know what each node reads? | From an object after the heartbeat's head. | A tagged field, which 0.1 takes for damage, so that it would not find new nodes. Statements will not do: one that 0.1 passes on loses what it does not know. |
| Who raises it? | Someone who holds the bucket. | The nodes, once all are new, which leaves no time to go back. |
| Which version do peers speak? | The newest that both have, by ALPN, and none below the write version. | Always the write version, which needs both ends to agree on the moment of the raise. |
| Idle producers at version 1 | Stay in memory. | Forgotten as in 0.1, which is the defect that spills mended. |
| Nodes with different security flags | The raise is refused. | Recording the strictest would shut running nodes out. |

The census of live nodes is only a courtesy. An old node that it misses cannot read the catalog past the raise, or any lane that has taken it.
If it owns a lane just then, it yields as any node does that is cut off from nodes with peers. Two such nodes that still link to each other would
keep their lanes, and go on writing version 1 there, until they are stopped.

## What a version byte does not show

Reading 0.1's code found four ways in which bytes that it can decode would have misled it:

- It keeps only the last table of a partition that it finds in a checkpoint's parts. The new build divides large tables, so after going back, retries would have been stored twice.
- It needs `ForgottenBelow`, which the new build wrote as 0. A producer that it had forgotten would have been refused for ever.
- It will not open a shard with a record of a kind that it does not know, so stored deadlines would have closed those groups.
- Its pings have no signs. A new node would have read that as neighbours with no lag, and called itself stuck when the store was slow for all.

## Tests

`make test-upgrade` builds 0.1 from history and runs it beside this build. Its main test upgrades three nodes under load, goes back, upgrades again and raises.
Two of its first failures were the test's own: a node of 0.1 that is stopped before it has written to the catalog leaves a bucket that the new build begins at version 2, and
0.1's `verify` takes what running nodes delete for damage. The first also showed that nodes warned of an old write version on an empty bucket.

A third came later. The test compared every event so far after each step, while it held its reader's lock, and its steps grew to 29, 46 and 90 s until it ran out of time.
It now counts after each step and compares once at the end. Those steps then took 2 s each, and the whole test 70 s for 841,701 events.

`driftlog chaos --older-binary` (seed 13, 3 minutes, 102 takeovers) kept every promise about events and commits. It broke two, as such a run may: a node of 0.1
named a topic by a stale id, which is that release's defect, and a dead member kept its partitions too long under churn, since version 1 stores no deadlines.

The simulator runs one seed in five again from version 1, with a raise among the faults, and fails on any write that is too new. With one gate taken out at a time:

| gate | first seed that fails |
|---|--:|
| spills | 12 |
| a series of parts | 3 |
| named deletions | 14 |
| stuck and deserted nodes | 13 |
| stored deadlines | none of 600; "deadlines are stored only while the write version has them" (a test since deleted) is for that |
