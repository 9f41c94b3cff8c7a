# librdkafka does not dial a node that is well again

**This bug is open after a cut, as `librdkafka-backs-off`. [After a kill](#after-a-kill) it is mended.** Nothing is lost.

**How it showed.** In a `make chaos-fresh` with seed 643679976, the stock librdkafka group got the events of eleven partitions up to 6.5 s late. [A narrower check](delivery-excuses-after-failures.md) had no cause for 3.9 s of that.

| at, s | what the history has |
|--:|---|
| 771.96 | Node 23 is cut off from all but the store. The consumer's connection ends at once. |
| 773.06 | The consumer opens a new connection to node 19, which we take to be node 23's alias. |
| 776.08 | The cut heals. |
| 776.53 | Node 19 is killed. |
| 777.91 | Node 23 has taken over a lane, so eleven partitions are refused where they were. |
| 778.5 to 783.5 | The consumer asks for Metadata once a second, and sends node 23 nothing. |
| 784.63 | It greets node 23, and fetches them. |

**The cause.** librdkafka keeps a backoff for each broker id, which every dial lengthens, up to `reconnect.backoff.max.ms`. That is 10 s by default. A new address does not reset it: only as long again without a dial does, or a reply that leaves the broker out.
The run had no debug log, so for that stall this is inferred. In trials with the log, one reset of 0.1 s made the wait 0.3 to 0.4 s, a second made it 2.9 to 4.3 s, and two more made it 10 s.
Resets of 2 s did not add up, since the node was then left out of Metadata, and the client forgot it.

| option | |
|---|---|
| Give a node that comes back another broker id, or leave it out of one reply. | The client then fails [what it has under way there](dropped-in-a-short-cut.md). And no node notices a short cut, or knows whose dials have failed. |
| Keep a node out of the maps for 10 s after a cut. | That helps only with cuts that are noticed, and a lane's owner may be its only server. |
| **List it.** | Chosen. The recommended `reconnect.backoff.max.ms=500` bounds the wait. |

**The test** is `TestAStockLibrdkafkaConsumerReadsInTimeOnceClientsCanReachANodeAgain`. After two resets of 0.1 s, events took 3.0 to 4.1 s in four runs.

**In the fault run** that stall passed only because the store happened to be slow meanwhile, with 0.24 s to spare. So the run now [names this bug](../../test/chaos/check/redials.go), for the one partition, from its refusal until it is fetched from such a node.
That node must have been cut off from clients under 20 s before, and must have had no request from the consumer since. It excuses under 0.05% of the partition-seconds of each history that we have.

## After a kill

A passing `make chaos` left 1.78 s of a late delivery unexplained, where 2 s fails it. The cause is this bug, after a kill and not a cut, so the check does not name it.

| at, s | what the history and the client's log have |
|--:|---|
| 763.2 | Node 23 is killed, while the store is unwell. The consumer's dials are still being refused at 766.0. |
| 768.0 | It is back, with the same address and broker id. |
| 769.7 | Another node has been killed, and 14 partitions are refused where they were. |
| 773.0 | The consumer dials node 23 for them, and fetches them. |

The events took 3.3 s, and passed only because a third node was frozen for part of that time.

**Why it had not forgotten that node.** A reply that leaves a broker out ends its backoff, and the node had been dead for 5 s. A run of many kills, with the client's debug log, showed the same in one death of 13 that it dialled:

| after the kill, s | the consumer's log |
|--:|---|
| 0.00 | Its connections to that node end. It asks for Metadata three times, and sends two of those to the dead node, where they wait for a new connection. |
| 0.03 | A living node answers the third. It has not heard of the death, and lists the node. |
| 0.01, 0.27, 1.24 | It dials for the two requests, and then waits 0.26, 0.96 and 4.73 s. So each refusal lengthens the wait about four times, and not twice. |
| until 4.87 | It asks for no Metadata, since it was reading nothing from that node. By then the node is back. |

A consumer that does read from the dead node asks again within a second, and then forgets it.

| option | |
|---|---|
| Keep a node that has come back out of librdkafka's maps for 10 s. | Our first idea. All nodes would have to agree on those seconds, and an owner with no members has no stand-in. |
| Refuse one partition after each death, as for franz-go. | That costs every consumer its 500 ms back-off on that partition, whether or not it knew the node. |
| **Hold its Metadata for 150 ms, as franz-go's is.** | Chosen. The first answer then leaves the node out. Only a connection that fetches is held, so no consumer starts later, and at most once in 750 ms. |

**The cost** is that one connection's fetches wait for 150 ms whenever such a consumer asks for Metadata, which is every five minutes if nothing fails.
`TestALibrdkafkaConsumerIsNotToldOfANodeThatHasJustDied` fails without the change. The check of the fault run is as it was.
