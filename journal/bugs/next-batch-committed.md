# A commit that was given up took in the next transaction's first batch (narrowed)

**Found by** an independent test of transactions, which was trying to show [the roll call's bug](live-copy.md) and found that e62eb0f3 has a narrower form of it.

**How it showed.** franz-go 1.20.7 gave a commit up at its deadline. Its abort then sent nothing, and it began the next transaction in the same epoch. That one's first event was acknowledged, its second refused, and its abort returned no error. A `read_committed` reader got the first.
With puts of 1.5 to 2 s and a deadline of 1 s, that happened 12 times in 12, and so it did with no fault and a deadline of 40 ms. It never did with a deadline that was met, or with 1.18.1, 1.21.7 or 1.22.4.
Kafka 4.4 tore 12 of 12 with a deadline of 3 ms, but there the abort fails.

**Cause.** Under KIP-890 a batch for an open part goes straight to its partition's owner, which has not yet heard of the commit. It has the epoch and the next sequence of the old transaction, so nothing in it tells the two apart.

**Fix.** As a commit arrives, its shard sends `Ending` to each open part, before anything is stored. A partition then holds further batches of that epoch until the marker, and refuses them after it. A group puts further offsets off.
The message promises nothing: a zombie's, or a late one, only makes writes wait that no sound producer sends. It names its part, so it cannot touch the next transaction. It costs one message for each part of a commit, and no write.
An inherited part needs none. It takes nothing until it is enlisted again, and a shard that has the commit does not enlist it.

| other idea | why not |
|---|---|
| Keep that release from using KIP-890, so that its Add is put off. | It would get the open bugs of the older protocol, and nodes would have to recognise it. |
| Ask the shard about every batch. | That is a round trip for each batch, and the batch can still overtake the EndTxn itself. |
| Send `Ending` for aborts too. | A batch that joins an aborted transaction is read by nobody, and its own commit is refused. |

**What is left.** A batch that reaches its partition before `Ending` does, which is two hops after the client sent EndTxn. It is also left if that one message is lost, or the part's owner is an earlier build.
EndTxn does not say which batches it covers, so no broker can close that window. It stays listed, as the client's own.

**Tests.** `TestACommitThatWasGivenUpTakesInNoBatchOfTheNextTransaction` plays that client's part, and read both events before the fix. `TestOffsetsThatFollowTheirTransactionsCommitAreNotCommittedWithIt` is for groups.
`TestABatchThatOvertakesTheNewsOfACommitIsNotCommittedWithIt` shows what is left. The rig of the shard's tests keeps `Ending` apart from the other messages, each of which must still wait for its record.
