# franz-go ran out of retries for a transaction's offsets

**This bug is open,** as `offsets-out-of-retries`. The tests in virtual time expect exactly this error, from an `End` of 25 s or more, and check that its transaction was aborted. No test provokes it on purpose.

**How it showed.** `TestPromisesAreKeptThroughOneFaultAfterAnother` failed once in seed 6 and once in seed 1, with "unable to commit transaction offsets: connection reset by peer". Nothing was torn.

**The cause,** from franz-go's source and the end of the second log. The client retries a reset until 30 s have passed, and its backoff grows to 5 s. In that log the last two resets were 5.06 s apart, so the request had been failing through the faults before.
Both resets were the node's: a group's new coordinator distrusts every older connection, and the shard moved between them. So each move took one of the last two tries. In about 260 more runs of those seeds none failed, and no request was retried for over 20 s.

**Left to try.** Answer NOT_COORDINATOR, and reset the connection a moment later. If that is its last try, franz-go then aborts with no error. It would cost the usual case one more backoff.
