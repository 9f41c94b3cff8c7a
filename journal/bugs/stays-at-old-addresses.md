# Consumers in no group stay at the old addresses

**This bug is open, as `stays-at-old-addresses`.** [The first run of `chaos-all-features`](../gaps-in-the-checks.md) showed it, and its consumers were then given a rebootstrap trigger of 10 s. An independent review found that no test showed the stock case.

**Cause.** Java goes back to its seed when all its brokers are in backoff at once, or after 300 s. It dials them one at a time, so the first may never happen. Why librdkafka stayed is not known.

| option | |
|---|---|
| Give that run's nodes `--bootstrap`, and its clients stock settings. | Not run. Nodes list that address to Java, but [never to librdkafka](h20-replaced-nodes.md), so nothing would change for one of the two readers that stuck. |
| List that address to librdkafka too. | [Tried](h20-replaced-nodes.md): its listing of groups hung. |
| **List it, with a test.** | Chosen. The run keeps the trigger. |

**Test.** `TestAJavaConsumerInNoGroupSoonReturnsToItsSeedWhenAllBrokersAreReplaced` replaces five scripted brokers. We expected it to show librdkafka's case too, but in one trial that found the new brokers within 20 s. That case has no test.

docs/failover.md and `replaced-in-silence` used to suggest that `--bootstrap` helps librdkafka. They now say which clients are told of it.
