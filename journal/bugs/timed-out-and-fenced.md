# A producer that aborted after a timeout was fenced for good

**Found by** an independent test of transactions, with kafka-python and aiokafka.

**How it showed.** The abort of a transaction that had timed out succeeded, and the next transaction got PRODUCER_FENCED. The documents say that such a producer goes on. Kafka fences it too.

**The cause.** A timeout raises the epoch, so that the producer cannot commit the rest of its transaction. Without KIP-890 the answer to an abort carries no epoch, and these clients never ask for one.

**The fix.** Such an abort takes the raise back, and the id is then as after any abort: places are swept before they are added. That needs two things to be safe.

- Nobody may have been given the new epoch. The id's record says so, in a bit that any InitProducerId clears, as does any save by an earlier build.
- The abort must not be a late one, of an earlier transaction. It has to pass the same test of its connection as any EndTxn.

**The tests.** `TestAProducerThatCannotBeToldANewEpochGoesOnOnceItHasAbortedWhatTimedOut`, `TestALateAbortUndoesNoTimeout` and `TestAnAbortTakesBackNoEpochThatHasBeenGiven`, each with moves between any steps.
The simulator's producers take this path. The models do not have it.

**The cost.** DescribeTransactions may show an epoch that then falls by one.
