package mutants

// These break a partition's half of a transaction.
var partMutants = []mutant{
	{
		name: "parts: acknowledge a batch before its part is enlisted", file: "log/lane/parts.go",
		text: "case !p.enlisted:\n\t\tp.unacked",
		with: "case !p.enlisted && b.retry:\n\t\tp.unacked",
	},
	{
		name: "parts: acknowledge a retry before its part is enlisted", file: "log/lane/parts.go",
		text: "case !p.enlisted:\n\t\tp.unacked",
		with: "case !p.enlisted && !b.retry:\n\t\tp.unacked",
	},
	{
		name: "parts: acknowledge an enlisted batch before it is committed", file: "log/lane/parts.go",
		text: "case b.slot < o.state.Next.Slot:",
		with: "case true:",
	},
	{
		name: "parts: acknowledge a retry from a part that is closed", file: "log/lane/parts.go",
		text: "o.refuseForGood(a, ErrPartClosed)",
		with: "o.refuseForGood(a, nil)",
	},
	{
		name: "parts: let a zombie acknowledge a retry", file: "log/lane/parts.go",
		text: "o.Await(b.doubtful(nil))",
		with: "o.Answer(b.doubtful(nil))",
	},
	{
		name: "parts: let a later epoch join a part", file: "log/lane/parts.go",
		text: "p.Epoch == a.Batch.ProducerEpoch() && ",
		with: "",
	},
	{
		name: "parts: take an inherited part for enlisted", file: "log/lane/parts.go",
		text: "o.openPart(&openPart{OpenPart: opened, partition: partition}).inherited = true",
		with: "o.openPart(&openPart{OpenPart: opened, partition: partition}).enlisted = true\n\t\t\to.parts.messages = nil",
	},
	{
		name: "parts: inherit none by a move", file: "log/lane/parts.go",
		text: "o.inheritParts(name)",
		with: "_ = name",
	},
	{
		name: "parts: leave them out of checkpoints", file: "format/checkpoint.go",
		text: "taggedParts(20, c.Partitions),",
		with: "",
	},
	{
		name: "parts: give an outcome to whichever part is open", file: "log/lane/parts_messages.go",
		text: "named := p != nil && p.name() == m.Part",
		with: "named := p != nil",
	},
	{
		name: "parts: call one closed before its marker is committed", file: "log/lane/parts_messages.go",
		text: "}\n\t\to.sayConfirmed(",
		with: "}\n\t\to.say(",
	},
	{
		name: "parts: take a swept producer's old connections", file: "log/lane/parts.go",
		text: "max(o.parts.sweeps[a.Batch.ProducerID()].fence, o.parts.swept)",
		with: "o.parts.swept",
	},
	{
		name: "parts: keep the fence of an earlier abort", file: "log/lane/parts_messages.go",
		text: "known && last.nonce == m.Nonce",
		with: "known && last.fence > 0",
	},
	{
		name: "parts: trust old connections after a takeover", file: "log/lane/parts.go",
		text: "if !a.RaisesEpochs {",
		with: "if false {",
	},
	{
		name: "parts: call a producer swept while it has one open", file: "log/lane/parts_messages.go",
		text: "o.sweep(m); p == nil",
		with: "o.sweep(m); true",
	},
	{
		name: "parts: answer a refused batch before the draft has copied it", file: "log/lane/parts.go",
		text: "!b.retry && b.slot == o.Drafting().Slot && !o.Ended()",
		with: "false",
	},
	{
		name: "read_committed: give the end for the last stable offset", file: "log/lane/lookup.go",
		text: "q.Question == Latest && q.Committed:",
		with: "false:",
	},
	{
		name: "read_committed: read past the last stable offset", file: "log/lane/read.go",
		text: "if end > r.Limit() {",
		with: "if false {",
	},
	{
		name: "read_committed: read packs past the last stable offset", file: "log/lane/read.go",
		text: "cold.Stable = r.Limit()",
		with: "",
	},
	{
		name: "read_committed: tell of an abort whose marker is behind the reader", file: "format/transactions.go",
		text: "range AbortsIn(aborts, from, math.MaxInt64)",
		with: "range aborts",
	},
	{
		name: "read_committed: serve packed events from memory without their aborts", file: "log/lane/read.go",
		text: "if r.Committed && r.Offset < l.state",
		with: "if false && r.Offset < l.state",
	},
	{
		name: "read_committed: look for aborts only in the packs that are read", file: "log/archive/aborts.go",
		text: "ref.End-ref.AbortReach >= s.to",
		with: "ref.Base >= s.to",
	},
	{
		name: "read_committed: lose aborts in a merge", file: "log/archive/merge.go",
		text: "format.AbortsIn(head.aborts[partition], chunk.Base, chunk.End)",
		with: "nil",
	},
	{
		name: "read_committed: lose aborts in a rewrite", file: "log/archive/rewrite.go",
		text: "format.AbortsIn(pack.Aborts[needed[i].Partition], chunk.Base, chunk.End)",
		with: "nil",
	},
}
