# Recovery, import, undelete and doors, tested after the join

An independent tester used them from the manual, with real processes on folders as buckets, and read that day's fixes. The cores were crowded, so no time was judged. Apache Kafka and S3 were not used.

## Faults that were mended

| fault | entry |
|---|---|
| A follower deleted a group's commits in the target after the cutover, and could trim the live topic. | [follower-after-the-cutover](../bugs/follower-after-the-cutover.md) |
| A follower whose only topic left the source reported a cutover. | The same. |
| A node that was started right after `recover` took its catalog for damaged, and refused clients. | [heartbeat-from-before-a-recovery](../bugs/heartbeat-from-before-a-recovery.md) |

## What held

| what was tried | result |
|---|---|
| Members of nine clients outlived a recovery behind a door, past the cut, with a jump of 8,000,000,000 and an open transaction. They were Java 4.4.0 and 2.0.1, librdkafka, kafka-python, aiokafka, franz-go, Sarama, kafka-go and KafkaJS. | None skipped. franz-go stopped with UNKNOWN_TOPIC_ID, as the manual says. Java 2.0.1 and aiokafka read the new events twice. |
| The same clients then connected directly, in new groups and in their old ones. | All crossed the jump and missed nothing. |
| Eight copies lacked a random 2% to 50% of the objects of their last 3 to 40 s. The cluster had made 153 transactions over three topics, one compacted, and a group, through a kill. | Each recovery was a prefix with whole transactions, the right last values and the matching commit, and passed `verify`. |
| Compaction, retention and trims across the jump, a second recovery, an undelete after it, and an import from the recovered cluster. | Right. A reader among the skipped offsets stays in range once those are deleted. |
| A follower went through a deletion and an undelete on each side, transactions, and a kill of each cluster. | After the cutover both sides had the same events and commits. |
| Two doors had one name. Each door and each of two nodes was killed, under six clients' producers without idempotence. | No acknowledged event was lost, and each client stored a few twice. Java had three of 1,426 out of order: it retried five failed requests in reverse, which the guarantees allow. |
| A topic was made again behind those doors, while its members were paused and a door was killed. | Java and librdkafka read it from its start. franz-go stopped with an error. |
| A topic was deleted and brought back, with a kill in between, under members of six clients, directly and behind a door. Topics were not created on first use. | All carried on, and skipped nothing. |

## Not mended

- **kafka-python skipped the first event of a remade topic behind a door,** once in two. That is `remade-topic-skipped`, but the page on doors promised otherwise, and no longer does.
  By its source, Metadata can arrive between its check of positions and its fetch, which then has the new leader epoch and the old offset. That fetch also has `last_fetched_epoch`, which nodes ignore. Answering it with a diverging epoch might cure this, and was not tried.
- An import cannot go on in a recovered target, whose offsets have jumped. It stops at the first offset that differs, and the manual now says so.
- `verify` counts the offsets that a recovery has skipped as events.
- `driftlog produce` to a topic that an import has locked says that the line lacks a key.
- By reading, `driftlog upgrade --exact-subjects` does nothing once the version is the newest, and does not say so. `driftlog security set` does it.

## Changes to tests and checkers

| change | as strict? |
|---|---|
| The simulator's end of a recovered log | Yes, with one loss. It is now held to the report's `Next`, which the code under test gives, so a needless jump would pass. A reused offset is judged by the true log, and a quarter of the copies keep the old check. |
| The ledger's audit in the end-to-end test of `recover` | Yes. It compares every event with those that were acknowledged. |
| The count of a recovery's requests | It now covers only `--whole-log=false`, since the default reads in proportion to the log. |
| Rolling upgrades from 7108f58 | They are no longer promised. The refusal is tested, and so is the way through 5d572859, though not under load. |
| A token with a future `iat` is taken | It is looser, on purpose. `nbf` and `exp` bound a token's life, and are checked as before. |
| The test of a newer format marks the catalog's copies too | Yes. A newer build writes both. |

**Two bugs had been closed too soon.** The removed tests of `subject-order` and `settings-dropped-by-an-old-node` still showed them, and a real node of 7108f58 that joined a serving cluster dropped a setting. Each ends only at the raise of the write version, so both are listed again, for the time before it.
