# No commit is answered while the store takes over 3 s (narrowed)

**Found by** a reading of the fix for [early answers to EndTxn](early-end-txn.md), and then reproduced in virtual time.

**How it shows.** With every request to the store at 2.5 s, franz-go's transactions took 8 to 15 s. At 3.2 s and at 4 s, no commit was answered in five minutes, under either protocol.

**The cause.** EndTxn waits 3 s at a time. Its repeat finds the outcome stored, but must show that the shard is still this node's, which is another trip to the store.

**Why a repeat cannot simply use the last one's trip.** Without KIP-890, a zombie would take the next transaction's EndTxn for a repeat, and report a commit that it had not made (`TestAZombieAnswersNoEnd`).

**The fix, under KIP-890.** There the epoch names the transaction. So once its outcome and its markers are committed, a repeat is answered from memory. A zombie's answer is true too. That costs nothing.

**What is left.** Without KIP-890, and for InitProducerId, a longer wait would move the limit only to 3.5 s, where [other requests to a coordinator](start-on-a-slow-store.md) stop too.
The fix for both is a wait that grows with the store's measured latency. That was not built.

**The test.** `TestTransactionsGoOnWhileTheStoreIsSlowButAnswers` has trips of 2, 3.2 and 5 s. Without KIP-890 it is expected to fail at the last two.
