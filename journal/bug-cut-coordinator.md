# librdkafka stays with a coordinator that only clients cannot reach

**This bug is open, as `cut-coordinator`, and no fix was tried.** Nothing is lost.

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
and [librdkafka can hang on a broker that is dropped](bug-stale-watermarks.md). It does not stay if its calls to its own address fail too. That case was not run, nor was franz-go's wait traced.

**The test** is `TestLibrdkafkaIsTakenOffACoordinatorThatOnlyClientsCannotReach`. It shows the reply, and runs no librdkafka.

**Next:** leave an unvisited node out of one reply to a librdkafka consumer whose group it coordinates, and see what that does when the guess is wrong.
