# Consumers in no group stay at the old addresses

**This bug is open, as `stays-at-old-addresses`.** [The first run of `chaos-all-features`](../gaps-in-the-checks.md) showed it, and its consumers were then given a rebootstrap trigger of 10 s. An independent review found that no test showed the stock case.

**Cause.** Java goes back to its seed when all its brokers are in backoff at once, or after 300 s. It dials them one at a time, so the first may never happen. [librdkafka's cause](#librdkafka) was found later.

| option | |
|---|---|
| Give that run's nodes `--bootstrap`, and its clients stock settings. | Not run. Nodes list that address to Java, but [never to librdkafka](h20-replaced-nodes.md), so nothing would change for one of the two readers that stuck. |
| List that address to librdkafka too. | [Tried](h20-replaced-nodes.md): its listing of groups hung. |
| **List it, with a test.** | Chosen. The run keeps the trigger. |

**Test.** `TestAJavaConsumerInNoGroupSoonReturnsToItsSeedWhenAllBrokersAreReplaced` replaces five scripted brokers. We expected it to show librdkafka's case too, but in one trial that found the new brokers within 20 s.

docs/failover.md and `replaced-in-silence` used to suggest that `--bootstrap` helps librdkafka. They now say which clients are told of it.

## librdkafka

Even with the trigger, [one scanner of one run](../ci.md#two-stock-clients-that-a-rehearsal-left-stranded) dialled five dead addresses for 230 s. The rig then learnt to start such a client anew, as an expected failure.
5d572859 had neither that excuse nor a cure, and passed because the case is rare: 24 scanners went through ten replacements of all nodes, and none of them met it.

**Cause.** When its last broker goes down, `rd_kafka_rebootstrap` sets `rk_rebootstrap_in_progress`, and starts a timer of no length. Every good reply to Metadata stops that timer (`rd_kafka_handle_Metadata`), and only the timer clears the flag.
So if the main thread is still reading such a reply, the client never returns to its seed again. The trigger does not help, since it starts with a request, and that needs a living broker.
[A pull request](https://github.com/confluentinc/librdkafka/pull/5606) describes the same race, and 2.16.1 still has it.

Killing all nodes at once invites it. The first connection to end makes the client ask another node for Metadata, which may answer just before it dies.
That run's log had no debug lines, so we know that this cause gives its symptom, and not that it was the one.

We first guessed that a broker which had left Metadata still counted as one that is not down. But of 1,005 such brokers in those trials, none stayed for over 60 ms.

**Test.** `TestLibrdkafkaReturnsToItsSeedThoughItsLastBrokerDiesBehindMetadata` has one scripted broker and no node. If that dies in place of a reply, the client is at its seed at once. If it dies behind a long reply, the client stays away, in three runs of three.

| option | |
|---|---|
| Keep the excuse. | It would also excuse a fault of ours with that symptom, after a minute's wait. |
| Take it out, and nothing else. | CI would fail now and then, for a race that no node can affect. |
| List `--bootstrap` to librdkafka. | Its listing of groups hung, and it drops its requests at a broker that only some replies name. |
| **Freeze all nodes for 0.3 s before they are killed, and excuse nothing.** | Chosen. No reply is then on its way when the connections end. The nodes still stop at one instant, with their puts in flight. A client that does not finish fails the run. |
