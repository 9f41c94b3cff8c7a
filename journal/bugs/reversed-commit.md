# An abort of a committed transaction succeeded

**Found by** an independent test of transactions, with raw requests and without KIP-890.

## How it showed

A producer never read the answer to its commit, and aborted instead. If the coordinator had changed meanwhile, even in an orderly stop, the abort succeeded and the id showed
as CompleteAbort, while `read_committed` served the events. An application would send them again.

## The cause

Without KIP-890, only an AddPartitionsToTxn or AddOffsetsToTxn between them tells "commit, then abort the same transaction" from "commit, then abort an empty one".
Those requests recorded nothing, to save a write. The coordinator remembered whether one had come, and a successor assumed that one had.

## The fix

An Add is now answered once its places are on record. An outcome is reversed only if the store shows a new transaction, or this very owner has seen an Add. In doubt the answer is INVALID_TXN_STATE, as on Kafka.
An Add on a connection that the producer is known to have left counts for nothing.

All that a coordinator keeps only in memory, and what a successor does without it:

| in memory | after a move |
|---|---|
| whether an Add has come that recorded nothing | It assumes none, and refuses. |
| the connection that carried the last EndTxn | It distrusts all that exist. |
| an Add that it has put off to see whether it is late | It puts the repeat off too. |
| the nonce of sweeps under way | It draws another, and sweeps again. |
| waiting requests | Their clients ask again. |
| deadlines, and which parts have been checked | It works them out from the parts' records, and checks again. |

**The records are ones that earlier builds read.** Those refuse a whole shard for a new kind of record or a new field, so either would have needed format 3, and left the bug in every cluster that had not been raised to it.
An added place is stored as a part with a name that no part can have. An earlier build takes it for one that never landed. A bit above the id's date of last use says that the open
transaction's Adds are all on record. An earlier build clears it when it ends a transaction.

## What was considered

| option | |
|---|---|
| Answer an Add at once, and write it behind. | It costs no time. But a kill could then lose an Add that was answered, and Java's abort would be fatal. |
| Accept the abort after a pause too. | Work that was set aside did that, to spare librdkafka the error below. It widens the wrong answer. |
| Accept every abort of librdkafka's. | Its handler of EndTxn makes a commit abortable at any local error that it does not list, such as a name that no longer resolves. So it can abort a commit. |
| Refuse Adds on all connections that are older than a new owner, as for EndTxn. | Closing one loses the Add of a librdkafka that is aborting, at every move. |

## The tests

`TestACommittedTransactionCannotBeAbortedAndAnEmptyOneCan` has whole nodes. `TestNoOwnerReversesAnOutcomeAndEveryOwnerEndsAnEmptyTransaction` moves the shard after every set of six steps,
under both protocols. [spec/outcomes.pml](../../spec/outcomes.pml) moves it anywhere, and fails with the old rule.

Two unit tests asserted the old behaviour, and now assert the opposite: that a successor accepts such an abort, and that an Add is answered from memory.
The simulator no longer excuses a refusal after a zombie has answered an Add, since none can.

## The cost

Without KIP-890, each Add waits for one write: a transaction takes four in place of three, and one more for its offsets. Its places take room in the shard until it ends. KIP-890 has no Adds.

## What is left

librdkafka 2.16 sends EndTxn without waiting for the answer to its first Add, and does not repeat the Add once it has begun to abort. If that is lost, no node can tell its abort from a reversal:
the store and the request are the same in both. One of the two must get the wrong treatment, and a fatal error loses nothing. That is `abort-after-a-lost-add`. Its development branch now waits for the Add.

Nothing else that a node could store tells them apart. Let the coordinator's node die as it writes the commit's answer. In one history the answer arrives, and the next Add is lost with that node. In the other the answer is lost, and the client aborts.
The next owner has the same records, and gets the same request on a new connection. Its correlation id says nothing, since failed greetings and retries raise that too. An epoch for each transaction would settle it, but librdkafka takes a new one only after an abort.

It was so before when the Add was lost on its way, dropped after a pause, or refused for a missing topic. The last two are mended: the shard now takes note of such an Add, and a node repeats one that meets a move.
It is new when the coordinator is replaced before the Add is stored. The fault runs have such a client, so their checker now expects that one symptom, where the history shows the lost Add and a fault.

A rehearsal of CI failed on this very bug, which the checker did not recognise. The Add had gone to an isolated node, and the client's log shows that it timed out there. But the rig sees such a request only as the cut ends,
which was 3 s after the refusal, and so it gave the Add to a later transaction. It now gives an unanswered request that a cut has held to its client's first transaction in that cut. The symptom that is excused is the same, and the bug is still open.
Our first mend only moved the request's time, and the kept history still failed, since the request was with the wrong transaction. A second reader then found three histories that the next one excused wrongly.
So the request must be seen as the cut ends, on a connection that the same producer's transaction before had used. That guess has [since been replaced](../fault-runs-by-chance.md#a-request-that-a-cut-has-held).

A stray copy of the committed transaction's own Add passed for a new transaction's at a new owner. That is [fixed too](reversed-by-a-late-add.md).

## During an upgrade

An independent check of this fix found two cases that it had added. Both are listed as `upgraded-after-an-add`, and neither loses anything.

- An earlier build answers an Add, this build takes over, and the producer aborts before any write. That is refused. The records are just those of a commit whose answer was lost.
  Accepting it would keep the wrong answer for one transaction of each id, at the very time that every coordinator changes. So the refusal stays.
- This build ends a transaction, an earlier one answers the next Add, and this build gets the write. That is refused, and so is the abort. The earlier build leaves no trace.
  A record for each id that an earlier build would delete as it loads could show that it has been there. That was not built.

The same check found that an Add which was put off with CONCURRENT_TRANSACTIONS did not count as a sign of a new transaction. It does now.
