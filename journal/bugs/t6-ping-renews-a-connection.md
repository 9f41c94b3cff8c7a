# T6: an ApiVersions request made an abandoned connection look new

**How it showed.** In a review, and then in a unit test. A client gives up on a connection, repeats its EndTxn on another, and begins the next transaction.
The first connection's requests then arrive. If ApiVersions came first, the late EndTxn passed rule 8, and without KIP-890 it would end the next transaction.
TxnOffsetCommit and Produce were dated in the same way. The source of franz-go 1.18 shows that it can send this: `Ping` is an ApiVersions request,
on the connection that carries EndTxn, and nothing waits for its answer.

**The cause.** Each ApiVersions request dated its connection anew, on the assumption that it is a greeting whose answer the client waits for.
Only a batch without idempotence put an end to that.

**The fix.** For transactions, a connection is never dated later than when the node opened it (`transactingSince`). To date every connection by when the listen backlog
was last empty would be simpler. But a client that connects again at once would often look old, and be refused again.

**The tests.** `TestAPingDoesNotLetALateEndTxnPassForANewOne` and `TestAPingDoesNotLetALateBatchPassForANewOne`.

**The cost.** A connection that is opened just before a takeover or a sweep, and greets just after it, is now closed once like any other old one.

**A wait before the opening** was at first not counted once the connection had sent ApiVersions. Now that request dates it by its opening only if nothing has come behind it, as with every client that waits for the answer.
Otherwise it keeps the date at which the listen backlog was last empty (`TestAGreetingDoesNotHideThatABatchHasWaitedInTheListenBacklog`).
