# Failing by chance: the counts

The targets that start real processes ran on 11 cores, two or three at a time. That is two to three times the load that CI puts on a core, except for `order`, which had four cores to itself.
The second runs of `test-clients` and `test-apps`, and the runs of `test`, `order` and `test-upgrade`, had this round's other fixes.

| target | runs | runs that failed |
|---|--:|--:|
| `test-clients` | 2 | 2 |
| `test-apps` | 2 | 1 |
| `test`, `race`, `order`, `test-upgrade` | 1 each | 0, but for a link to this page before it was written |

## Every test that failed

| test | failed, before | cause | since |
|---|---|---|---|
| `TestAnAbortCostsTheNextTransactionNoRefusal` | In CI. Four of 18 runs had refusals. | [The cluster's](c2-unvisited-after-a-hang-up.md), and fixed. | no refusal in 36 runs |
| `TestALaneIsSeenToBeHandedBackInABrowser` | 4 of 47 | [The console's](c-hand-over-listed-as-lost.md), and fixed. | 0 of 26 |
| `TestAJavaMemberJoinsAnewOnceEveryBrokerThatItKnewIsGone` | 2 of 41 | A race in Java's client: it joins anew only if a poll begins while its metadata is empty. The scripted seed now answers only after that. | 0 of 84 |
| `TestTransactionsCommandShowsATransactionAndEndsIt` | 1 of 2 | Three JVMs took longer to start than the transaction's 40 s. It now outlasts the test, so only the command can end it. | 0 of 1 |
| `TestConnectKeepsItsConnectorsAndOffsets/exactly-once`, with `--first-lanes=1` | 6 of 10 | Three ways in which a worker waits on the frozen node: see below. | expected failures |
| The same with no flags | 1 of 4 | A starved node stood still for 0.6 s, was judged slow, and was not ready again within the rig's minute. | not mended |
| KafkaJS in `TestClientsCarryOnAcrossANodesDeath` | 2 of 6, both at a load near 300 | It ran out of its 240 s while its last consumer was reading. We have not told starved cores from a slower build. | not mended |
| `TestARollingRestartCostsLibrdkafkaWithoutIdempotenceNoErrorAndNoDuplicate/lanes` | 3 of 5 at a load near 300, and 0 of 5 otherwise | A node closed a connection that had batches in flight, which a producer without retries reports. In two runs nodes were judged slow. We suspect the hang-up that follows a refusal in `kafka/00_produce_pipeline.go`, and have not shown it. | not mended; later 0 of 12 at a load of 80 to 110 |

## Connect in the long freeze

Each of the worker's clients may put a question to the frozen node, and waits 30 s or more for it. No living node hears from that client meanwhile. We did not run this against Apache Kafka.
Each outcome has a line in `test/known/bugs`. The test then restarts the task or the worker once, and still wants exact counts.

| name | runs of 10 | what happens |
|---|--:|---|
| `connect-source-cannot-start` | 3 | The worker rejoins, and its starting task allows 3 s for a read of the config topic. |
| `connect-source-fenced` | 1 | The task's producer waits out two requests, and its transaction times out. |
| `connect-worker-delays-its-tasks` | 2 | The worker leaves for its own poll timeout, joins anew, and holds its tasks back for five minutes. |

## Tests that were near their limits

These are C5, and the last is half of C4. The other half is [M5](m5-waking-memory.md).

| test | limit | seen | why |
|---|--:|--:|---|
| KafkaJS in `TestClientsCarryOnAcrossANodesDeath` | 240 s | 162 to 170 s in the first run | [Commits in series](../failing-by-chance.md#kafkajs-near-its-limit). |
| `TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten` | 128 MiB, 90 s | 107 to 111 MiB, 35 to 73 s | The time is processor time, and is longest under `-race`. |
| `TestVerifyPassesARunningClusterUntilAPackIsLost` | 90 s | 63 to 67 s | It hardly varies with load, so we take it for the chores' fixed intervals. |
| `TestStockClientsLeaveAFailedNodeBeforeTheyTimeOut` | 15 s | 5.3 s at most in the first run | franz-go asks for Metadata once in 5 s. |
| `TestMemoryHoldsWhenCrowdsAskAboutManyTopics` | 256 MiB | 154 MiB in the run that we looked at | It passed three runs of three, and its one earlier failure is not explained. |

[The two tests of C1](c1-audit-starves-its-reader.md) passed in `test` and in `race`. The other tests of clients' own faults passed 18 runs each.

## On two cores

`make test` ran once in a fresh clone with empty caches, on two cores of a busy machine, and took 16 minutes. `TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten` failed:
54 of 10,000 retries in one request got REQUEST_TIMED_OUT at the new owner, which must first read each one's producer back from a spill. Every other test passed.
Alone on the same cores, that test passed. The cause was [a race in the node](c-rewritten-spill.md), which is fixed. The test is unchanged.

## Full runs of CI

| commit | what failed | cause |
|---|---|---|
| 9f3cf98, stopped after 23 minutes | `TestConsumersReadOnWhileNoLaneCanHaveAnOwner` with Java, and `chaos-fresh` | [A fix's own fault](h27-java-outage.md), mended. [librdkafka aborted](c-librdkafka-aborts.md), which is open. |
| 369b19a, stopped after the fault runs | `TestAProducersTransactionOutlivesAnOwnerThatFreezesAndWakesAsAZombie` with KafkaJS | [The cluster's](c-kafkajs-commit-at-a-former-owner.md), and fixed. |
| 5aa2673, stopped after the fault runs | `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging` with classic Java, under pauses | [The cluster's](h6-joins-never-meet.md), and open. |

All had cores to themselves while the client tests ran. KafkaJS's node-death test and librdkafka's rolling restart passed in each.
