# A request that was given up before a commit joined the next transaction

**Found by** an independent test of transactions, with raw requests and without KIP-890.

## How it showed

A Produce and a TxnOffsetCommit were held up. Their client gave up on them, and committed. They arrived during its next transaction, which had added neither that partition nor that group, and were committed with it.

## The cause

Only an abort made the coordinator sweep. The design, the model and the simulator all assumed that a producer commits only when everything is acknowledged. And an Add recorded nothing, so any place could enlist a part.

## The fix

- Once a transaction of the epoch has ended, a part is enlisted only from a place that the next one has [added](reversed-commit.md#the-fix).
- A commit that leaves an added place without a part is treated as an abort is: places are swept before they are added again. So the late request stays out even if the next transaction adds the same place. Kafka lets it in.
- A place whose part was refused is swept too. Otherwise a repeat of its Enlist could succeed while the refusal was on its way.

A transaction that began under an earlier build has no places on record, and may write anywhere until it ends. [An upgrade](reversed-commit.md#during-an-upgrade) can still cost one.

## The tests

`TestARequestThatWasGivenUpBeforeACommitJoinsNoLaterTransaction` has whole nodes. `TestATransactionHasPartsOnlyInThePlacesThatItHasAdded`, `TestAPlaceThatWasAddedAndNotWrittenToIsSweptBeforeItIsAddedAgain` and
`TestAPlaceWhosePartWasRefusedIsSweptBeforeItIsAdded` have one rule each, with moves between any steps. [spec/outcomes.pml](../../spec/outcomes.pml) fails without either of the first two.

## The cost

That of [recording Adds](reversed-commit.md#the-cost). A stock client writes to all that it adds, so it meets no more sweeps than before.

## What is left

A client may give up on a later request to a place in which its transaction already has a part, commit, and add that place again. The late request then has the same bytes and the same connection
as a first request of the next transaction could. Only closing the producer's connections after every commit would tell them apart. That was not built: it would have a batch refused in every transaction,
and [some clients stop](../../test/known/bugs/400-old-transactions-fail.txt) when a connection breaks. Java and librdkafka never commit after they have given up on a request. This is `late-after-a-commit`.

**Why no refusal closes it.** Take two histories, with a coordinator and a leader on different connections. In both, a producer adds a partition, stores sequence 0, commits, and adds it again. Then sequence 1 arrives on the connection that brought 0.
In one it was sent before the commit and held up, with the end of its connection behind it. In the other it was sent just now, and nothing is wrong. The nodes have had the same bytes at the same times, so they do the same in both.
The batch's timestamps are the application's to choose. To store it is wrong in the first history. To refuse it, or close the connection, fails every transaction of a producer that does not retry, such as Sarama 1.38, when nothing is wrong.
To wait for the connection's end has no bound.

**A challenge for clients that retry** was thought through, and not built. A node would refuse each transaction's first batch in a partition once, and take only its repeat.
Java, librdkafka and Sarama gain nothing, since they do not commit after giving a batch up. kafka-python and franz-go can, but no request says how many retries a client has left.
With `retries=1` or `RecordRetries(1)` the challenge takes the last, and with none it fails every transaction, when nothing is wrong. So the two histories hold for those clients too.
