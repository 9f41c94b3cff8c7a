# A late Add at a new coordinator let an abort reverse a commit

It is what was left of [reversed commits](reversed-commit.md).

**How it showed.** In an independent test of that fix, with raw requests, a producer committed and its coordinator was killed. A copy of its AddPartitionsToTxn then reached another node, on a connection from before the commit.
Its abort succeeded in four cases of four, and `read_committed` served the event. 5b3c11be does the same.

**The cause.** A new owner does not know which connections its predecessor's producers have left behind, so it took the copy for the start of a new transaction.

**The fix.** An Add that would begin a transaction, on a connection that is older than the owner, gets CONCURRENT_TRANSACTIONS and counts for nothing. Only a producer that is still there repeats it, and the repeat is taken.
librdkafka may abort in place of repeating. An abort on the same connection counts too, unless the epoch has had an abort, when both could be late.
KafkaJS is spared: it does not repeat AddOffsetsToTxn, and cannot abort once it has begun to commit.

| considered | why not |
|---|---|
| Close the connection, as for EndTxn. | An aborting librdkafka would lose its Add at every move, and get a fatal error. |
| Take the Add, and let it prove nothing. | Java's abort of an empty transaction would be fatal if its connection then broke. |
| Count the connection as new after the refusal. | A late EndTxn behind the Add would then end the next transaction. |

**The tests.** `TestALateAddAtANewOwnerLetsNoAbortReverseACommit`, and the others of challenge_test.go. [spec/outcomes.pml](../../spec/outcomes.pml) fails if a new owner takes a late Add.
Three tests of other rules sent an Add on such a connection, and now connect anew first.

**The cost.** Without KIP-890, a producer's first transaction after a move waits for one more round trip and its client's backoff.

## An abort that could not meet the challenge

In a fault run, a new owner put librdkafka's Add off, and the abort behind it then got INVALID_TXN_STATE. The history does not say why. One way is that a part had been refused in that epoch, as a woken zombie's is, since that counted as an earlier abort.
From release 2, librdkafka takes a new epoch after each abort, so its abort now meets the challenge regardless: `TestAnAbortThatLeavesItsEpochMeetsAChallengeThoughAPartWasOnceRefused`.
The other way is a second change of owner between the two requests. That is left, as a case of `abort-after-a-lost-add`.
