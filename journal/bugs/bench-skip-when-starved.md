# A starved run of the bench reported a skip

**We take this for the bench's own retention of 10 s, and not for a loss.** The first run's detail was not kept, so that cannot be proved of it.

**How it showed.** On a host that starved every process for 15 to 30 s, `swarm` ended with "1 wrong (1 skipped)" and an ack p99 of 31 s. A group had skipped offsets of one partition. That was commit e62eb0f3.

**What we tried.** The same build ran `swarm` with 60 producers and 600 events/s on three nodes. Processes were stopped with SIGSTOP during the load.

| what was stopped | `retention.ms` | runs with skips |
|---|---|---|
| all processes for 28 s, or only the nodes and the store | 10 s | 0 of 2 |
| all for 30 s, but for moments of two at a time | 10 s | 0 of 3 |
| only the bench, for 25 s | 10 s | 2 of 2, with 100 and 114 skips |
| only the bench, for 48 s, which ends its sessions | 10 s | 5 of 5, with 88 to 142 |
| the same, on Apache Kafka 4.4 | 10 s | 1 of 1, with 3 |
| only the bench, for 25 or 48 s | an hour | **0 of 6** |

We first suspected fetch sessions, or a commit of events that the bench had not checked. Two of those five runs had no fetch sessions. In a trace, members that had no commit began past the missing events, where the partition started by then.

**The cause.** The bench's topic keeps events for 10 s, since its store is in memory. Events that were stored just as the readers stalled expired before those came back. The bench counts that as a skip, as docs/benchmarks.md says.

**What is not shown.** No run in which the nodes stalled too had a skip, so the first run's own conditions were not reproduced. It fits if its nodes ran on for 10 s while one member did not.
To rule expiry out on such a host, give `--set topic_config.retention.ms=3600000`.

**A flaw in the report.** Its line "expired" also counts each partition that a member takes up at a start above 0, whether or not anything was skipped. It said "970 of the 124 wrong answers". The count of wrong answers is right, and the line now says what it counts. No test checks that wording.
