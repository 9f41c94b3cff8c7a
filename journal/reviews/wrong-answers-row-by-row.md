# Where each reported wrong answer stands

An independent review of 5d572859 listed these. A reader who had written none of the fixes or attempts went through them at fe7667fa.
The review's 17 black-box cases all passed on that commit. "Read" means that the reader followed the argument and the code, and did not build the attempt again.

## On 5d572859

| bug | state | second reading |
|---|---|---|
| A seek back reads aborted events | [Fixed](../bugs/chunk-with-the-right-offsets.md) | Its case passes. |
| `capped-franz-go` | [Fixed](../bugs/capped-franz-go.md) | [Tested](transactions-and-commits-after-the-join.md) with four releases. |
| `namesake-behind-a-nat` | [Fixed](../bugs/named-while-cut.md) | Read. |
| `sarama-resets-after-an-abort` | [Fixed](../bugs/commit-at-a-deleted-marker.md) | [Tested](transactions-and-commits-after-the-join.md) with eight clients. |
| `aiokafka-second-group` | [Fixed](../bugs/aiokafka-abort-is-committed.md#a-second-group) | [Read](transactions-and-commits-after-the-join.md). |
| `format-1-retry` | [Fixed](../bugs/late-retries-and-foreign-ids.md) | Read. |
| `taken-while-subscribing` | [Narrowed](../bugs/taken-while-subscribing.md#with-no-fault-it-waits-as-kafka-does) | **The attempt did not stand.** With no fault the bug is now gone, but for a deleted topic. A second reader has checked its change to a test. |
| `expired-before-its-ack` | [As on Kafka](../bugs/expired-before-its-ack.md#a-second-readers-verdict) | Run on Kafka 4.4, which acknowledged an expired event in 3 of 3. It is no longer listed as ours. |
| `next-batch-committed` | [Narrowed](../bugs/next-batch-committed.md) | Stands: see below. |
| `late-batch` | [Narrowed behind doors](../bugs/late-batch-behind-doors.md), and ended by `require.idempotence` | Stands: see below. |
| `end-behind-a-commit` | [Open](../bugs/end-behind-a-commit.md) | Stands. It has been [run again](../bugs/end-behind-a-commit.md#a-second-readers-verdict), and this reader agrees: whatever moves `position()` is what `close()` commits. |
| `delayed-commit` | [Narrowed](../bugs/delayed-commit.md) | Stands: see below. |
| `live-copy` | [`verify --copy` fails it, and `recover` mends it](../bugs/live-copy.md) | Read. A node cannot tell that copy from a crash, and a commit that waited for its parts tore transactions in ordinary failures. |
| `remade-topic-skipped` | [Fixed behind doors](../bugs/door-remade-topic.md), for clients with leader epochs | Read. The others send the same bytes as a consumer that wants that offset. |
| `java-poll-overtaken` | [Narrowed behind doors](../bugs/java-poll-overtaken.md) | Read. The race is in the client, and hiding epochs skips events with no race at all. |
| `moved-while-listed` | [Fixed behind doors](../bugs/partial-listings.md#behind-a-door) | Read. For direct clients that keep repeated names, the entry's three nodes are a proof. |
| `empty-watermarks` | [Narrowed](../bugs/empty-watermarks.md), and the rest is the client's | Read. Kafka was not tried. |
| `foreign-producer-id` | [A setting prevents it](../bugs/foreign-producer-id.md) | Read. A rotated user and a foreign writer send the same batch. |
| `subject-order` | [`driftlog upgrade` demands the choice](../bugs/s3-subjects-and-hosts.md#an-older-cluster-shares-rights-until-its-raise) | [Tested](features-after-the-join.md). It is listed for the time before the raise. |
| `settings-dropped-by-an-old-node` | [No node starts beside that build](../bugs/settings-dropped-by-an-old-node.md) | The same. |

**`next-batch-committed`.** The stray batch has the epoch and the next sequence of the old transaction, and EndTxn names no batch. If the network holds the EndTxn, no node has heard of it when the batch is stored, so no rule can refuse that.
To ask the shard about every batch would save one hop of the two, at a round trip for each. Kafka has the same window, and tore 12 of 12 at 3 ms.

**`late-batch`.** Without sequences, only the connection orders two batches. Each case that is left has two connections, and a name that does not show whether they are one client's.
A refusal reorders a client that retries, and a wait covers only its own length. One fixed node for each partition would end it, and with it the spreading of a hot partition.

**`delayed-commit`.** One idea was missing from the attempts. A held commit comes on a connection that has been silent since before the coordinator changed, so a new coordinator could doubt just the commits that end a silence of some seconds.
Members with heartbeats would never pay for that. It was not built, since a client with a short deadline would still get past it, and every quiet tool would be refused once after each takeover.

## In the features that came back

All are fixed, and none is listed.

| bug | entry | checked by |
|---|---|---|
| `recover` serves cut events, or another topic's | [chunk-with-the-right-offsets](../bugs/chunk-with-the-right-offsets.md) | two cases |
| `recover` leaves half a transaction | [recover-after-the-join](../bugs/recover-after-the-join.md) | the simulator, and [eight real copies](features-after-the-join.md) |
| `outlives-a-recovery` | [its entry](../bugs/outlives-a-recovery.md) | [nine clients](features-after-the-join.md) |
| `recovered-without-a-pack` | [its entry](../bugs/recovered-without-a-pack.md) | reading |
| An undelete skips a commit | [undelete-skips-commit](../bugs/undelete-skips-commit.md) | its case |
| `close()` skips behind two doors | [two-doors-close-skips](../bugs/two-doors-close-skips.md) | its case |
| A remade topic behind a door | [door-remade-topic](../bugs/door-remade-topic.md) | its case |
| An import misses a deleted group, or a trim | [import-misses-deletions](../bugs/import-misses-deletions.md) | two cases |
| An import drops entries of its lists | [import-as-typed](../bugs/import-as-typed.md) | its case |
| An import appends a namesake's events | [import-of-a-namesake](../bugs/import-of-a-namesake.md) | reading |
| `abort-of-a-commit`, `refused-commit-lands` | [They did not come back](../joining-the-trees.md). | reading |

## Reports that nobody had explained

| report | cause |
|---|---|
| Sarama 1.38 stores duplicates | [The client's](../bugs/old-sarama-duplicates.md). Kafka has them too. |
| kafka-python has 145 events reordered | [`late-batch`](../bugs/l11-late-batches.md#kafka-pythons-backlog), with a shared `client.id`. |
| `recover` erases groups' commits | [The cluster was younger than the copy's lag](../bugs/recover-after-the-join.md#erased-commits-and-refusals). **One refusal of a copy without deletes is still not explained,** and its bucket is gone. A refusal is no wrong answer. |
| A dead member's partitions stay unread | That test freezes coordinators in turn under direct clients, which is the listed stall [`dead-member-under-pauses`](../bugs/h6-joins-never-meet.md). It failed again in one run on a crowded machine. After 75 s the dead member had been expelled, and all twelve partitions assigned, but two were unread. Which node their reader was waiting at was not traced. |

## A client's or a store's own

The seven that had been shown on Kafka stay as they were. [An independent run](clients-defects-on-kafka.md) tried seven more there: six hold, and `taken-while-subscribing` was ours. The two of the store cannot be tried on Kafka.

## The count

Ten listed bugs of ours can still lose, repeat or misreport something, and two concern access. Each has a failed attempt with a second reading, but for what is left of `taken-while-subscribing`.
