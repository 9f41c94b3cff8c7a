# Old Sarama reordered its first events by itself

**How it showed.** `TestClientsWorkThroughMembersAlone/sarama-1.38.1` failed once in CI, on a crowded machine: "forwarded-31 is at {partition:18 offset:0}, ahead of an event sent before it".
Nothing else was kept. The test has six nodes and no fault, and this Sarama has no idempotence and `MaxOpenRequests=1`. That event is its partition's second, so it had overtaken only `forwarded-8`.

**The cause** is the client's, and it does the same on Apache Kafka 4.4. By its source:

1. Each partition has a goroutine, which calls `Broker.Open` for its leader. `Open` marks the broker as opened, validates the settings, and only then takes the lock under which it dials.
2. Another partition's goroutine finds the mark and goes on. If its batch gets the lock first, there is no connection, and Sarama fails the batch with "broker not connected". No node has seen it.
3. The goroutine that sends does not wait for that failure to be handled. It takes the next batch, which waits for the dial and is stored.
4. The first batch is sent again 100 ms later, and is stored behind it.

Validation logs a line about the default `ClientID`, and our driver gives Sarama a logger. So a write to a pipe falls in that gap. We infer that this makes it far likelier here than in an application with no logger.

## What we ran

Short producers, 24 at a time, each sent 300 events to 24 partitions. Driftlog had the test's six nodes, and Kafka three brokers. All ran at idle priority on four cores that other work was using, so the counts say nothing of how often a user meets this.

| brokers | Sarama | producers | first retry was for "not connected" | out of order, with no other error |
|---|---|--:|--:|--:|
| Driftlog | 1.38.1, 16 at a time | 1,057 | 66 | 0 |
| Driftlog | 1.38.1 | 5,103 | 297 | 30 |
| Kafka 4.4 | 1.38.1 | 247 | 7 | 2 |
| Driftlog | 1.38.1, dialling first | 6,022 | 0 | 0 |
| Kafka 4.4 | 1.38.1, dialling first | 867 | 0 | 0 |
| Driftlog | 1.62.0, without idempotence | 897 | 7 | 0 |

No producer was out of order without a retry in its log. In 28 of the 30, the first late event was among the load's first 38, as in CI.
One more run stopped at its first such producer: no node had refused a batch or closed a connection, and the client had logged "broker not connected".
Sarama 1.62.0 has the same gap, but holds a partition's next batch back until the last has its outcome.

**That CI met this very race is inferred,** since its logs are gone.

## The change

The test was wrong. It demanded order of a client that retries without idempotence, which [is not promised](../../docs/guarantees.md#order-without-idempotence), and which Kafka does not give it. No code of the product changed.

Sarama 1.38.1's driver now asks for each partition's leader in turn before it makes the producer (`connect.first=true`). So every dial has the lock before any batch exists. The load and the assertions are as they were, and nothing is excused.
The same risk was in `TestGroupSharesATopicAndResumesFromItsCommits` and `TestProducersWithoutIdempotenceKeepTheirOrderWhileTheClusterChanges`, which get the same driver. The other callers of `wantSendOrder` do not apply it to this client.

When either check of order fails, it now prints each node's refusals by error, its closed connections by reason, and each producer's first lines about retries.

We did not excuse disorder after a "not connected", since that could hide a fault of ours in the same run. Setting a `ClientID` would only narrow the gap. The race needs a goroutine to lose its core.

**It is listed as `old-sarama-reorders`.** `TestOldSaramaKeepsTheOrderOfItsFirstEvents` provokes it without `connect.first`, by a slow logger and a slow encoder.

## Other guesses

- **A node refused an early batch of a new topic, or fenced this client.** No node refused anything in the first 1,057 producers, and none of the 6,022 retried at all.
- **A node reordered one connection's batches.** That would show as disorder with no retry, and there was none.
- **`MaxOpenRequests=1` allows one request.** It allows two, since a request is written before it waits for its place. The race needs neither to be in flight.
- **The first run seemed to clear the race,** with 66 failed batches and no disorder. The next batch must be on its way before the failure is handled, which took more crowding.

## What is left

In 20 s of the run of 5,103, nodes answered REQUEST_TIMED_OUT and NOT_LEADER_OR_FOLLOWER. We infer that they were starved of the processor and gave up their links, but their logs were not kept. Eleven more producers were out of order then, and 14 failed events.
Ten of the eleven had lost a connection too, and were not traced. The other kept its connection after its very first request was left in doubt. That fits [the first overlap that a node can miss](l10-past-a-refusal.md), or a batch that was stored twice. It was not shown which.

So a node that stands still for about a second can still fail these tests for a client without idempotence. The message will then show the refusals.

We ran eight tests with the new driver, four clusters at a time at idle priority. Seven passed. In `TestProducersWithoutIdempotenceKeepTheirOrderWhileTheClusterChanges` a producer ran out of retries, while nodes logged that they had been paused and that the store did not answer.
That test then ran once with each driver, with no other cluster of ours beside those two. Both passed, and no batch was refused.

The retry with no fault that [was never explained](../other-peoples-clients.md#not-explained) may have been this race too.
