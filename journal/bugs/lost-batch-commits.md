# A transaction committed without a batch whose topic had been deleted

**Found by** an independent test of transactions, with stock aiokafka and with franz-go's requests.

**How it showed.** A topic was deleted inside a transaction, and then made again or undeleted. The next batch for it was refused for good, the commit succeeded, and `read_committed` had a debit without its credit.

**The cause.** [The rule that dooms such a transaction](aiokafka-commits-the-rest.md) spared the refusals for which the node supposed that the transaction was over, or the batch gone anyway.
But a topic in the trash can come back, and a lane says that a part is closed of any partition that an open transaction has not added.

**The fix.** The node supposes nothing. Every refusal dooms, other than the two codes that a fault gives, and the coordinator decides whether that transaction is still open, as it did before.
Three exceptions stay: an epoch that the lane knows to be over, a client that may not use the transactional id, and a batch that old Java will split.

The same mistake was in two more places, and a test showed each.

- CORRUPT_MESSAGE is retriable in Kafka's table, and final for franz-go and aiokafka.
- Under KIP-890, franz-go gives a batch up after a few UNKNOWN_TOPIC_IDs. Its transaction is now doomed at the first. Other clients repeat such a batch, and keep their transactions through an undelete.

**The tests** are in `test/virtual/doomed_test.go`, for a topic that was made again, one in the trash, and a damaged batch.
`TestARequestThatWasGivenUpBeforeACommitJoinsNoLaterTransaction` repeats a batch until its refusal is final, and then commits. That batch now comes from a client that aborts by itself, since from any other it dooms the transaction.
A batch that is truly late comes on an old connection, and dooms nothing: `TestALateBatchForAPartitionThatWasNotAddedDoomsNoLaterTransaction`.

**The cost.** Those refusals wait for one write of the coordinator's, and are REQUEST_TIMED_OUT while it is away.
A transaction must abort though a repeat would have stored its batch, if the batch arrived damaged, or if franz-go wrote to a topic that was then undeleted at once.

**What no node sees** is a batch that its client gives up by itself, at a deadline or because Metadata lacks its topic. The client tells its application of that.

## The fix kept a producer from hearing of its timeout

CI found that, in `TestTransactionsEndThoughSomeNodesCannotCallEachOther`. A transaction had timed out, and its partition's node was cut from its coordinator's. The doom goes by that link, so the batch got REQUEST_TIMED_OUT for as long as the cut lasted.

An epoch that the lane knows to be over needs no doom. For a part that is not open the node still asks, but gives the refusal even if the coordinator is out of reach.
`TestAProducerHearsThatItHasTimedOutThoughItsCoordinatorIsOutOfReach` has both.

**So this is left:** a topic is made again inside a transaction, the coordinator is out of the refusing node's reach just then, and the application commits in spite of its failed send.
Left to try: send the doom as the parts' messages go, which find a way round a cut.
