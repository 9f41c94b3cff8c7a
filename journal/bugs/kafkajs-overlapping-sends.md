# KafkaJS stores overlapping sends out of order

**This bug is open where a node stops or fails.** It was found by an independent test of clients.

**How it showed.** In the transaction after an abort, three sends 20 ms apart were stored in reverse. In a rolling restart, about 1% of overlapping sends were out of order.

**The cause.** KafkaJS numbers a batch as it sends it. If that fails it takes the number back, and the next `send` goes first while this one backs off. The sequences that a node sees are in order, so it cannot tell.
Any refusal does that, on Kafka too. Driftlog added one with no fault: after an abort it refused the producer's old connections, which may hold a batch of the aborted transaction.

**What was considered.** Neither was built.

| option | |
|---|---|
| Trust a connection on which all is answered. | An application may abort while a batch is held up in the network, and KafkaJS keeps that connection. The batch would commit with the next transaction. |
| Close its idle connections, as for Java. | It has one connection for each node. At the coordinator that is not idle, and the close would race the next batch. |

**The fix for the abort.** KafkaJS's one leader is now named as its transactions' coordinator too, and serves as a deputy. So AddPartitionsToTxn and the batches share a connection.
The client awaits that answer, so a batch of that partition which follows it was sent after it. It is dated so, and passes the owner's fence. A connection that the client has left gets no such answer, and stays shut out.

**A wrong guess** was that this would do. A node with no link to the owner yet could say nothing of a batch's age, and the trial still had B, C, A. The answer now waits until each owner has shown its clock on a link.

**A second** was that nothing else goes by the coordinator's name. Nodes still reported that they had sent the client to the owner, which then took itself for cut off from clients.
`TestAProducersTransactionOutlivesAnOwnerThatFreezesAndWakesAsAZombie` showed that in three runs of three. They now report the node that they have named.

**The test** is `TestTheBatchAfterAnAbortIsTakenAtItsFirstTryAndALateOneIsNot`. It replaces one with franz-go's connections, on which the refusal remains, and does no harm.

**The cost.** Their transactions' requests take a hop more, as do those of Java 2.0 to 2.3, which looks like KafkaJS. A review found that a new Sarama with a `Version` of 2.1 was taken for an old one, so its release now counts too. Sarama before 1.41 with a `Version` of 2.4 or later now uses one node for everything, as KafkaJS does, since Metadata does not show that it is transactional. In two quick rolling restarts, its consumers lagged by 4 to 6 s, against 2.5 to 3 s before.

**What is left.** The client keeps its Metadata for five minutes, so after nodes have joined or left, its leader and coordinator can differ until one refusal. A partition that changes owner within a transaction refuses one batch too.

**No node can mend the rest.** A send that cannot connect to a dead or stopped node reaches no node. The next takes its sequence, and the retry has a new timestamp. That is just what an application sends that has the two in the other order.
To refuse it, nodes would have to refuse every KafkaJS producer that comes from such a node. `TestASendOfKafkaJSDoesNotOvertakeOneThatMetADeadNode` is expected to fail.

**Sarama 1.38.1** met the same refusal, and its retries are faulty: with every third transaction aborted, 82 of 150 commits failed, and none of 401 on Kafka. The same fix serves it: 65 of 135 failed in a run before it, and none of 131 after. With a `Version` before 2.4 it gives no name, looks like later releases, and is refused as before.
Through kills it also stored one or two idempotent events twice, in three runs of five. It [sends them again in a new epoch, with new timestamps](old-sarama-duplicates.md), and does so on Kafka too.
