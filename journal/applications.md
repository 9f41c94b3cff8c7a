# Real applications on transactions

[test/apps](../test/apps/README.md) runs Kafka Streams, Flink, Connect, Spring, Quix Streams and six consume-transform-produce loops through faults, and wants exact counts.
No run has had a wrong one. What failed was progress: Streams shut down and librdkafka hung, as below. librdkafka also died of a sequence that it had used again after an abort, which [parts.md](parts.md) deals with.

## An error that shut Kafka Streams down

Streams' transactions time out after 10 s, and it waits 30 s for a frozen node. Its retry of a batch then finds the part closed. We answered INVALID_TXN_STATE, which a plain Java producer can abort on,
but Streams shut its client down. Kafka answers INVALID_PRODUCER_EPOCH there, at which Streams gives up its tasks and joins its group again. Now Java gets that, and
Streams may not end in the test, whatever is frozen.

## librdkafka waits for a coordinator that it has dropped

Since 2.10, librdkafka drops a broker that Metadata leaves out. A producer still remembers that broker as its group's coordinator, and `send_offsets_to_transaction` waits for it to connect.
The call ignores its timeout. It looks for another coordinator only when some other connection opens or closes, at most once a second, and does not repeat a search that fails.
A quiet producer's connections do neither, so it hangs for good. That is [librdkafka 5511](https://github.com/confluentinc/librdkafka/issues/5511). Against Apache Kafka, the same loop stopped for good at the second kill.

Each row is a few clusters of three nodes with two instances of the loop on librdkafka 2.16, in which each node in turn is killed, and started again once the loop has caught up.

| what a node does | kills | hangs |
|---|--:|--:|
| Nothing. | 15 | 4 |
| It closes the connection if no EndTxn comes within 2 s of AddOffsetsToTxn. | about 65 | 2 |
| It also closes that host's next idle connections. | about 80 | 2 |
| It also watches a producer that looks for its transaction's coordinator while a node is away. | about 400 | 2 |
| **In place of that, it closes new connections that stay silent, for 10 s after a node has gone.** | 205 | 0 |

One search can be lost, as when it goes to an alias that the next Metadata drops. Or the client closes the first connection by itself, within the second in which it does not search.
That happens whenever all its connections close at once, since it then drops every broker and starts from its seeds. That remedy was thus a matter of odds, and [a later one](bugs/librdkafka-offsets-hang.md) has replaced it. The tests do not set `connections.max.idle.ms`, which would hide a failure of either.

That run closed a new connection after 2 s of silence, which also hit consumers that were between heartbeats. It is now 4 s, for 13 s in all, and 132 kills had no hang.

Each connection that is closed doubles the client's wait before the next, up to 10 s. So the node first asks the shard whether the offsets have come, and leaves alone a producer that is only slow to commit.

The last row's run, on starved cores, had one stall of another kind. With one node dead and one unfit, Metadata listed only the third. That was killed next, and the producer went on dialling it for the 50 s that we waited.

We did not choose to keep dead nodes in Metadata. The producer remembers a coordinator for 15 minutes, a new node does not know the dead ones, and a new connection does not say that it is a transactional producer's.

## Quix Streams ends in a rebalance

CI once failed with an instance's `PartitionAssignmentError`, 204 s into the test. The cause above it in the traceback was cut off, so we cannot say which of the two below it was. A failure's message now ends with its exceptions.

Quix wraps any exception of its rebalance callbacks in that one. On assignment it calls `committed` once, and `get_watermark_offsets` once for each partition, and retries neither.
librdkafka sends the second to the leader in its cache, and never to another node. Here those calls take about a second in all, since each waits for the store. On Kafka they take milliseconds.

**A node fails in that second.** The test makes this likelier than it looks. Quix commits every 5 s and when its partitions are revoked, so "it has caught up" can be a revocation's commit, and the next fault follows at once.
One of 12 runs that killed a node after the start ended so, with the same last lines as CI's. We then aimed faults at the end of a rebalance. The table counts runs in which an instance ended.

| fault | Driftlog | Apache Kafka 4.4.0 |
|---|--:|--:|
| a node is killed | 10 of 13 | 3 of 3 |
| it stays frozen | 25 of 25 | 3 of 3 |
| it is frozen for 4 s | 8 of 9 | 0 of 2 |

Earlier freezes that missed that moment, ten here and nine on Kafka, ended no instance so. The last row differs because Driftlog takes clients off a frozen node within about a second, which fails the requests that they have there.
The errors were librdkafka's own: `_DESTROY_BROKER`, `_TRANSPORT` and `_TIMED_OUT` for watermarks, and `_TIMED_OUT` for commits. In 11 more runs on Kafka we held Quix just before one of those calls, and failed the group's coordinator.
That showed the last too, in three runs, but never `_TRANSPORT`. Here Quix got that only in freezes, probably because the frozen node's alias is given and then dropped. An independent review had us stop excusing it.
The long freeze begins with a transaction open, and so seldom in an assignment: it did in none of 18 runs. Keeping aliases in a consumer's Metadata might cure it, and was not tried.

The test now takes exactly the three endings that Kafka showed for the known issue `quix-ends-in-a-rebalance`: once for an instance that was running as a node was killed or frozen for long, and only until the application has caught up.
The counts must still be exact. The short freeze excuses nothing. After such an ending the test waits for the group to be stable. It does not before every fault, which would have taken faults in rebalances out of it.

**A living node refuses.** Beside each cluster, a bare client asked for watermarks without a pause. It got NOT_LEADER_OR_FOLLOWER in 7 of 10 clusters as their lanes merged, two minutes after the start.
Kafka refuses too when a leader moves, but Driftlog moves partitions unasked, and any node can answer. So [a lookup](../internal/serve/reading/lookup.go) now waits up to 2 s for the move.

| a lookup waits for | clusters | refusals |
|---|--:|---|
| nothing | 21, of which 12 ran for two minutes | 7, all at the merge |
| a move | 24 | 4, all within seconds of a kill. The one that we traced was at a hand-over. |
| a move or a hand-over | 12 | 0 |

`TestEveryNodeTellsAPartitionsEndWhileLanesMerge` and `...WhileItsLaneIsHandedOver` each failed 10 of 10 runs without their part of that, and passed 90 of 90 with it.
We did not answer by tracing the partition through the store, as for one that has no owner: every node that is asked would load replicas of two lanes.

**A wrong guess** was that the survivor's `committed` runs out its 30 s behind a frozen instance's pending offsets. We froze an instance between its offsets and its commit, and 8 runs of 8 passed.
We never saw the whole test fail as CI did: only its steps, run apart. By a later run's times, CI's failure came as the frozen instance's partitions were taken over, or as the long freeze began.

## How near the tests come to their limit

Each wait may take 180 s. We ran 18 to 30 clusters on eight cores, which is two to three times CI's crowding, and no test failed.

| wait | longest | why |
|---|--:|---|
| For an application to start, or start again | 164 s | The JVM was starved. Flink took 90 s to make its first client. |
| After the long freeze | 105 s | Java 3.9.2 waited out two requests to the frozen node, and was fenced. Its call then took its whole 60 s to fail, and the group waited 45 s for the dead member. Those timeouts do not grow with load. |
| After a kill | 97 s | Streams still had the backlog of a starved start. |

These are the listed defects of clients that the tests can meet by chance. The odds are from reading, and none of them failed a run.

| defect | what it takes |
|---|---|
| `offset-fetch-lost`, `revoked-while-asking` | Two assignments within one OffsetFetch, and a fault just then. Only the first kill can come while the second instance is joining. |
| `abort-after-a-lost-add` | An abort before any Add has been answered. The loop aborts only after `send_offsets_to_transaction` has returned. |
| `abort-strands-a-batch` | It happens, and the loop repeats its abort each second. |
| `offsets-refused-twice`, `refused-twice`, `killed-while-asked` | They happen. The franz-go loop polls again or makes a new session. |
| `librdkafka-backs-off` | It happens, and costs up to 10 s at a time. A transaction would need six in a row to time out. |
| `quix-ends-in-a-rebalance` | Faults wait for both instances to have committed. But one that has ended in the long freeze is started again before the node wakes, so its assignment can coincide with that node's return. We think this the likeliest. |

## Can the tests fail?

We gave Streams `at_least_once`, and killed it once. Each output's check failed: a payment copied twice, a count that did not rise, and a wrong total.

## What the tests got wrong

These failed against three Apache Kafka 4.4.0 brokers too (`-kafka`), which is how we knew.

- **A node that stayed frozen until the application had caught up.** Flink makes new clients all the time, and each may start from the frozen node and wait 30 s there. On Kafka it had not caught up after three minutes, and Streams took 210 s.
  The freeze now ends after 70 s, when every client has given up its requests.
- **A Java loop that aborted after `commitTransaction` had timed out.** The client allows only the same call again.

Connect was not run against Kafka. **An exactly-once source task fails for good** if it starts while the worker's read of its config topic waits at the frozen node. That happened in four of seven runs on one lane.
For a while the test restarted such a task. An independent review found that weaker, so the test fails on it again. A run against Kafka should show whose fault it is.

The same review took away an excuse for an application that ends a second time after a long freeze. So `make test-apps` failed in some runs, until Connect's failures were [listed as expected](bugs/c-failing-by-chance-counts.md#connect-in-the-long-freeze). We cut CI down to its test of Kafka Streams, which a review also found weaker, so CI runs all of it.
