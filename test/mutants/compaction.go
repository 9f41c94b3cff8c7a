package mutants

const history = "./test/history"

// These break the rules in journal/compaction.md.
var compactionMutants = []mutant{
	{
		name: "compaction 1: clean past an open part", file: "log/chores/clean.go", likeliest: history,
		text: "Stable: held.Stable(),",
		with: "Stable: held.End,",
	},
	{
		name: "compaction 1: clean what is too young", file: "log/archive/base.go", likeliest: history,
		text: "return now-stamp < cleaning.safeMillis()",
		with: "return false",
	},
	{
		name: "compaction 1: go by a policy that has been changed", file: "log/chores/clean.go", likeliest: history,
		text: "c.host.Topics.Retention(r.Partition.Topic) != retention ||",
		with: "",
	},
	{
		name: "compaction 2: let an aborted event supersede", file: "log/archive/scan.go", likeliest: history,
		text: "b.Control() || get.aborted(b)",
		with: "b.Control()",
	},
	{
		name: "compaction 3: leave an old value before its tombstone", file: "log/archive/pass.go", likeliest: history,
		text: "keep = !p.drops(r)",
		with: "keep = true",
	},
	{
		name: "compaction 3: clean further than the map reaches", file: "log/archive/pass.go", likeliest: history,
		text: "if r.Key != nil && !p.keys.put(r.Key, r.Offset) {",
		with: "if r.Key != nil && !p.keys.put(r.Key, r.Offset) && false {",
	},
	{
		name: "compaction 4: drop a tombstone at the next pass", file: "log/archive/base.go", likeliest: history,
		text: "note.Stamp == 0 || now-note.Stamp < cleaning.TombstoneMillis",
		with: "note.Stamp == 0",
	},
	{
		name: "compaction 5: put a base's pack out of turn", file: "log/chores/clean.go", likeliest: history,
		text: "cleaner.InTurnToPack(func(putCtx context.Context) {",
		with: "func(put func(context.Context)) { put(ctx) }(func(putCtx context.Context) {",
	},
	{
		name: "compaction 5: take a notice while a release is made", file: "log/lane/upkeep.go",
		text: "if !o.frozen[notice.Partition] {",
		with: "if true {",
	},
	{
		name: "compaction 6: give up a departed base for any other", file: "format/base.go", likeliest: "./internal/log/archive",
		text: "return r.Version() > other.Version()",
		with: "return r.Version() != other.Version()",
	},
	{
		name: "compaction 6: tell no earlier lane of a rewrite", file: "log/fold/upkeep.go", likeliest: history,
		text: "s.history.Rewritten(entry.Partition)",
		with: "",
	},
	{
		name: "compaction 8: give a batch its first event's leader epoch", file: "batch/gather.go", likeliest: history,
		text: "g.open.Place(g.open.BaseOffset(), from.LeaderEpoch())",
		with: "if g.count == 0 {\ng.open.Place(g.open.BaseOffset(), from.LeaderEpoch())\n}",
	},
	{
		name: "compaction 9: drop the marker at the last offset", file: "log/archive/pass.go", likeliest: history,
		text: "b.void && !(b.Control() && b.to == p.plan.to)",
		with: "b.void && b.to > 0",
	},
}

// The simulator has a reader of its own in place of archive.Reader, and its notices are never so late.
var unsimulatedMutants = []mutant{
	{
		name: "compaction 5: take a notice for another version", file: "log/archive/base.go",
		text: "notice.Base.Version == root.Base.Version+1",
		with: "true",
	},
	{
		name: "compaction 7: serve what was read ahead under another base", file: "log/archive/reader.go",
		text: "c.root.Base.Version != read.Root.Base.Version",
		with: "false",
	},
	{
		name: "compaction 7: share a get with a reader at another base", file: "log/archive/plan.go",
		text: "c.leadsTo(offered)",
		with: "offered.end > 0",
	},
	{
		name: "compaction 7: read on from the base into the log", file: "log/archive/reader.go",
		text: "offset == c.root.CleanTo() ||",
		with: "",
	},
}
