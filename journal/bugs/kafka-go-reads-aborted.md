# kafka-go read aborted events under ReadCommitted

**How it showed.** In an independent test of clients, kafka-go 0.4.51 returned all 365 offsets of a log with 191 committed events. Five other clients returned the 191.

**The cause.** The client ignores a reply's list of aborts, and its Reader ignores the flag of a control batch.

**The fix.** Its replies leave those batches out. It is known by ApiVersions v0 together with the session id -1, which its `Client` sends, or with a sessionless Fetch v10 that follows ListOffsets v1 or has its default `client.id`.
At first the Fetch alone sufficed, and a hand-written reader then waited for ever for a marker. A bare `Conn` with a name of its own that lists no offsets is not recognised.
It moves only as far as it sees events, so it goes on asking for a hidden offset. The node reads on from there, and the connection remembers how far it has come.
If only hidden batches are left, the reply says that the partition ends where the client stands. Its Reader takes any other empty reply for a broken connection.

**A wrong guess.** The plan was an empty batch in place of each. By the source, the Reader parses a header as an event after a few of those in a row, and goes back to offset 1 if a reply has nothing else.

**The tests.** `TestKafkaGoThatReadsCommittedGetsOnlyCommittedEvents` and `TestKafkaGoIsTakenPastMoreHiddenBatchesThanAReplyHolds`.

**The cost.** Its group's commit stops behind the last event, so that its lag is 1 on an idle transactional partition, as with any client that commits by events. It used to commit the marker as an event.
