# librdkafka stays with a coordinator that only clients cannot reach

**This bug is open, as `cut-coordinator`, and two fixes were tried and not kept.** Nothing is lost.

**How it showed.** In five of the eight runs of an independent check's `single-faults` whose reports we have, a librdkafka group had a commit that took 25 to 27 s. That workload cuts clients off from one node for 20 s.
The check does not judge a commit's time, so this went unnoticed from 4444092 until c439419.

**The trace.** The same load ran three more times, with librdkafka 2.16's debug log, and one fault at that group's coordinator.

| fault | librdkafka's commits | franz-go's |
|---|---|---|
| cut from clients for 20 s | one of each member took 27.6 s | up to 20 s |
| cut from clients for 70 s | none for 47 s; both members lost their sessions, and the group rebalanced | up to 24 s, and one had no ack |
| frozen for 70 s | under 1.4 s | under 1.5 s |

A Java group's commits were never held up, but its coordinator may have been another node.

**The cause.** In the long cut, an alias moved the consumer's fetches to another node after 3.8 s. But librdkafka has a separate connection to its coordinator, which keeps the old address.
It sent no FindCoordinator until its session had timed out, and the first that it sent named a node which served it. In the short cut its commit was answered on the old connection, over 8 s after the cut had healed, which fits TCP's waits between retransmissions.
A frozen node is left out of Metadata, and then the client drops it and looks for its coordinator at once. An unvisited one stays listed on purpose (`internal/cluster/plan.go`), since that verdict is only a guess,
and [librdkafka can hang on a broker that is dropped](stale-watermarks.md). It does not stay if its calls to its own address fail too. That case was not run, nor was franz-go's wait traced.

**The test** is `TestLibrdkafkaIsTakenOffACoordinatorThatOnlyClientsCannotReach`. It shows the reply, and runs no librdkafka.

## What was tried

By librdkafka 2.15's source, a member asks for its coordinator again when that connection fails or brings an error, when its session ends, every ten minutes, or when Metadata leaves that broker out.
Only the last is in another node's power, and only from release 2.10. But a node does not know whose coordinator the unvisited one is, since neither Metadata nor Fetch names a group.

**The first attempt** left such a node out of a librdkafka consumer's Metadata for 13 s, if it had owned a lane and that client's map no longer led there.
It worked on the cut of 70 s, run once for each build at about a tenth of the load, with librdkafka 2.16:

| | before | with the attempt |
|---|---|---|
| the members turned to another node after | 48 s | 4 s |
| commits that were acknowledged | 18 of 20 | 38 of 38 |
| sessions lost | both | none |

**It breaks consumers in a cluster with no fault at all.** We ran three nodes, and four consumers that read one topic and ask for the watermarks of another, which has twelve partitions.
A producer wrote to that one for 8 s, and then paused. In 5 runs of 11 that made some node guess, wrongly, that clients could not reach it. In those:

| build | runs | calls of 48 that failed with "Unknown partition" |
|---|--:|---|
| before | 1 | none |
| the first attempt | 3 | 19, 29 and 37, and as many at the last look, 27 to 55 s later |
| the second | 1 | 33, and none 18 s later |

The client drops the broker, but its cache still names that one as a leader of the other topic. That is [`stale-watermarks`](stale-watermarks.md), which today needs a node to leave or fail.
In two of the runs the calls went on failing after the node was back in the maps, since nothing made the client ask.

**The second attempt** also nudged the consumer again after the 13 s, so that it learns of the broker anew. That ends the failures, but does not prevent them: the broker must be gone from one reply to the next, however soon that comes.
It was not run on the cut. Both attempts trade a delay in a rare fault for errors whenever a producer pauses, so neither was kept.

**franz-go can lose its session too.** In the run with the first attempt, which changed nothing for that client, one of its members also lost its partitions 46 s into the cut. That was not traced.

**Narrowed.** A node now [leaves the brokers](named-while-cut.md) when two clients' machines stop answering TCP, which a producer's pause does not cause. The bug remains behind a proxy, and for a lone client.

**Next:** have an unvisited node tell the others which clients' heartbeats stopped on connections that are still open, and leave it out for those clients alone. That needs a new field in a node's statement.
Or have librdkafka's connection to its coordinator follow that broker's address, as its other connections do. An alias would then move it. Propose that to its authors.
