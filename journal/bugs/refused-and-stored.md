# A transaction's batch was refused for certain, and stored

**Found by** an independent test of transactions, with raw requests, and with a fenced Java producer.

## How it showed

A batch that came after its abort got UNKNOWN_PRODUCER_ID or INVALID_PRODUCER_EPOCH, which mean that nothing was stored. `read_uncommitted`, the default, served it.

## The cause

A partition's owner drafted a part's first batch at once, and asked the coordinator meanwhile. A refusal could only abort what was already in the log.
The lane called the batch doubtful, but the answer hid that on purpose, so that the client would abort.

## The fix

Before it drafts a part's first batch, the owner asks the coordinator whether that expects it. A yes comes from memory, and a no once the coordinator has confirmed its lane. After a no, nothing is stored.

If no answer comes in half a second, the batch is drafted as before: earlier builds give none. The transaction may also end between the yes and the enlistment.
In both cases a batch that is stored and then refused gets REQUEST_TIMED_OUT, and its retry, which stores nothing, gets the refusal.

| option | |
|---|---|
| Only tell the truth. | A fenced producer would go on putting events before default consumers. |
| Enlist the part before drafting it. | One more write for every transaction, and a part is named by an offset that it would not have yet. |
| Ask before the sequence is judged. | Retries and old epochs would change their codes. So the question comes last, and always leads to the code that such a batch had. |

## The tests

`TestABatchThatIsRefusedAfterItsAbortOrItsEpochIsNotStored` has whole nodes. `TestABatchThatIsStoredInARefusedPartIsLeftInDoubt` has the answer, and parts_inquiry_test.go the lane.
Half of the simulator's seeds answer every question with yes, so that the rules of enlistment are still tried alone.

## The cost

One round trip between two nodes for a transaction's first batch in each partition. During an upgrade it is half a second, while the coordinator has the earlier build and the partition's owner this one.
