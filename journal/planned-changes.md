# What a planned change cost clients

## librdkafka stored events twice at a stop

An independent check stopped nodes under a librdkafka 2.16 producer with no idempotence and `retries=0`. Some events failed with a transport error, and others were stored twice. Its debug log showed two steps.

1. A node that is stopping leaves the brokers, so the next ack gave its id an [alias](leaving-a-frozen-node.md#aliases). The client hung up on the living node, with requests in flight that it would have answered.
2. The next Metadata left that id out, while requests were in flight to the alias. librdkafka takes those for never sent, and sends them again without counting a retry.

The second step also follows a freeze, and needs no alias: any reply that leaves out a stopping node would do it.

| option | |
|---|---|
| No aliases without idempotence. | Such a producer would wait 60 s on a frozen node, and the second step would remain. |
| Keep a broker listed only for connections that have appended without idempotence. | The client asks any node, also one where it has appended nothing. |
| **An alias only for a silent node, and every librdkafka producer keeps a broker for 13 s.** | Chosen. A node that stops stays at its own address, and a silent one at its alias. The same reply moves the partitions, so nothing is in flight there 13 s later. |

`TestARollingRestartCostsLibrdkafkaWithoutIdempotenceNoErrorAndNoDuplicate` had 4 to 183 errors in each of four runs before the change, and none in 28 after it.
At a freeze, `TestLibrdkafkaWithoutRetriesStoresNothingTwiceWhenItLeavesAFrozenNode` found duplicates in eight runs of eight before, and in none of twelve after.
What was in flight to a frozen node is still in doubt. The client reports that, or retries it, as its settings say.

## kafka-go was told that a partition had no leader

Metadata waits up to 0.7 s for a move to end. When a node joins, several moves follow each other, so that wait can run out in the middle of a later one. In a lane with members, those were
named. In one without, the partition had no leader, and kafka-go failed its appends until it next asked. That is our reading of the nodes' logs from the one run that showed it: four releases, from 43.5 to 44.2 s.

A longer wait would pass clients' timeouts, and a reply is also cut short when another is ready behind it. So a partition now has an *interim* leader throughout a planned change: the owner of the lane that it
is leaving, or the node to which its lane is being handed over. Either holds its appends and passes them on, which needs write version 2.
After a failure there is none, as before. The next in line may have failed too, and a client that is sent to it may not ask again for 5 s. kafka-go has since become [an exception](bugs/c-kafka-go-without-a-leader.md).
