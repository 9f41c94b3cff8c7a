# Four tests that failed by chance

**Found** by CI, which refused three submissions for them, each after the same code had passed. Any test could also fail with "node is not ready", which was [the product's fault](starved-alike.md).

## `TestALoopCopiesExactlyOnce/franz-go`

It failed once, after 150 s, and its assertion was not kept. We took it for a possible duplicate, and froze coordinators again and again under the loop. No run had a wrong count.
Twenty clusters had no failure at all. In twenty more, on crowded cores, one of 41 freezes ended an instance after 51 s, and the test allows that only after 60. The long freeze begins about 100 s into the test, so that fits CI's time. It is no proof that CI met the same.

| since the freeze | franz-go |
|--:|---|
| 30 s | gives up its TxnOffsetCommit, which it has sent three times to the frozen node, and sends its abort there too |
| 40 s | has its transaction time out. That is its default, where the test counted on the other clients' 60 s. |
| 50 s | gives up its heartbeat, and reaches another node |
| 51 s | returns the timeout from `End`, or PRODUCER_FENCED if it was committing. The loop ended on either. |

Mostly it leaves the frozen node far sooner, or only when that wakes after 70 s. A freeze of 50 s forced the second ending in 1 of 6 runs.

The test's limits are unchanged. The loop now has a transaction timeout of 60 s, and makes a new session after a timeout, as it did after a refused dial.
The test fails if such a timeout names any node but the frozen one, or comes at another time.

A review still judged it looser. So a timeout must now also come at least 20 s into the freeze, and any transaction that outlasts franz-go's own 40 s fails the test, unless it overlaps the long freeze or its instance's.
What stays looser is the new session from 20 to 60 s into that freeze. That is `frozen-node-ends-transactions`, and to forbid it would fail one run in 40.

## `TestQuixStreamsCountsExactly`

Quix asks once for its commits and its partitions' ends when it is given partitions, and ends if that fails.

- A living node [refused while lanes merged](lookup-refused-in-a-move.md). That was the product's fault.
- The test could fail a node during an assignment, or while an instance was starting. It went on once the output had caught up, and that can be a revocation's commit, or the other instance's work.
  Aimed at that moment, a kill ended an instance in 10 of 13 runs, and a long freeze in 25 of 25. On Apache Kafka 4.4.0 each did in 3 of 3. A freeze of 4 s did in 8 of 9, and in neither of 2 on Kafka, which does not take clients off a broker so soon.

The work that was set aside excused such endings. We excuse none, and fail a node only once both instances have committed work in the group as it is. The other applications get their faults as before.
A new test, `TestQuixStreamsOutlivesANodeThatDiesDuringAnAssignment`, aims a kill at that moment. It wants exact counts, and shows the ending as `quix-ends-in-a-rebalance`.
An independent review had us add its twin for the short freeze, in which we do worse than Kafka. Keeping aliases in a consumer's Metadata might cure that, and was not tried.
A third kills a node as an instance is launched, which the main test used to do by chance. None strikes between the instance's first request and its assignment.

## `TestKcatProducesAndResumesAcrossANodesDeath`

It failed 1 of 52 and 2 of 60 runs with "1/1 brokers are down". librdkafka dials its first seed while it adds the others, and kcat exits if that one has refused by then. It reaches no node, so no node can help. The dead node is still a seed, but the last.

## `TestUpgradeLeavesAnOldNodeThatSleptThroughItNothingToServe`

It failed 5 of 96 runs on crowded cores. It killed the nodes of release 0.1 while its producer's first request was on its way, and franz-go takes such a close for a missing password.
In such a run the old nodes had acknowledged nothing of that load, so the test also proved less. The load now has an ack on each partition before any node fails.

## A timeout under another name

`chaos-all-features` once failed on "applications see no errors". librdkafka calls the timeout of a request that it has yet to send `_TIMED_OUT_QUEUE`, and its driver knew only `_TIMED_OUT`.

## Repeats since

All shared twelve cores, with 20 to 30 clusters at a time.

| test | runs | failed |
|---|--:|---|
| the loop with franz-go | 32, and 12 with a freeze of 50 s | 0 |
| Quix Streams | 16 | 1, which showed [another fault of the product](dropped-coordinator.md) |
| Quix Streams, after that fix | 8 | 0 |
| Quix Streams, with a kill in an assignment | 16 | 0 |
| Quix Streams, with a short freeze in one | 24 | 0 |
| kcat | 24 | 0 |
| the upgrade | 60 | 0 |
| `TestARollingRestartCostsLibrdkafkaWithoutIdempotenceNoErrorAndNoDuplicate/lanes`, unchanged | 12 | 0 |
| `TestConnectKeepsItsConnectorsAndOffsets`, unchanged | 4 | 0 |

The last two had failed while a starved node was judged slow. We changed nothing else for them. A batch that waits 3 s for an owner is still refused, which a producer without retries reports.
