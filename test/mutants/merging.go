package mutants

var mergingMutants = []mutant{
	{
		name: "merging: search merged batches by their headers", file: "log/producers/search.go", likeliest: "./internal/log/lane",
		text:     "sent, err := batch.SentBy(stored, s.producer)",
		with:     "sent, err := stored, error(nil)",
		caughtBy: "TestAMergedEventThatIsSentAgainInANewEpochIsStoredOnce",
	},
	{
		name: "merging: give a part its merged batch's offset", file: "batch/rows.go", likeliest: "./internal/log/lane",
		text:     "part.Place(first.Offset, merged.LeaderEpoch())",
		with:     "",
		caughtBy: "TestAnOldRetryOfAMergedBatchGetsItsOffset",
	},
	{
		name: "merging: send readers the rows", file: "batch/rows.go",
		text:     "append(pieces, stored[:size]), rest, 0",
		with:     "append(pieces, stored[:len(stored)-len(rest)]), rest, 0",
		caughtBy: "TestAReaderIsGivenWholeBatchesWithoutRows",
	},
	{
		name: "merging: merge a transaction's batches", file: "batch/merge.go",
		text:     "b.attributes()&^(codecMask|logAppendTimeFlag) == 0 &&",
		with:     "!b.Control() &&",
		caughtBy: "TestMergingLeavesATransactionAlone",
	},
	{
		name: "merging: begin before the write version allows it", file: "log/lane/merge.go",
		text:     " || !o.state.Version.Has(format.MergedBatches)",
		with:     "",
		caughtBy: "TestNothingIsMergedUntilTheLaneHasTheWriteVersion",
	},
	{
		name: "merging: commit other bytes than were put", file: "log/chain/owner.go", likeliest: "./internal/log/lane",
		text:     "f.segment, f.head, f.body = segment, head, body",
		with:     "_ = f",
		caughtBy: "TestAFlushIsPutOnceItIsMergedAndCommittedInOrder",
	},
}
