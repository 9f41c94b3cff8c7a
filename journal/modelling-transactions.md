# Modelling transactions

The model is [spec/transactions.pml](../spec/transactions.pml). `make spec` and `spec/run --large` give its figures.

## The rules

1. A batch is acknowledged only when it is committed, and its part is enlisted and open. That goes for a retry too.
2. The shard tells only of committed enlistments and outcomes, and confirms its lane before it refuses a part.
3. A part has one producer epoch. The shard refuses an unknown part of an old epoch.
4. An abort that the producer did not ask for raises the epoch. A timeout first looks for a part that landed.
5. A new owner enlists inherited parts again, and adds nothing to them until it is answered.
6. An outcome names its part, and is kept until the marker is committed.
7. EndTxn and InitProducerId are answered once every marker is committed. This was at first a weaker rule, for TV1 only, and that was [a bug](bugs/early-end-txn.md).

Under TV1, where consecutive transactions look alike, there are two more.

8. EndTxn and TxnOffsetCommit must come on the connection that carried the id's last one, or on one accepted since.
9. After an abort, nothing is enlisted from a place until it has been swept: old connections are shut out, and no part is open.

## What the model found

The design had been searched before, by a script in which no zombie answered a client, and which had no groups. Adding those showed three holes, all before the code was written.

| hole | cure |
|---|---|
| A batch commits, its ack is lost, and the TV1 producer aborts. The owner is replaced unawares. The next transaction sends the same events with the same sequence to that zombie, which acknowledges a retry. The transaction commits without them. | A retry of a transactional batch waits until the lane is confirmed. |
| Under TV2, a TxnOffsetCommit is abandoned and retried, and the transaction goes on to send later offsets. The abandoned one lands last, in the same epoch. | Rule 8 holds for TxnOffsetCommit under both protocols. |
| Under TV1, a zombie of the shard has seen none of the next transaction's parts. It takes that one's commit for a repeat, and answers success. | An EndTxn that writes nothing confirms the lane. |

## Keeping the search small

- **Readers have no state.** A fetch changes nothing, so the model tries every offset and every length in every state, as an invariant.
- **Messages are never taken off the network,** which covers repeats. Those about a finished part are dropped, except in the searches marked `STRAYS`.
- **Hanging is a matter of safety here:** an open part must be on the shard's record, or its owner must still be asking.
- **Wrong guess:** that breadth first would do for the checks that must fail, as it does for the other models. These failures lie deep:
  the 40 checks needed up to 13 million states, and one ran out of its 4 GB. Depth first they need 1.4 million at most, and two minutes of CPU in all.
- **Wrong guess:** that any failure shows that a rule is needed. Eight variants first failed only because an idle producer was timed out, which hid
  whether they could also commit an aborted write. They can. That assertion is now made only with `STRAYS`.
