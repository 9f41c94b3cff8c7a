// Package mutants breaks the production code on purpose, one rule at a time, to show that the tests
// notice. Nothing is written to the tree: each mutant is compiled through an overlay.
package mutants

// A mutant is one edit. Its text must occur exactly once in its file, below internal/.
type mutant struct {
	name, file string
	text, with string
	// likeliest is the package whose tests are tried first, if that is not the file's own.
	likeliest string
	// caughtBy, if it is set, is the only test that is tried. It is in the likeliest package.
	caughtBy string
}

// A suite is mutants, and the test of the simulator that must catch them, if one can.
type suite struct {
	simulation string
	mutants    []mutant
}

var suites = []suite{
	{"Steered", steeringMutants}, {"Believes", beliefMutants},
	{"Unserved", unservedMutants}, {"", outdatedMutants},
	{"Promises", mutants}, {"Atomic", partMutants}, {"Atomic", transactionMutants}, {"LastValue", compactionMutants}, {"", unsimulatedMutants}, {"", lossMutants},
	{"", earlyProducerMutants}, {"", placeMutants}, {"", mergingMutants},
	{"", virtualMutants},
}

var mutants = []mutant{
	{
		name: "rule 1: acknowledge a slot before earlier ones", file: "log/chain/owner.go",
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
		name: "rule 3: trust a seal without rechecking the checkpoint", file: "log/chain/takeover.go",
		text: "if err == nil && f.next().Before(newest) {",
		with: "if err == nil && f.next().Before(newest) && false {",
	},
	{
		name: "rule 4: collect closing seals", file: "log/chain/collect.go",
		text: "s.At.Slot == open.ClosingSeal",
		with: "s.At.Slot == open.ClosingSeal && false",
	},
	{
		name: "rule 4: collect ahead of the checkpoint", file: "log/chain/collect.go",
		text: "if older.Before(needed) {",
		with: "if false {",
	},
	{
		name: "rule 4: collect what is not packed", file: "log/chores/collect.go",
		text: "needed = s.OldestUnpacked()",
		with: "needed = s.Next",
	},
	{
		name: "pauses: delete records for a request from before one", file: "log/lane/lookup.go",
		text: "cmp.Or(failure, pause.PermitOf(ctx).Check())",
		with: "cmp.Or(failure, pause.PermitOf(context.Background()).Check())",
	},
	{
		name: "deduplication: store a retry again", file: "log/producers/verdict.go",
		text: "return Retry, offsetOf(last, i)",
		with: "return InOrder, int64(i)",
	},
	{
		name: "deduplication: leave producers out of checkpoints", file: "log/fold/checkpoint.go",
		text: "s.restoreProducers(c.Producers)",
		with: "",
	},
	{
		name: "order: let a batch overtake a producer's first", file: "log/producers/verdict.go",
		text: "case s.First == 0:",
		with: "case s.First == 0 || last == nil:",
	},
	{
		name: "deduplication: take a spilled producer for a new one", file: "log/lane/append.go",
		text: "last, inTable = a.recalled.Entry, false",
		with: "inTable = false",
	},
	{
		name: "deduplication: delete the parts that a checkpoint builds on", file: "log/fold/parts.go",
		text: "return len(root.Earlier) > 0 &&",
		with: "return false &&",
	},
	{
		name: "deduplication: let a retry go without its offset", file: "log/producers/search.go",
		text: "s.Finding, s.Offset, s.hi = Original, b.BaseOffset(), 0",
		with: "s.Finding, s.hi = LaterBatch, 0",
	},
	{
		name: "fresh answers: answer from memory", file: "log/chain/waiters.go",
		text: "func (o *Owner) Confirm(done func(error)) {",
		with: `func (o *Owner) Confirm(done func(error)) {
			if o.phase == owning && len(o.pending) == 0 && !o.changesLane() && len(o.draft.waiters) == 0 {
				o.Answer(Tell(done, nil))
				return
			}`,
	},
	{
		name: "fresh answers: count a probe that began before the question", file: "log/chain/owner.go",
		text: "o.effects.Outcomes = append(o.effects.Outcomes, o.draft.confirm(r.confirms)...)",
		with: `if !o.changesLane() {
			r.confirms = o.draft.arrived
		}
		o.effects.Outcomes = append(o.effects.Outcomes, o.draft.confirm(r.confirms)...)`,
	},
	{
		name: "fresh answers: look up without a confirmation", file: "log/lane/lookup.go",
		text: "Confirmed(ctx, host).LookUp(",
		with: "Finder(host.Sight).LookUp(",
	},
	{
		name: "fresh answers: call an offset out of range without a confirmation", file: "log/lane/lookup.go",
		text: "Confirmed(ctx, host).JudgeRanges(",
		with: "Finder(host.Sight).JudgeRanges(",
	},
	{
		name: "deletions: acknowledge a trim that a move has made void", file: "log/lane/lookup.go",
		text: "(err != nil || p.Start < d.Start)",
		with: "(err != nil || p.Start < 0)",
	},
	{
		name: "seeks: find an event that has been deleted", file: "log/lane/seek.go",
		text: "batch.Search(data, search.Start,",
		with: "batch.Search(data, 0,",
	},
	{
		name: "replicas: say that there is nothing more however late", file: "serve/replica/read.go",
		text: "case age <= MaxAge:",
		with: "case age < time.Hour/2:",
	},
	{
		name: "replicas: count from when an echo arrives", file: "serve/replica/feed.go",
		text: "r.feed.echoed = max(r.feed.echoed, time.Duration(m.Number))",
		with: "r.feed.echoed = now",
	},
	{
		name: "replicas: count from when a look ends", file: "serve/replica/store.go",
		text: "r.had(began)",
		with: "r.had(max(began, shell.Now()))",
	},
	{
		name: "replicas: go on across the gap between two feeds", file: "log/lane/shared.go",
		text: "s.log = s.log.Followed(bare)",
		with: "",
	},
	{
		name: "replicas: go back to an owner that is behind the store", file: "log/lane/shared.go",
		text: "s.log.state.Next.Before(bare.Next)",
		with: "s.log.state.Next.Epoch <= bare.Next.Epoch",
	},
	{
		name: "replicas: serve an offset past the end", file: "serve/replica/read.go",
		text: "live = live || !read.Cold()",
		with: `if read.Err == lane.ErrOutOfRange && read.Offset > read.End {
			read.Err = nil
		}
		live = live || !read.Cold()`,
	},
	{
		name: "replicas: answer about the latest without a confirmation", file: "serve/replica/replica.go",
		text: "return r.confirmed >= ticket",
		with: "return r.log.Next() != chain.Nowhere",
	},
	{
		name: "replicas: take an earlier confirmation for a later one", file: "serve/replica/feed.go",
		text: "r.confirmed = max(r.confirmed, m.Number)",
		with: "r.confirmed = r.ticket",
	},
	{
		name: "replicas: take an earlier look for a later question", file: "serve/replica/store.go",
		text: "max(r.confirmed, ticket)",
		with: "r.ticket",
	},
	{
		name: "replicas: serve from an owner that is behind its own answers", file: "serve/replica/set.go",
		text: "ahead = owned.Next.Before(next)",
		with: "ahead = owned.Next.Epoch < next.Epoch",
	},
	{
		name: "replicas: take a confirmation that has failed", file: "serve/feed/supply.go",
		text: "if s.confirming--; err == nil {",
		with: "if s.confirming--; true {",
	},
	{
		name: "forwarding: send a batch without idempotence again", file: "serve/forward/core.go",
		text: "return !e.sent || e.turnedAway || e.client.Batch.Idempotent()",
		with: "return true",
	},
	{
		name: "forwarding: read on from a link that has been replaced", file: "serve/forward/intake.go",
		text: "if i.serial < c.newest {",
		with: "if false {",
	},
	{
		name: "forwarding: take a batch that was meant for an earlier leader epoch", file: "log/lane/append.go",
		text: "a.Forwarded && a.LeaderEpoch <",
		with: "false && a.LeaderEpoch <",
	},
	{
		name: "forwarding: send the newest of what was held first", file: "serve/forward/core.go",
		text: "for q.waiting > 0 {",
		with: `if !q.last.out {
			c.send(q, q.last)
		}
		for q.waiting > 0 {`,
	},
	{
		name: "maps: call a gap out of order before its client insists", file: "log/lane/append.go",
		text: "if a.Insisted {",
		with: "if true {",
	},
	{
		name: "maps: take a batch from the route that its client has left", file: "log/order/fence.go",
		text: "f.ended = max(f.ended, f.routes[i].leaves)",
		with: "",
	},
	{
		name: "maps: forget the routes of an earlier owner", file: "log/order/legacy.go",
		text: "if end > 0 {",
		with: "if false {",
	},
	{
		name: "maps: take a spared client's batch whatever shows it to be late", file: "log/order/evidence.go",
		text: "if h.Sender.Unacked || e.excuses(b) {",
		with: "if true {",
	},
	{
		name: "doubt: deny a batch that a lost lane had taken", file: "log/lane/append.go",
		text: "o.Await(a.doubtful(nil))",
		with: "o.Await(a.outcome(nil))",
	},
	{
		name: "doubt: deny a batch that was sent to an earlier owner", file: "serve/forward/core.go",
		text: "e.inDoubt || e.ticket < q.link.gathered",
		with: "e.inDoubt",
	},
	{
		name: "deduplication: take other events for a retry", file: "log/producers/verdict.go",
		text: "case last.Digests[i] == s.Digest:",
		with: "default:",
	},
	{
		name: "replicas: take an empty slot for the end without rechecking the checkpoint", file: "log/chain/leap.go",
		text: "switch behind, err := f.Recheck(ctx); {",
		with: "switch behind, err := false, error(nil); {",
	},
	{
		name: "replicas: answer from a release that has been adopted", file: "log/fold/trace.go",
		text: "source.released && !t.moves.HasAdopted(source.release)",
		with: "source.released",
	},
	{
		name: "moves: adopt a release again", file: "log/fold/move.go",
		text: "if s.moves.HasAdopted(a.From) {",
		with: "if s.moves.HasAdopted(a.From) && len(a.Parcel.Partitions) > 0 && s.partitions[a.Parcel.Partitions[0].State.Partition] != nil {",
	},
	{
		name: "moves: finish once the first destination has adopted", file: "format/move.go",
		text: "return append([]LaneID{m.Outgoing.Lane}, m.AlsoTo...)",
		with: "return []LaneID{m.Outgoing.Lane}",
	},
	{
		name: "moves: take appends while releasing", file: "log/lane/append.go",
		text: " || o.frozen[p]",
		with: "",
	},
	{
		name: "moves: adopt a deleted topic", file: "log/lane/move.go",
		text: "return catalog.Deleted(p.State.Partition.Topic)",
		with: "return false",
	},
	{
		name: "moves: collect a release that is not adopted", file: "log/chores/collect.go",
		text: "release != nil && release.At.Before(needed)",
		with: "release != nil && false",
	},
	{
		name: "bounds: let a draft grow while the window is full", file: "log/lane/owner.go",
		text: "if o.draft.headBytes+headBytes > headRoom || o.draft.bytes+bodyBytes > bodyRoom {",
		with: "if o.draft.headBytes+headBytes > headRoom {",
	},
	{
		name: "bounds: count only a segment's body", file: "log/lane/owner.go",
		text: "if o.draft.headBytes+headBytes > headRoom || o.draft.bytes+bodyBytes > bodyRoom {",
		with: "if o.draft.bytes+bodyBytes > bodyRoom {",
	},
	{
		name: "retention: trust the store's clock to the millisecond", file: "log/archive/packer.go",
		text: "now.Add(store.DateGrain)",
		with: "now",
	},
	{
		name: "chores: take a page that cannot be read for one that leads nowhere", file: "log/archive/keeper.go",
		text: "return found || !done",
		with: "return found && done",
	},
	{
		name: "chores: report what another chore has deleted", file: "log/chores/chores.go",
		text: "if len(keys) == 0 ||",
		with: "if true ||",
	},
	{
		name: "names: look back past a name's own deletion", file: "catalog/names.go",
		text: "case change.Name == name:",
		with: "case false:",
	},
	{
		name: "verify: believe a state that may be out of date", file: "tools/verify/holdings.go",
		text: "return !known[found.key]",
		with: "return false",
	},
}
