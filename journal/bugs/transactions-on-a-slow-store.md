# No commit is answered while the store takes over 3 s (open)

**Found by** a reading of the fix for [early answers to EndTxn](early-end-txn.md), and then reproduced in virtual time.

**How it shows.** With every request to the store at 2.5 s, franz-go's transactions took 8 to 15 s. At 3.2 s and at 4 s, no commit was answered in five minutes, under either protocol.

**The cause.** EndTxn waits 3 s at a time. Its repeat finds the outcome stored, but must show that the shard is still this node's, which is another trip to the store.

**Why a repeat cannot simply use the last one's trip.** Without KIP-890, a zombie would take the next transaction's EndTxn for a repeat, and report a commit that it had not made (`TestAZombieAnswersNoEnd`).

**Left to try.** Under KIP-890 the epoch names the transaction, so that would be safe. It would move the limit only to 3.5 s, where [other requests to a coordinator](start-on-a-slow-store.md) stop too.
The fix for both is a wait that grows with the store's measured latency. Neither was built.

**The test.** `TestTransactionsGoOnWhileTheStoreIsSlowButAnswers` is expected to fail at 3.2 s.
