# A commit that was given up took in the next transaction's first batch (open)

**Found by** an independent test of transactions, which was trying to show [the roll call's bug](live-copy.md) and found that e62eb0f3 has a narrower form of it.

**How it showed.** franz-go 1.20.7 gave a commit up at its deadline. Its abort then sent nothing, and it began the next transaction in the same epoch. That one's first event was acknowledged, its second refused, and its abort returned no error. A `read_committed` reader got the first.
With puts of 1.5 to 2 s and a deadline of 1 s, that happened 12 times in 12, and so it did with no fault and a deadline of 40 ms. It never did with a deadline that was met, or with 1.18.1, 1.21.7 or 1.22.4.
Kafka 4.4 tore 12 of 12 with a deadline of 3 ms, but there the abort fails.

**Cause.** Under KIP-890 a batch for an open part goes straight to its partition's owner, which has not yet heard of the commit. It has the epoch and the next sequence of the old transaction, so nothing in it tells the two apart.

**Not fixed, and no fix was built.** Nodes could keep that release from using KIP-890: its Add then goes to the coordinator, which puts it off, as it does for 1.18.1. That would give it the open bugs of the older protocol, and is left to try.

**Test.** `TestACommitThatWasGivenUpTakesInNoBatchOfTheNextTransaction` plays that client's part, and is expected to fail.
