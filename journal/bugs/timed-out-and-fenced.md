# A producer that aborts after a timeout is fenced for good

**This bug is open.** It was found by an independent test of transactions, with kafka-python and aiokafka.

**How it showed.** The abort of a transaction that had timed out succeeded, and the next transaction got PRODUCER_FENCED. The documents say that such a producer goes on. Kafka fences it too.

**The cause.** A timeout raises the epoch, so that the producer cannot commit the rest of its transaction. Without KIP-890 the answer to an abort carries no epoch, and these clients never ask for one.

**What was tried.** In 715788e0 such an abort took the raise back, if nobody had been given the new epoch and the abort was not a late one. Both clients then went on.

It was undone after an independent reading. A batch that is sent after the timeout is refused, and its client has used up its sequence. In the old epoch that partition then has a gap for good,
so its later batches are refused too, and aiokafka [commits without them](aiokafka-commits-the-rest.md). To be fenced is the lesser harm. The fix's tests had sent nothing after the timeout.

**Left to try.** The same, once a refused batch aborts its transaction and a swept partition takes any sequence.
A later test showed it of franz-go below KIP-890 too. That client might ask for the new epoch if its next Add got UNKNOWN_PRODUCER_ID. kafka-python would then abort every transaction, so the code would have to go by the client. That was not built.

**The test.** `TestAProducerThatAsksForNoEpochGoesOnOnceItHasAbortedWhatTimedOut`.
