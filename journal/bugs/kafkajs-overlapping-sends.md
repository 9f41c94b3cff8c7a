# KafkaJS stores overlapping sends out of order

**This bug is open.** It was found by an independent test of clients.

**How it showed.** In the transaction after an abort, three sends 20 ms apart were stored in reverse. In a rolling restart, about 1% of overlapping sends were out of order.

**The cause.** KafkaJS numbers a batch as it sends it. If that fails it takes the number back, and the next `send` goes first while this one backs off. The sequences that a node sees are in order, so it cannot tell.
Any refusal does that, on Kafka too. Driftlog adds one with no fault: after an abort it refuses the producer's old connections, which may hold a batch of the aborted transaction.

**What was considered.** Neither was built.

| option | |
|---|---|
| Trust a connection on which all is answered. | An application may abort while a batch is held up in the network, and KafkaJS keeps that connection. The batch would commit with the next transaction. |
| Close its idle connections, as for Java. | It has one connection for each node. At the coordinator that is not idle, and the close would race the next batch. It would narrow the bug, and is left to try. |

**The test.** `TestTheBatchAfterAnAbortIsTakenAtItsFirstTry` shows the refusal, with a scripted client.
