# librdkafka hung in `send_offsets_to_transaction`

**Found by** the tests of applications. [Their page](../applications.md#librdkafka-waits-for-a-coordinator-that-it-has-dropped) has the defect, which is the client's, and four remedies.
The last had no hang in 337 kills, but was a matter of odds. The loop on librdkafka 2.16 then stopped for good in 2 of about 240 kills, and once in CI, where it left only two lines:
a refused dial to the dead node, and a connection that a living one had closed.

## Making it happen

We ran 20 or 24 loops on one cluster, each with a group and a transactional id of its own, and killed and restarted the nodes in turn. That had no hang in the 250 kills that we counted.
The rig was at fault: the remedy went by the client's host, and among 24 loops on one host some other was always being woken. Three loops, each at an address of its own, had none in 343 kills either. With 24 such loops, one hung in 184 kills, with CI's two lines.
Its stack ended in `rd_kafka_send_offsets_to_transaction`, no thread waited for a lock, and its debug log shows each step:

| ms | |
|--:|---|
| 0 | Node 2, its group's coordinator, is killed. |
| 753 | Node 3 answers AddOffsetsToTxn. The client dials node 2 and is refused, which is the first line. It searches for the group's coordinator. |
| 761 | Node 3 closes the connection on which the client appends, which is the second line. |
| 771 | The client counts all its brokers as down. Since 2.16 it then drops them all and starts from its seeds, and its search is lost with them. It also closes the connection that had AddOffsetsToTxn. |
| 1,369 | It has connected to its transaction's coordinator, now node 1. Its connections have opened within a second of its search, so it has not searched again. Nothing more happens. |

Node 3 was ready to close that host's next connections, but none came there. Node 1 closed new connections only while a node had just gone and one of its own shards had a transaction with a part, and it did not close this one.

**Wrong guesses** were that all of some four searches had been lost, that [a killed node's alias](coordinator-at-a-dead-alias.md#why-the-alias-stayed) was the cause, and that the debug log hid it. There was no second search at all.

## The cure

A stuck producer always keeps a connection to its transaction's coordinator, and connects again if that is closed. Each close makes it search once. The difficulty was that a new connection does not say whose it is.
But half a second after each close, the client also asks some node for its transaction's coordinator, and that request names the transaction. So:

1. The node that is asked describes the transaction, beside its answer. If a group has been added, or the transaction has timed out, or the shard does not answer, the producer may be asleep.
2. The node sets a bit for that host and `client.id` in its statement, for 4 s. Every node remembers the bit for 13 s, since the one that states it may be the next to die.
3. Meanwhile every node closes that client's connections which have been silent for 4 s and were never used. That makes the producer search, and ask for its transaction's coordinator again.

The first close is still by the node that answered AddOffsetsToTxn, after 2 s. If the offsets have come, it now closes after 15 s, since their answer may have been lost.
A node that has stood still for over 4 s takes every bit as set. This replaces the rule about nodes that had just gone. The round ends when the transaction does, or the producer dies.

| option | |
|---|---|
| Never give a map that drops the coordinator. | The client drops it by itself whenever its connections are all down, as after a restart of every node. |
| Close unused connections for longer, or always. | Every idle librdkafka client would log a disconnection every few seconds, and wait up to 10 s to connect again. |
| The node that is asked names itself, and so gets the next connection. | A busy producer has a group added most of the time, and asks again after each move. It would wander from node to node. |
| Tell only the node that is named. | The client takes only the id, and may reach another node by an alias or a door. |
| The shard's owner states that some transaction is stuck. | After a takeover it does not know the client, so every client's connections would be closed, for as long as a dead producer's transaction lasts. |
| **The node that is asked tells all the others.** | |

## Before and after

Three nodes on the 30-150 ms store, with a source address for each loop. A hang is 25 s without a commit while most loops commit. All seven hangs had the stack above.

| faults | before | after |
|---|--:|--:|
| 24 loops, and each node killed in turn | 1 hang in 184 kills | none in 203 |
| 20 loops likewise, both builds side by side | 2 in 84 | none in 86 |
| 16 loops, and a mix of kills, kills of all nodes and freezes of 4 s | 4 in 193 faults | none in 200 |

Each close doubles the client's wait before it dials that broker again. Pauses of over 10 s numbered 19 and 35 in the first row, 2 and 3 in the second, and 85 and 125 in the third.
Only the second ran on cores that were not starved. The one pause that we traced was [that backoff](librdkafka-backs-off.md), at a broker whose connections had been closed after refusals.

`TestLibrdkafkaIsWokenForAsLongAsItsSearchesAreLost` and `TestLibrdkafkaIsWokenByANodeThatKnowsNothingOfItsTransaction` play the client's part, so they will not notice a release that mends this.

**What is left.** The client does not ask if it has connected again before its main thread has seen the close, which takes it a millisecond on loopback. The 13 s allow for that twice in a row, and from about the sixth close its backoff rules it out.
A node that is cut off from its peers hears of no sleeper. And a sleeper whose connection is to a frozen node is woken only when that node wakes, or its Metadata has dropped it.
