# A late InitProducerId fenced its own producer

**Found** as a lead of an independent test of transactions, and shown with scripted requests. The fault runs had allowed for it.

**How it showed.** A producer gave up on its first InitProducerId, got an epoch on a new connection, and began a transaction. The first request then arrived, and the commit got PRODUCER_FENCED. Nothing was lost or torn.

**The cause.** That request names no epoch, so it looks like a successor's. A node drops it only if it has seen the connection's end, or was paused.

**The fix.** Such a request gets COORDINATOR_LOAD_IN_PROGRESS if its connection is older than the id's last InitProducerId, or than the coordinator, and the connection then counts as new. Only a client that is still there repeats it.
To close the connection, as for EndTxn, would have relied on every client's surviving that as it starts.

**The cost.** A successor on an older connection, such as an admin client that fences producers, waits for one backoff. Nodes of 5b3c11be do not take part.

**The test** is `TestALateInitProducerIDFencesNobodyAndARepeatedOneDoes`, at the owner and at deputies.

**A second look,** after [commits](delayed-commit.md#proof-in-place-of-time) were found to take time for proof. Here too, whatever follows the refusal counts as a retry. But that needs two requests held on one connection,
and a producer has one in flight, and closes its connection when it gives that up. KafkaJS may not, and it is the one client that a closed connection can end. So this stays as it is. The harm would be a fenced producer, and no loss.
A door no longer passes on the InitProducerId, the JoinGroup or the batch of a client that has hung up while it was held.
