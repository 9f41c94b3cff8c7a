# librdkafka does not dial a node that is well again

**This bug is open, as `librdkafka-backs-off`, and no fix was tried.** Nothing is lost.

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
