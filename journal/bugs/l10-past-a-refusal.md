# A batch was stored past a refused one of its connection

**How it showed.** An independent review had producers without idempotence keep some thirty batches in flight while their lane changed hands. One batch was refused, and the next was stored.
The log then has a hole, and a retry lands behind later events. Later work made that rarer, and the review's test passed in our one run before this fix. The unit tests below show that the holes were still there.

**The cause.** Each batch was judged alone. A member gave up on one that had waited for 3 s, or whose owner had gone, and sent the next to the new owner. An owner turned one away, and took the next when its move was called off.

**The fix** is one rule, with no clock: a refusal that the client may retry stops what is behind it on that connection and partition (`lane/pipeline.go`).

- The client's node keeps each connection's refused partitions. It sends no batch of those, whether it is waiting or comes later.
- A batch that is sent while an earlier one of its connection is unanswered says that it *follows*. An owner that has turned one away gives those that follow the same error, until one comes that follows none.
- No request shows whether it was sent before the client read the refusal. So the node closes the connection once it has answered all that it has read, and up to 16 more requests that had come with those, and the client goes on with a new one.
  A node that would refuse the partition anyway, as one that is stopping does, leaves the connection open.

A connection that has never had two such requests in flight is not closed, and its next batch is taken. Otherwise kafka-go, Sarama and KafkaJS would spend an attempt on each closed connection.
So a client's very first overlap is missed if the second request is on the wire just as the refusal is. That looks exactly like a client that has read the refusal and gone on.
An error that no retry can mend, such as MESSAGE_TOO_LARGE, stops nothing, as on Kafka.
A batch that is refused because the store did not say whether its topic exists stops all partitions of a connection that pipelines, since its own has no name yet.

An independent review found three more ways past a refusal:

- A batch that was left out of a request too large for the node barred nothing. Now it does, unless it is idempotent (`TestNoBatchIsStoredPastOneThatWasLeftOutOfItsRequest`).
- A second request that waited for memory did not count as being in flight (`TestNoBatchIsStoredPastARefusedOneAfterWaitingForMemory`).
- Nor did one that was unread in the socket when the first was refused at once. The node now looks there after such a refusal (`TestNoBatchIsStoredPastARefusedOneAfterWaitingInTheSocket`).

**Tests.** `TestNoBatchIsStoredPastOneThatANodeInDoubtRefused`, `TestNoBatchIsStoredPastOneWhoseTopicCouldNotBeLookedUp`, `TestNoBatchGoesToTheNextOwnerPastARefusedOneOfItsConnection`, `TestNoBatchIsStoredPastOneThatWaitedTooLongForAnOwner`, `TestAnOwnerThatTurnsABatchAwayTakesNoneThatFollowsIt`,
`TestRequestsThatCameWithARefusedOneAreRefusedAndAnswered` and `TestARefusalClosesAConnectionOnlyIfBatchesMayBeBehindIt`. The simulator's producers have no such connections, so it does not try this rule.

**The cost.** After a failure, such a producer is refused all that it had in flight for the partition, and must connect again. Requests that the node had not read yet fail with the connection.
A forwarded request has one more flag. An owner remembers its last 16,384 to 32,768 refused pairs of connection and partition, which is up to about 3 MB.
