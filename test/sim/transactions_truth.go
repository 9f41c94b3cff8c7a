package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// A ledger is the [truth] of transactions. It knows nothing of shards or messages: only what clients asked, what they were
// answered, and which batches and markers have landed. Each of those is evidence of a transaction's fate, and all must agree.
type ledger struct {
	txns []*txn
	// writes are by their first timestamp, which no two share.
	writes map[int64]*write
	// parts are in the order of their first offsets.
	parts map[format.Partition][]*truePart
	// lastOpened is for [world.noteCommit].
	lastOpened map[partStart]int64
}

func newLedger() ledger {
	return ledger{writes: map[int64]*write{}, parts: map[format.Partition][]*truePart{}, lastOpened: map[partStart]int64{}}
}

type fate string

const undecided, committed, aborted fate = "", "committed", "aborted"

// A txn is one transaction, as its producer means it.
type txn struct {
	number  int
	worker  *worker
	epoch   transaction.Epoch
	beganAt time.Duration
	writes  []*write
	// It has consumed an input from one offset up to another, unless that is nil.
	input    *input
	from, to int64

	// wish is what its EndTxn asks, and ends counts the successes of that.
	wish fate
	ends int
	// toldAt is when a part first heard that it commits. outrun says that its worker has gone on without an answer.
	toldAt time.Duration
	outrun bool
	// fate is as the first evidence has it.
	fate     fate
	evidence string

	// added says that an Add request has succeeded, and unswept that a zombie's did after an abort.
	added, unswept bool
	addedAtZombie  bool
	// stopped ends its tasks. refusal is the first error that it cannot commit after.
	stopped bool
	refusal error
}

func (x *txn) String() string {
	return fmt.Sprintf("transaction %d of %s in epoch %d", x.number, x.worker.id.name, x.epoch.Number)
}

// A write is a transaction's batch.
type write struct {
	txn       *txn
	partition format.Partition
	bytes     batch.Batch
	// draft has only its events.
	draft kmsg.RecordBatch
	// reuses says that an aborted batch of its epoch may have had its sequence.
	reuses, acked bool
	// offset is where the truth has it, if it has a part.
	offset int64
	part   *truePart
}

func (b *write) String() string {
	return fmt.Sprintf("batch %d of %v, for %v", b.bytes.BaseSequence(), b.txn, b.partition)
}

// A truePart is a producer's batches between two of its markers.
type truePart struct {
	producer      int64
	first, marker int64
	openedBy      ownerID
	writes        []*write
	fate          fate
}

// An input is the partition that a job consumes.
type input struct {
	partition format.Partition
	// consumed are the transactions that have committed offsets of it, and end the greatest of those.
	consumed []*txn
	end      int64
	// answered is the greatest whose EndTxn has succeeded. Not even an OffsetFetch that asks for no stable offset may give less.
	answered int64
}

func (l *ledger) openPart(p format.Partition, producer int64) *truePart {
	for _, part := range slices.Backward(l.parts[p]) {
		if part.producer == producer && part.fate == undecided {
			return part
		} else if part.producer == producer {
			break
		}
	}
	return nil
}

// stableAt is what a partition's last stable offset was when it had some bounds.
func (l *ledger) stableAt(p format.Partition, start, end int64) int64 {
	for _, part := range l.parts[p] {
		if part.first < end && (part.fate == undecided || part.marker >= end) {
			return max(start, part.first)
		}
	}
	return end
}

// settle takes evidence of a transaction's fate.
func (w *world) settle(x *txn, f fate, evidence string) {
	switch {
	case f == committed && x.wish != committed:
		w.failf("aborted write commits: %v did not ask to, but %s", x, evidence)
	case x.fate == f:
		return
	case x.fate != undecided:
		w.failf("torn: %v is %s, since %s, and %s, since %s", x, x.fate, x.evidence, f, evidence)
	}
	w.tracef("truth: %v is %s, since %s", x, f, evidence)
	if x.fate, x.evidence = f, evidence; f == aborted || x.input == nil || w.truth.catalog.Deleted(x.input.partition.Topic) {
		return
	}
	for _, other := range x.input.consumed {
		if other.from < x.to && x.from < other.to {
			w.failf("processed twice: %v commits offsets %d to %d of its input, and %v has %d to %d", x, x.from, x.to, other, other.from, other.to)
		}
	}
	x.input.consumed, x.input.end = append(x.input.consumed, x), max(x.input.end, x.to)
}

// judgeOver is for a transaction whose successor has been let begin. No takeover may be able to forget a marker of it.
func (w *world) judgeOver(x *txn, evidence string) {
	for _, b := range x.writes {
		if b.acked && !w.truth.catalog.Deleted(b.partition.Topic) && (b.part == nil || b.part.fate == undecided) {
			w.failf("early answer: %s, but the store has no marker for %v", evidence, b)
		}
	}
	if x.input != nil && x.fate == committed {
		x.input.answered = max(x.input.answered, x.to)
	}
}

// appendTransactional is [truth.append] for a transaction's batch or marker.
func (t *truth) appendTransactional(p format.Partition, b batch.Batch, by ownerID) {
	l, open := t.log(p), t.transactions.openPart(p, b.ProducerID())
	switch {
	case l.lane != by.lane:
		t.failf("two owners: lane %d appends to %v, which is on lane %d", by.lane, p, l.lane)
	case b.BaseOffset() != l.end:
		t.failf("offsets not dense: %v ends at %d, and is given a batch at %d", p, l.end, b.BaseOffset())
	case b.Control():
		t.closePart(p, open, b, by)
	default:
		t.addToPart(p, open, b, by)
	}
	t.leads(p, b.LeaderEpoch(), by)
	l.end = b.NextOffset()
}

func (t *truth) addToPart(p format.Partition, open *truePart, b batch.Batch, by ownerID) {
	const placedBytes = 16
	ts := t.transactions
	sent := ts.writes[b.FirstTimestamp()]
	t.tracef("truth: %v is at offset %d, by %v", sent, b.BaseOffset(), by)
	switch {
	case sent == nil || sent.partition != p || string(b[placedBytes:]) != string(sent.bytes[placedBytes:]):
		t.failf("torn: offset %d of %v holds what nobody sent there", b.BaseOffset(), p)
	case sent.part != nil:
		t.failf("duplicate: %v is at offsets %d and %d", sent, sent.offset, b.BaseOffset())
	case open == nil:
		t.note(lateBatchAborted, sent.txn.ends > 0)
		open = &truePart{producer: b.ProducerID(), first: b.BaseOffset(), openedBy: by}
		ts.parts[p] = append(ts.parts[p], open)
	}
	sent.offset, sent.part, open.writes = b.BaseOffset(), open, append(open.writes, sent)
}

func (t *truth) closePart(p format.Partition, open *truePart, marker batch.Batch, by ownerID) {
	if open == nil {
		t.failf("stray marker: offset %d of %v closes nothing", marker.BaseOffset(), p)
	}
	if open.marker, open.fate = marker.BaseOffset(), aborted; marker.Commits() {
		open.fate = committed
	}
	evidence := fmt.Sprintf("its part from offset %d of %v is marked %s at %d", open.first, p, open.fate, open.marker)
	t.tracef("truth: producer %d: %s, by %v", open.producer, evidence, by)
	for _, b := range open.writes {
		t.settle(b.txn, open.fate, evidence)
	}
	if open.fate == committed {
		t.note(committedAcrossOwners, by != open.openedBy)
		x := open.writes[0].txn
		if meant := slices.DeleteFunc(slices.Clone(x.writes), func(b *write) bool { return b.partition != p }); !slices.Equal(meant, open.writes) {
			t.failf("torn: %v wrote %v, but what commits is %v", x, meant, open.writes)
		}
	}
}

// noteRelease is told of each partition that leaves a lane.
func (t *truth) noteRelease(state *format.PartitionState) {
	if t.transactions != nil {
		t.note(partMoved, len(state.Parts.Open) > 0)
	}
}

// readsCommitted chooses a reader's isolation level.
func (w *world) readsCommitted() bool { return w.transactions != nil && w.chance(0.8) }

// fetchCommitted reads from anywhere in a partition.
func (t *ownership) fetchCommitted(p format.Partition) {
	if state := t.state().Partition(p); state != nil {
		offset := state.Start + t.Int64N(1+state.End-state.Start)
		reads := []lane.Read{{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Offset: offset, MaxBytes: oneOf(t.world, 1, 500, 1<<20), Committed: true}}
		t.owner.Read(t, reads, reads[0].MaxBytes, true)
		t.judgeRead(&reads[0])
	}
}

// judgeCommitted is [node.judgeRead] for read_committed, once the range has been checked.
func (n *node) judgeCommitted(r *lane.Read) (next int64) {
	stable := n.transactions.stableAt(r.Partition, r.Start, r.End)
	if r.Stable() != stable {
		n.failf("wrong stable offset: %v says that offsets %d to %d of %v are stable up to %d, and not %d", n, r.Start, r.End, r.Partition, r.Stable(), stable)
	}
	n.truth.log(r.Partition).toldStable = max(n.truth.log(r.Partition).toldStable, stable)
	if r.Cold() && r.Offset < r.Packs().CleanTo() { // a base has only committed events, and a read ends with it
		r.Committed = false
		return n.judgeRead(r)
	}
	if r.Cold() && !n.readCommittedPacks(r) {
		return r.Offset
	}
	next = r.Offset
	for _, data := range r.Batches {
		next = n.truth.shown(r.Partition, next, data)
	}
	n.note(readStopped, next == stable && stable < r.End && next > r.Offset)
	n.note(startsInPart, stable == r.Start && stable < r.End && r.Start > 0)
	if next > max(stable, r.Offset) {
		n.failf("unstable read: %v gives %v up to offset %d, and it is stable up to %d", n, r.Partition, next, stable)
	}
	n.judgeAborts(n.name, r.Partition, r.Offset, next, r.Aborts)
	return next
}

// readCommittedPacks stands in for [archive.Reader], which has goroutines. It reports whether the packs were still there.
func (n *node) readCommittedPacks(r *lane.Read) bool {
	cold := r.OfPacks()
	reader, limit := partitionReader{index: n.index, state: format.PartitionState{Partition: r.Partition}, root: cold.Root}, cmp.Or(cold.Stable, r.End)
	err := reader.read(r.Offset, r.Offset+oneOf[int64](n.world, 1, 20), func(data []byte, _ bool) {
		pieces, bytes, _ := batch.Take(cold.Batches, batch.Before(batch.From(data, r.Offset), limit), len(data), false)
		cold.Batches, cold.Bytes = pieces, cold.Bytes+bytes
	})
	if err == nil {
		cold.Aborts, err = n.index.Aborts(background, store.CatchUp, cold.Root, format.Parts{AbortsFrom: cold.AbortsBefore}, r.Offset, batch.Next(cold.Batches, r.Offset))
	}
	if err != nil && !errors.Is(err, archive.ErrMissing) {
		n.failf("wrong read: %v cannot read offset %d of %v from packs: %v", n, r.Offset, r.Partition, err)
	}
	n.note(committedFromPacks, err == nil && cold.Bytes > 0)
	n.note(abortsFromPacks, err == nil && len(cold.Aborts) > 0)
	r.TakeCold(&cold)
	return err == nil
}

// judgeAborts reads some offsets as Kafka's clients do. From an abort's first offset on they drop its producer's batches, up to an abort marker.
func (w *world) judgeAborts(source string, p format.Partition, from, to int64, aborts []format.Abort) {
	aborts = slices.SortedFunc(slices.Values(aborts), func(a, b format.Abort) int { return cmp.Compare(a.First, b.First) })
	w.note(abortBegunEarlier, len(aborts) > 0 && aborts[0].First < from && from < to)
	dropping := map[int64]bool{}
	for _, b := range w.truth.log(p).from(from) {
		if b.BaseOffset() >= to || from >= to {
			return
		}
		for ; len(aborts) > 0 && aborts[0].First < b.NextOffset(); aborts = aborts[1:] {
			dropping[aborts[0].Producer] = true
		}
		if b.Control() && !b.Commits() {
			delete(dropping, b.ProducerID())
		}
		if b.Control() || !b.Transactional() {
			continue
		}
		switch sent := w.transactions.writes[b.FirstTimestamp()]; {
		case w.note(abortedDropped, dropping[b.ProducerID()]) && sent.part.fate != aborted:
			w.failf("lost read: a reader of offsets %d to %d at %s drops %v, which is not aborted", from, to, source, sent)
		case !dropping[b.ProducerID()] && sent.part.fate != committed:
			w.failf("aborted read: a reader of offsets %d to %d at %s takes %v, which is not committed", from, to, source, sent)
		}
	}
}

// askStable adds a question about the last stable offset to some others. It returns what judges the answer.
func (q question) askStable(lookups *[]*lane.Lookup) (judge func()) {
	if q.transactions == nil {
		return func() {}
	}
	ts, stable := q.transactions, q.lookup(lane.Latest, 0)
	stable.Committed, *lookups = true, append(*lookups, stable)
	return func() {
		if now := ts.stableAt(q.partition, q.log.start, q.log.end); stable.Err == nil && (stable.Offset < q.stable || stable.Offset > now) {
			q.failf("wrong stable offset: %v%s gives %d for %v, after others gave %d, and it is %d", q.node, q.of, stable.Offset, q.partition, q.stable, now)
		} else if stable.Err == nil {
			q.note(stableListed, stable.Offset < q.end)
			q.log.toldStable = max(q.log.toldStable, stable.Offset)
		}
	}
}

// judgeOffset checks a group's offset in an input. A stable one must not be behind what was known to be committed when it was asked for.
func (w *world) judgeOffset(source string, in *input, commits []group.Commit, atLeast int64) (offset int64) {
	if len(commits) > 0 {
		offset = commits[0].Offset
		var number int
		_, _ = fmt.Sscan(commits[0].Metadata, &number)
		x := w.transactions.txns[number]
		if w.settle(x, committed, fmt.Sprintf("%s gives its offset", source)); offset != x.to {
			w.failf("torn: %v consumed its input up to offset %d, but has committed %d", x, x.to, offset)
		}
	}
	if offset < atLeast && !w.truth.catalog.Deleted(in.partition.Topic) {
		w.failf("lost commit: %s gives the offset %d of %v, after %d was committed", source, offset, in.partition, atLeast)
	}
	return offset
}

// unfinished names a client that is still at work, or a part that is still open.
func (w *world) unfinished() string {
	for _, j := range w.transactions.jobs {
		if len(j.workers) > 0 {
			return fmt.Sprintf("a producer of %s still waits", j.workers[0].id.name)
		}
	}
	for _, p := range w.truth.partitions() {
		for _, part := range w.transactions.parts[p] {
			if part.fate == undecided {
				return fmt.Sprintf("the part of %v is still open", part.writes[0])
			}
		}
	}
	return ""
}

// auditParts checks that the bucket gives a new node a partition's open parts and all its aborts.
func (w *world) auditParts(reader partitionReader) {
	if w.transactions == nil {
		return
	}
	state := reader.state
	var found, open []int64
	for _, part := range state.Parts.Open {
		found = append(found, part.First)
	}
	for _, part := range w.transactions.parts[state.Partition] {
		if part.fate == undecided {
			open = append(open, part.first)
		}
	}
	from := max(state.Start, reader.root.CleanTo())
	aborts, err := reader.index.Aborts(background, store.CatchUp, reader.root, state.Parts, from, state.Stable())
	if err != nil || !slices.Equal(found, open) {
		w.failf("lost parts: %v has parts open from offsets %v, but the bucket has %v: %v", state.Partition, open, found, err)
	}
	w.judgeAborts("the bucket", state.Partition, from, state.Stable(), aborts)
}

// A tenancy is a shard's machines, loaded from the bucket only to be asked.
type tenancy struct {
	groups *group.Coordinator
	ids    *transaction.Coordinator
}

func loadShard(id format.Shard, states []*fold.State) tenancy {
	var records map[string][]byte
	for _, state := range states {
		if held := state.Records(id); held != nil {
			records = held
		}
	}
	host := shard.NewHost(shard.Config{StoreTime: func() time.Time { return time.Time{} }, Logger: silent})
	loaded := tenancy{group.NewCoordinator(host, group.Config{}), transaction.NewCoordinator(host, transaction.Config{})}
	host.Open(id, records, unopposed{})
	return loaded
}

// unforgotten names what the bucket should no longer have on record, now that every transaction is over. It judges the groups' last offsets too.
func (w *world) unforgotten() string {
	_, states := w.audit()
	for _, j := range w.transactions.jobs {
		if j.input == nil {
			continue
		}
		commits := must(loadShard(format.ShardOf(j.name), states).groups.Fetch(j.fetchRequest(j.input, true)).Wait(background))
		if len(commits) > 0 && commits[0].Unstable {
			return j.name + " has an offset pending"
		}
		w.judgeOffset("the bucket", j.input, commits, j.input.end)
	}
	for _, id := range w.transactions.ids {
		census := loadShard(format.ShardOf(id.name), states).ids.Census()
		if census.Unmarked > 0 || census.Open > 0 && !slices.ContainsFunc(w.transactions.ids, id.outlasts) {
			return fmt.Sprintf("the shard of %s has %+v", id.name, census)
		}
	}
	return ""
}

// outlasts reports whether an id of the same shard may keep a part that never landed for longer than a run.
func (id *transactionalID) outlasts(other *transactionalID) bool {
	return format.ShardOf(other.name) == format.ShardOf(id.name) && other.timeout > longestTimeout
}
