// Package mutants breaks the production code on purpose, one rule at a time, to show that the tests
// notice. Nothing is written to the tree: each mutant is compiled through an overlay.
package mutants

// A mutant is one edit. Its text must occur exactly once in its file, below internal/.
type mutant struct {
	name, file string
	text, with string
}

var mutants = []mutant{
	{
		name: "rule 1: acknowledge a slot before earlier ones", file: "chain/owner.go",
		text: "for len(o.pending) > 0 && o.pending[0].decision != nil {",
		with: `if f := o.pending[r.slot-o.state.Next.Slot]; result.Won {
			o.effects.Outcomes, f.waiters = append(o.effects.Outcomes, f.waiters...), nil
		}
		for len(o.pending) > 0 && o.pending[0].decision != nil {`,
	},
	{
		name: "rule 2: take a 412 for our own retry", file: "store/call.go",
		text: "c.next = ReadBack",
		with: "return Result{Won: true}, true",
	},
	{
		name: "rule 3: trust a seal without rechecking the checkpoint", file: "chain/takeover.go",
		text: "if err == nil && f.next().Before(newest) {",
		with: "if err == nil && f.next().Before(newest) && false {",
	},
	{
		name: "rule 4: collect closing seals", file: "chain/collect.go",
		text: "s.At.Slot == open.ClosingSeal",
		with: "s.At.Slot == open.ClosingSeal && false",
	},
	{
		name: "rule 4: collect ahead of the checkpoint", file: "chain/collect.go",
		text: "if older.Before(needed) {",
		with: "if false {",
	},
	{
		name: "rule 4: collect what is not packed", file: "chores/collect.go",
		text: "needed = s.OldestUnpacked()",
		with: "needed = s.Next",
	},
	{
		name: "deduplication: store a retry again", file: "producers/verdict.go",
		text: "return Retry, offsetOf(last, i)",
		with: "return InOrder, int64(i)",
	},
	{
		name: "deduplication: leave producers out of checkpoints", file: "fold/checkpoint.go",
		text: "s.restoreProducers(c.Producers)",
		with: "",
	},
	{
		name: "order: let a batch overtake a producer's first", file: "producers/verdict.go",
		text: "case s.First == 0:",
		with: "case s.First == 0 || last == nil:",
	},
	{
		name: "deduplication: take a spilled producer for a new one", file: "lane/append.go",
		text: "last, inTable = a.recalled.Entry, false",
		with: "inTable = false",
	},
	{
		name: "deduplication: delete the parts that a checkpoint builds on", file: "fold/parts.go",
		text: "return len(root.Earlier) > 0 &&",
		with: "return false &&",
	},
	{
		name: "deduplication: let a retry go without its offset", file: "producers/search.go",
		text: "s.Finding, s.Offset, s.hi = Original, b.BaseOffset(), 0",
		with: "s.Finding, s.hi = LaterBatch, 0",
	},
	{
		name: "fresh answers: answer from memory", file: "chain/waiters.go",
		text: "func (o *Owner) Confirm(done func(error)) {",
		with: `func (o *Owner) Confirm(done func(error)) {
			if o.phase == owning && len(o.pending) == 0 && !o.changesLane() && len(o.draft.waiters) == 0 {
				o.Answer(Tell(done, nil))
				return
			}`,
	},
	{
		name: "fresh answers: count a probe that began before the question", file: "chain/owner.go",
		text: "o.effects.Outcomes = append(o.effects.Outcomes, o.draft.confirm(r.confirms)...)",
		with: `if !o.changesLane() {
			r.confirms = o.draft.arrived
		}
		o.effects.Outcomes = append(o.effects.Outcomes, o.draft.confirm(r.confirms)...)`,
	},
	{
		name: "fresh answers: look up without a confirmation", file: "lane/lookup.go",
		text: "confirmed(ctx, host).LookUp(",
		with: "Finder(host.Sight).LookUp(",
	},
	{
		name: "fresh answers: call an offset out of range without a confirmation", file: "lane/lookup.go",
		text: "confirmed(ctx, host).JudgeRanges(",
		with: "Finder(host.Sight).JudgeRanges(",
	},
	{
		name: "deletions: acknowledge a trim that a move has made void", file: "lane/lookup.go",
		text: "(err != nil || p.Start < d.Start)",
		with: "(err != nil || p.Start < 0)",
	},
	{
		name: "seeks: find an event that has been deleted", file: "lane/seek.go",
		text: "batch.Search(data, search.Start,",
		with: "batch.Search(data, 0,",
	},
	{
		name: "copies: serve however late", file: "feed/copy.go",
		text: "return c.Has(now - MaxStaleness)",
		with: "return c.echoed != longAgo",
	},
	{
		name: "copies: count from when an echo arrives", file: "feed/copy.go",
		text: "c.echoed = max(c.echoed, time.Duration(m.Number))",
		with: "c.echoed = now",
	},
	{
		name: "copies: go on across the gap between two feeds", file: "feed/copy.go",
		text: "c.log = c.log.Followed(state)",
		with: "",
	},
	{
		name: "copies: serve an offset past the end", file: "feed/copy.go",
		text: "live = live || !r.Cold()",
		with: `if r.Err == lane.ErrOutOfRange && r.Offset > r.End {
			r.Err = nil
		}
		live = live || !r.Cold()`,
	},
	{
		name: "copies: answer about the latest without a confirmation", file: "feed/copy.go",
		text: "return c.confirmed >= ticket",
		with: "return c.log != nil",
	},
	{
		name: "copies: take an earlier confirmation for a later one", file: "feed/copy.go",
		text: "c.confirmed = max(c.confirmed, m.Number)",
		with: "c.confirmed = c.ticket",
	},
	{
		name: "forwarding: send a batch without idempotence again", file: "forward/core.go",
		text: "return !e.sent || e.client.Batch.Idempotent()",
		with: "return true",
	},
	{
		name: "forwarding: read on from a link that has been replaced", file: "forward/intake.go",
		text: "if i.serial < c.newest {",
		with: "if false {",
	},
	{
		name: "forwarding: take a batch that was meant for an earlier leader epoch", file: "lane/append.go",
		text: "a.Forwarded && a.LeaderEpoch <",
		with: "false && a.LeaderEpoch <",
	},
	{
		name: "forwarding: send the newest of what was held first", file: "forward/core.go",
		text: "for q.waiting > 0 {",
		with: `if !q.last.out {
			c.send(q, q.last)
		}
		for q.waiting > 0 {`,
	},
	{
		name: "maps: call a gap in a forwarded producer's batches out of order", file: "forward/wire.go",
		text: "Reconnected: true,",
		with: "",
	},
	{
		name: "maps: call a gap out of order at the owner itself", file: "forward/core.go",
		text: "e.copy.Reconnected || c.shared",
		with: "e.copy.Reconnected",
	},
	{
		name: "mirrors: take an empty slot for the end without rechecking the checkpoint", file: "chain/leap.go",
		text: "switch behind, err := f.Recheck(ctx); {",
		with: "switch behind, err := false, error(nil); {",
	},
	{
		name: "mirrors: answer from a release that has been adopted", file: "fold/mirror.go",
		text: "released && !image.state.moves.HasAdopted(source.release())",
		with: "released",
	},
	{
		name: "moves: adopt a release again", file: "fold/move.go",
		text: "if s.moves.HasAdopted(a.From) {",
		with: "if s.moves.HasAdopted(a.From) && len(a.Parcel.Partitions) > 0 && s.partitions[a.Parcel.Partitions[0].State.Partition] != nil {",
	},
	{
		name: "moves: take appends while releasing", file: "lane/append.go",
		text: " || o.frozen[p]",
		with: "",
	},
	{
		name: "moves: adopt a deleted topic", file: "lane/move.go",
		text: "return catalog.Deleted(p.State.Partition.Topic)",
		with: "return false",
	},
	{
		name: "moves: collect a release that is not adopted", file: "chores/collect.go",
		text: "release != nil && release.At.Before(needed)",
		with: "release != nil && false",
	},
	{
		name: "bounds: let a draft grow while the window is full", file: "lane/owner.go",
		text: "if o.draft.headBytes+headBytes > headRoom || o.draft.bytes+bodyBytes > bodyRoom {",
		with: "if o.draft.headBytes+headBytes > headRoom {",
	},
	{
		name: "bounds: count only a segment's body", file: "lane/owner.go",
		text: "if o.draft.headBytes+headBytes > headRoom || o.draft.bytes+bodyBytes > bodyRoom {",
		with: "if o.draft.bytes+bodyBytes > bodyRoom {",
	},
	{
		name: "retention: trust the store's clock to the millisecond", file: "archive/packer.go",
		text: "now.Add(clockGrain)",
		with: "now",
	},
	{
		name: "chores: take a page that cannot be read for one that leads nowhere", file: "archive/keeper.go",
		text: "return found || !done",
		with: "return found && done",
	},
	{
		name: "chores: report what another chore has deleted", file: "chores/chores.go",
		text: "if len(keys) == 0 ||",
		with: "if true ||",
	},
	{
		name: "names: look back past a name's own deletion", file: "catalog/names.go",
		text: "case change.Name == name:",
		with: "case false:",
	},
	{
		name: "verify: believe a state that may be out of date", file: "verify/holdings.go",
		text: "return !known[found.key]",
		with: "return false",
	},
}
