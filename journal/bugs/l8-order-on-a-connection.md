# L8: one connection's requests took effect out of order

**How it showed.** A client sent two requests without waiting, as librdkafka's admin calls do. DeleteRecords removed the event that was sent after it, and
OffsetDelete or DeleteGroups the commit that was sent after it. Of two settings the first could stand, and a CreateTopics behind a DeleteTopics was told that the topic exists.

**The cause.** Each such request had a goroutine, and the connection's next was started at once. Only the replies were in order. Changes to users and ACLs had the same defect.

**The fix.** Every API that changes anything is a *barrier*, unless `internal/kafka/api/order.go` lets it off. A barrier takes all of its connection's places, so it is read
when all earlier requests have been answered, and the next is read when it has been. Kafka treats every request so. What waits is in the socket, and holds no memory.
Appends, commits and a member's or a transaction's steps are let off: each has its place in a lane or a shard before the next starts. LeaveGroup did not, and now has.
EndTxn and InitProducerId are barriers, so no append of their connection passes them.

An append and a commit on one connection still overlap. Neither changes what the other does.

**The test.** `TestEveryChangeWaitsForEarlierRequestsAndHoldsBackLaterOnes` goes through the table of APIs. `TestCommitsAndAppendsOverlap` keeps the exceptions.

**The cost.** Admin requests on one connection no longer share trips to the store: each takes its own two or three. Many items in one request still share them.
A barrier behind a long poll or a JoinGroup starts when that ends, which is when it could first have been answered.
