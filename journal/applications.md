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
That happens whenever all its connections close at once, since it then drops every broker and starts from its seeds. The remedy is thus a matter of odds, so users are told to set `connections.max.idle.ms` as well. The tests do not set it, since it would hide a failure of the remedy.

That run closed a new connection after 2 s of silence, which also hit consumers that were between heartbeats. It is now 4 s, for 13 s in all, and 132 kills had no hang.

Each connection that is closed doubles the client's wait before the next, up to 10 s. So the node first asks the shard whether the offsets have come, and leaves alone a producer that is only slow to commit.

The last row's run, on starved cores, had one stall of another kind. With one node dead and one unfit, Metadata listed only the third. That was killed next, and the producer went on dialling it for the 50 s that we waited.

We did not choose to keep dead nodes in Metadata. The producer remembers a coordinator for 15 minutes, a new node does not know the dead ones, and a new connection does not say that it is a transactional producer's.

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
