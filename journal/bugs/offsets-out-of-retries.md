# franz-go ran out of retries for a transaction's offsets

**Found by** the tests in virtual time.

**How it showed.** `TestPromisesAreKeptThroughOneFaultAfterAnother` failed once in seed 6 and once in seed 1, with "unable to commit transaction offsets: connection reset by peer". Nothing was torn.

**The cause,** from franz-go's source and the end of the second log. The client retries a reset until 30 s have passed, and its backoff grows to 5 s. In that log the last two resets were 5.06 s apart, so the request had been failing through the faults before.
Both resets were the node's: a group's new coordinator distrusts every older connection, and the shard moved between them. So each move took one of the last two tries. In about 260 more runs of those seeds none failed, and no request was retried for over 20 s.

**The fix.** franz-go gets NOT_COORDINATOR, and its connection counts as new from then on, as KafkaJS's does. That is safe because it closes a connection on which it gives a request up,
so whatever follows the refusal was sent after it. A move still takes one try. If that is the last, `End` aborts and returns no error, as it does after a rebalance.

The first idea was to give that code and reset the connection a moment later. franz-go does not watch an idle connection, so the reset would have failed its next try.

**The cost.** None with the default retries. With `RequestRetries(0)` and without KIP-890, each transaction after an abort still fails, and now does so with no error.

**The test** is `TestFranzGosLastTryToCommitOffsetsEndsInNoError`. The fault tests no longer excuse a reset.

**What commits.** A review found that the test did not look. It now checks `End`'s verdict, the group's offset and the committed events. With no retries the refused transaction aborts whole, and with one it commits.
