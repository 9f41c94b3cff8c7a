# Independent tests of 96afc5a7, and of the fixes after it

All were made by models that had written none of the code, on real processes. Their finds are in [the list of bugs](../bugs/README.md). This page has what they covered, what the fixes cost, and the leads that are left.

| test | covered | not covered |
|---|---|---|
| the core, transactions and groups | Twelve fault runs, with 2.7 million events from Java, franz-go and raw requests. No acknowledged event was lost or repeated, and no transaction torn. It judged promises 1-14, 17, 18, 21-24, 27-37, 39-42, 44, 48, 50, 51, 58, 77, 80, 81, 85-87, 92-99, 102-108, 114, 116, 149, 192, 196 and 217. | promise 11 during faults |
| clients and connectors | Streams, MirrorMaker 2, Connect and Flink under faults, with exact counts. Java's admin client against Kafka 4.4, and Kafka's tools. | secured clusters |
| logins, limits and the operator's tools | Seven rolls to and from 5b3c11be, 60 random sets of ACLs against a model, certificates, limits, `doctor`, `status`, `verify` and restores | lifecycle rules, limits on connections and memory, Helm |

Seven tests of the fixes followed, and each found something. Most of the harm that they found was mended. What was not is listed: `commit-at-a-deleted-marker`, `end-behind-a-commit`, `dating-stall`, and the costs in [s2-stale-policy](../bugs/s2-stale-policy.md), [marooned-coordinator](../bugs/marooned-coordinator.md) and [l19-new-epochs](../bugs/l19-new-epochs.md).
No tester tried the last mends: to the refusals of resent events, to log dirs, to the wait for a marker, and to commits under a deleted topic.

## Verdicts on tests and arguments

- test/virtual/markers_test.go holds a marker for 25 s without a commit, and no longer for two minutes, since that limit fell to 30 s. The transaction rig's `state` tolerates COORDINATOR_LOAD_IN_PROGRESS everywhere.
- The mark for `held-from-arrival` in effect takes every NOT_LEADER after a whole hold. That for `offsets-out-of-retries` is narrow, but its 25 s are inferred.
- The arguments stand for `lost-last-segment`, `seldom-unsafe-store`, `kafkajs-overlapping-sends`, `late-batch`, `revoked-while-asking`, `old-retry-append-time`, `unrecognised-librdkafka`, `reframed-get` and `abort-after-a-lost-add`.
- `late-after-a-commit` stands only for clients that never retry. A retriable challenge is left to try for kafka-python and aiokafka.
- `moved-while-listed` has a fix left to try: every node lists every shard, for clients that remove repeats. So has `survivor-outgrows`: the producer's own zstd window.
- 7108f58 drops newer settings when `message.format.version` is set there. That was judged a bug, and has no test.

## What the fixes cost

96afc5a7 and 12942e86 ran `make bench` three times in turn on a separate machine of 32 cores, the first two workloads for 15 s. A star marks the run in which the processors waited 220 s for their host's.

| | 96afc5a7 | 12942e86 |
|---|---|---|
| `swarm`: ack p50, ms | 183, 137, 136 | 140\*, 140, 135 |
| `swarm`: ack p99, ms | 1,018, 201, 204 | 483\*, 771, 178 |
| `transactions`: commit p50, ms | 414, 415, 415 | 425\*, 416, 414 |
| `transactions`: cores of the first node | 0.67, 0.69, 0.68 | 0.78\*, 0.72, 0.68 |
| `replay`: MB/s | 372, 356, 362 | 344\*, 362, 346 |
| `replay`: store requests a second | 49.1, 49.1, 49.1 | 50.3, 50.2, 50.2 |

The one clear cost is the [milestone](../milestones.md), a put a second for each lane. Replays may be 4% slower. In each of the three runs with a high p99, the bare puts that ran beside it stalled for as long, so these runs cannot compare that figure.

## Leads that have no test yet

- A crash before `declareNeeds` puts its key may look like an operator's waiver, so that the next owner drops real needs.
- A peer of an earlier build vouches for a store whose clock is under a minute off.
- With the store at 4.5 s, two nodes of three failed 8% of fetches, and none did on 96afc5a7. Quix's worst delay beside a transactional topic rose from 2.3 s to 5-7 s.
- Sarama 1.62 with `Version` 2.1 stored 143 duplicates in one pause on crowded cores, against 5 before. That was not repeated.
- An unfinished test of every API's cost, in commit 1bb3d7e3, fails for CreateTopics and both AlterConfigs.
- Transactions ended up to 12 s late, and retention ran late under failing gets and clock jumps.
- librdkafka's admin `list_offsets` gave -1001 with no error when a node was killed. librdkafka once aborted on an assertion during a full restart.
- A Connect source failed to fence its zombies in an outage of 12 s. A task of MirrorMaker 2 once died with "already flushing".
- `kafka-topics --under-min-isr-partitions` lists a healthy topic that has `min.insync.replicas=2`.
- `verify` passes a bucket that lacks an older `ids/` object of 5b3c11be's. `group describe` counts trimmed events as lag. `status` once took over 20 s in an outage.
- In two runs of four on crowded cores, a trial that sends plain appends through each of three secured nodes in turn did not get going: one node answered NOT_LEADER for 30 s, and the other run timed out. 96afc5a7 passed four of four, and 5b3c11be failed its one.
