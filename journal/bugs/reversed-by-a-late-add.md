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

The other way is a second change of owner, since all that showed a new transaction was in memory. Two things mend that.

- That a producer has moved on is now a bit of its id's record, beside the two that earlier builds take for a date. It is written before the Add or the abort is refused. It replaces the place that such an abort used to add, which needed every marker to be committed.
- The node that has librdkafka's connection tells the owner that an abort came behind an Add, with no commit between. That client has one connection to its coordinator at a time, so no commit can have come between on another. The node also repeats that abort through a move, for a second.

| considered | why not |
|---|---|
| Answer any abort of a transaction that has stored nothing as done. | That is the reversal itself: the committed transaction has stored nothing since either. |
| Trust an abort behind an Add from any client. | Java and franz-go keep several connections, and may come back to one after they have committed on another. |
| Carry that abort out on its old connection. | Beside a node of 5b3c11be the client stays in its epoch, and a late abort would end its next transaction. |

`TestLibrdkafkasAbortBehindAnAddOutlivesTwoMovesAndReversesNoCommit` has whole nodes. The cost is that a transaction's first Add also writes its id's record, in the same segment.

What is left needs the client to lose or leave the Add's connection before an abort is taken there. The fault runs' excuse no longer takes a refusal on the Add's own connection.
It now takes an Add that was put off, but only once on its connection, and only if no abort followed it there or that node was down or frozen. A history cannot tell whether that one answer was the challenge, which records nothing.
For an Add that went unserved it does not ask whether an abort followed, so the runs do not guard that mend. It still takes a fault on any node: in one run librdkafka lost three Adds at nodes that were well, each within seconds of another's fault.
