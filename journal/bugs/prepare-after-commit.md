# An answered commit was described as PrepareCommit

**Found by** an independent check of clients' records: once in 244 descriptions under faults, and in 3 of 3 kills with a long `--flush-interval`.

**The cause.** EndTxn is answered when the last marker is committed, before the removal of that part's record is. The next owner loaded the part, and counted it as unmarked.

**The fix.** Until a new owner has heard of the markers of the outcomes that it inherited, DescribeTransactions for that id, and ListTransactions, get COORDINATOR_LOAD_IN_PROGRESS, which clients retry.
That costs a round trip after a move, or lasts while such a partition has no owner. Answering EndTxn only after the removal would have cost every transaction a write.

**The test.** `TestAnAnsweredCommitIsNeverDescribedAsUnfinished`.
