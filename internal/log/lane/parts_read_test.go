package lane

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/part"
	"driftlog/internal/store"
)

// bodies is a [SharedMemory] that has only what it has been given.
type bodies map[format.LaneSlot][]byte

func (b bodies) Body(at format.LaneSlot) []byte { return b[at] }
func (b bodies) Load(fold.Load) error           { return nil }

func (bodies) Oldest(format.LaneID, format.Position) format.Position { return format.Position{} }

// A ledger runs transactions at random, and knows what read_committed must see.
type ledger struct {
	*stage
	random *rand.Rand
	owner  tenant
	memory bodies
	// open has each producer's part, and its batches' offsets.
	open   map[int64]part.Message
	events map[int64][]int64
	epochs map[int64]int16
	// visible are the offsets of committed events, and of those outside any transaction.
	visible []int64
	aborts  int
	reader  *archive.Reader
}

func newLedger(t *testing.T, seed uint64) *ledger {
	s := newStage(t)
	l := &ledger{
		stage: s, random: rand.New(rand.NewPCG(seed, 0)), memory: bodies{},
		open: map[int64]part.Message{}, events: map[int64][]int64{}, epochs: map[int64]int16{},
	}
	l.install(s.found())
	// With so small a cache, a search for aborts ends only by keeping what it has found.
	l.reader = archive.NewReader(t.Context(), archive.Index{Client: s, Cache: archive.NewIndexCache(64 << 10)}, 1<<20)
	return l
}

func (l *ledger) install(a *actor) {
	l.owner, a.bodies = a.tenant(), l.memory
	for a.collect(); len(a.said) > 0; a.said = a.said[1:] {
		a.tell(part.Enlisted, a.said[0])
	}
}

// step is one batch or one marker. Producer 0 has no transactions, and the higher a producer, the longer they are.
func (l *ledger) step() {
	a, producer := l.owner.actor, l.random.Int64N(6)
	enlist, open := l.open[producer]
	switch {
	case producer == 0:
		l.visible = append(l.visible, a.sendTo(payments, -1, 0, 0, 1).Offset)
	case open && l.random.IntN(1<<(producer*producer/4)) == 0:
		l.end(producer, enlist, l.random.IntN(2) == 0)
	default:
		sent := a.sendAs(inPart(producer, l.epochs[producer], int32(len(l.events[producer]))))
		if l.events[producer] = append(l.events[producer], sent.Offset); !open {
			l.open[producer] = a.enlistLast()
		}
	}
}

func (l *ledger) end(producer int64, enlist part.Message, commit bool) {
	if commit {
		l.owner.tell(part.Commit, enlist)
		l.visible = append(l.visible, l.events[producer]...)
	} else {
		l.owner.tell(part.Abort, enlist)
		l.aborts++
	}
	l.epochs[producer]++
	delete(l.open, producer)
	delete(l.events, producer)
}

func (l *ledger) write(steps int) {
	for range steps {
		if l.step(); l.random.IntN(4) == 0 {
			l.owner.finish(nil)
		}
	}
	l.owner.finish(nil)
}

// A source fills in one read from memory.
type source func(reads []Read, maxBytes int)

func (l *ledger) fromOwner(memory bodies) source {
	return func(reads []Read, maxBytes int) { l.owner.Read(memory, reads, maxBytes, true) }
}

func (l *ledger) fetch(from source, offset int64, maxBytes int) *Read {
	for {
		reads := []Read{{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Offset: offset, MaxBytes: maxBytes, Committed: true}}
		r, woken := &reads[0], make(chan struct{})
		if from(reads, maxBytes); r.Cold() {
			cold := archive.Fetch{Reads: []archive.Read{r.OfPacks()}, MaxBytes: maxBytes, AtLeastOne: true, Wake: func() { close(woken) }}
			l.reader.Read(cold)
			r.TakeCold(&cold.Reads[0])
		}
		if l.must(r.Err); !r.Loading {
			return r
		} else if !r.Cold() {
			l.Fatalf("offset %d is neither in memory nor in a pack", offset)
		}
		<-woken
	}
}

// check reads from an offset as Kafka's consumer does, for some fetches or else to the last stable offset.
func (l *ledger) check(from source, offset int64, maxBytes, fetches int) {
	l.Helper()
	stable := l.owner.State().Partition(payments).End
	for _, events := range l.events {
		stable = min(stable, events[0])
	}
	stable = max(stable, l.owner.State().Partition(payments).Start)
	var got []int64
	next := offset
	for ; fetches != 0; fetches-- {
		r := l.fetch(from, next, maxBytes)
		if r.Stable() != stable || (r.Bytes == 0) != (next >= stable) {
			l.Fatalf("a read at %d has %d bytes and is stable up to %d, want %d", next, r.Bytes, r.Stable(), stable)
		} else if r.Bytes == 0 {
			break
		}
		aborted := map[int64]bool{}
		for data := slices.Concat(r.Batches...); len(data) > 0; {
			b := batch.First(data)
			r.Aborts = slices.DeleteFunc(r.Aborts, func(abort format.Abort) bool {
				aborted[abort.Producer] = aborted[abort.Producer] || abort.First <= b.BaseOffset()
				return abort.First <= b.BaseOffset()
			})
			if data, next = data[len(b):], b.NextOffset(); b.Control() && !b.Commits() {
				delete(aborted, b.ProducerID())
			} else if !b.Control() && !(b.Transactional() && aborted[b.ProducerID()]) {
				got = append(got, b.BaseOffset())
			}
		}
	}
	want := slices.DeleteFunc(slices.Sorted(slices.Values(l.visible)), func(at int64) bool { return at < offset || at >= min(next, stable) })
	if !slices.Equal(got, want) {
		l.Fatalf("from offset %d, in fetches of %d bytes, read_committed sees\n%v, want\n%v", offset, maxBytes, got, want)
	}
}

// checkAll reads the whole log, and then a little from many places.
func (l *ledger) checkAll(from source) {
	l.Helper()
	p := l.owner.State().Partition(payments)
	l.check(from, p.Start, 1<<20, -1)
	for range 30 {
		l.check(from, p.Start+l.random.Int64N(p.End-p.Start+1), 1+l.random.IntN(1000), 4)
	}
}

func eachLedger(t *testing.T, story func(*ledger)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { story(newLedger(t, seed)) })
	}
}

func TestReadCommittedSeesTheSameInSegmentsAndInPacksThatAreStillInMemory(t *testing.T) {
	eachLedger(t, func(l *ledger) {
		for range 4 {
			l.write(300)
			l.checkAll(l.fromOwner(l.memory))
			l.must(l.owner.tryPack())
			l.checkAll(l.fromOwner(l.memory))
		}
		if kept := len(l.owner.State().Partition(payments).Parts.Aborts); kept >= l.aborts {
			l.Fatalf("the state still has all its %d aborts", kept)
		}
	})
}

func TestReadCommittedFindsAbortsManyPacksAndPagesAhead(t *testing.T) {
	eachLedger(t, func(l *ledger) {
		for range 300 {
			l.write(8)
			l.must(l.owner.tryPack())
		}
		if l.checkAll(l.fromOwner(bodies{})); l.owner.State().History().Root(payments).Refs[0].Level == format.SectionLevel {
			l.Fatal("there is no page")
		}
		p, root := l.owner.State().Partition(payments), l.owner.State().History().Root(payments)
		if all, err := l.reader.Index().Aborts(l.Context(), store.Live, root, p.Parts, 0, p.End); err != nil || len(all) != l.aborts {
			l.Fatalf("the index has %d of %d aborts: %v", len(all), l.aborts, err)
		}
	})
}

func TestAbortsOutlastMergesAndRewrites(t *testing.T) {
	eachLedger(t, func(l *ledger) {
		l.owner.Place(format.Placement{CatalogSlots: 2, Partitions: []format.Partition{busy}})
		l.owner.flush()
		for range 16 {
			l.write(60)
			for range 200 {
				l.owner.sendTo(busy, -1, 0, 0, 1)
			}
			l.owner.flush()
			l.must(l.owner.tryPack())
		}
		inTurn := func(chore func()) { chore() }
		if merged, err := l.owner.Merge(l.Context(), inTurn); err != nil || merged == 0 {
			l.Fatalf("%d packs are merged: %v", merged, err)
		}
		l.checkAll(l.fromOwner(bodies{}))

		end := l.owner.State().Partition(busy).End
		l.owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: busy, Start: end, KeptFrom: end}}})
		_, _, err := l.owner.Sweep(l.Context())
		l.must(err)
		if rewritten, _, err := l.owner.Rewrite(l.Context(), inTurn); err != nil || rewritten == 0 {
			l.Fatalf("%d packs are rewritten: %v", rewritten, err)
		}
		l.checkAll(l.fromOwner(bodies{}))
	})
}

func TestAbortsAndOpenPartsGoWithTheirPartition(t *testing.T) {
	for name, handOn := range handOn {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t, 0)
			l.write(700)
			l.must(l.owner.tryPack())
			l.install(l.successor()) // since a move packs with chores of its own
			l.write(700)
			l.install(handOn(l.stage, l.owner.actor))
			l.write(100)
			l.checkAll(l.fromOwner(l.memory))
		})
	}
}

func TestAReplicaThatLeapsOverPacksServesNoAbortedEvent(t *testing.T) {
	eachLedger(t, func(l *ledger) {
		replica := NewSharedLog(0, l.memory)
		for range 3 {
			l.write(300)
			l.leap(replica)
			l.checkAll(func(reads []Read, maxBytes int) { replica.Read(reads, maxBytes, true) })
			l.write(500)
			l.must(l.owner.tryPack())
			l.owner.checkpoint()
			lent, err := fold.Borrow(0, l.owner.State().Bare().Lend())
			l.must(err)
			replica.Offer(lent)
			l.checkAll(func(reads []Read, maxBytes int) { replica.Read(reads, maxBytes, true) })
		}
		l.write(100)
		p, err := l.owner.Sight(payments, AnyLeaderEpoch)
		l.must(err)
		l.checkAll(func(reads []Read, maxBytes int) {
			if reads[0].SetRange(&p.PartitionState); reads[0].Offset < reads[0].Limit() {
				ReadSighted(l.memory, &reads[0], &p, maxBytes, true)
			}
		})
	})
}

func TestAbortsArePackedEvenIfTheirSegmentCannotBeRead(t *testing.T) {
	l := newLedger(t, 0)
	for range 8 {
		for range 100 {
			l.step()
		}
		l.owner.finish(nil)
	}
	l.owner.checkpoint()
	key := format.SlotKey(0, l.owner.State().OldestUnpacked())
	segment, err := l.bucket.Get(t.Context(), key, store.Range{})
	l.must(err)
	l.must(l.bucket.Delete(t.Context(), []string{key}))
	l.install(l.successor())
	if l.owner.tryPack(); l.owner.tryPack() != nil || len(l.owner.State().SetAside()) != 1 {
		t.Fatal("the segment has no stand-in")
	}
	l.must(l.bucket.Put(t.Context(), key, [][]byte{segment}))
	l.checkAll(l.fromOwner(bodies{}))
}

func TestATrimMayPassAnOpenPartWhoseRestStaysHidden(t *testing.T) {
	eachLedger(t, func(l *ledger) {
		for range 10 {
			l.write(100)
			start := l.owner.State().Partition(payments).End - 5
			l.owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: start}}})
			l.checkAll(l.fromOwner(l.memory))
			for producer := range int64(6) {
				if enlist, open := l.open[producer]; open {
					l.end(producer, enlist, false)
				}
			}
			l.write(5)
			l.checkAll(l.fromOwner(l.memory))
			_, err := l.owner.Pack(l.Context(), chores.MovePackBytes, chores.MovePackBytes)
			l.must(err)
			l.checkAll(l.fromOwner(bodies{}))
		}
	})
}

func TestForReadCommittedTheLogEndsAtTheFirstOpenPart(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.send(-1, 0, 0, 1)
	owner.transact(0, 0)
	owner.flush()
	latest := []*Lookup{{Partition: payments, Question: Latest}, {Partition: payments, Question: Latest, Committed: true}}
	if Finder(owner.Sight).LookUp(t.Context(), nil, latest); latest[0].Offset != 2 || latest[1].Offset != 1 {
		t.Fatalf("it ends at %d, and for read_committed at %d", latest[0].Offset, latest[1].Offset)
	}
}

func TestForReadCommittedASeekByTimeFindsNothingFromTheFirstOpenPartOn(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for offset := range int64(3) {
		draft, id := batchtest.Draft(batchtest.Events(nil)...), ""
		if draft.FirstTimestamp, draft.MaxTimestamp = 10*offset, 10*offset; offset == 1 {
			draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence, id = 0x10, 7, 0, 0, "ledger"
		}
		owner.sendAs(Append{Batch: batchtest.Seal(draft), TransactionalID: id, RaisesEpochs: true})
	}
	enlist := owner.enlistLast()
	owner.finish(nil)
	want := func(committed bool, offsets ...int64) {
		t.Helper()
		for i, offset := range offsets {
			q := &Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: AtTime, Argument: 10 * int64(i), Committed: committed}
			if LookUp(t.Context(), asked{owner}, asked{owner}, []*Lookup{q}); q.Err != nil || q.Offset != offset {
				t.Errorf("time %d is at offset %d, want %d, with read_committed %v: %v", q.Argument, q.Offset, offset, committed, q.Err)
			}
		}
	}
	want(false, 0, 1, 2)
	want(true, 0, -1, -1)
	owner.tell(part.Commit, enlist)
	owner.finish(nil)
	want(true, 0, 1, 2)
}

func TestASeekByTimeFindsAnEventAndNotAMarker(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.clients.Began = time.UnixMilli(1000)
	for i := range int64(3) {
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.FirstTimestamp, draft.MaxTimestamp = 10*i, 10*i
		draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 0x10, 7, 0, int32(i)
		owner.sendAs(Append{Batch: batchtest.Seal(draft), TransactionalID: "ledger", RaisesEpochs: true, Sender: Sender{Connected: owner.clients.Began}})
		owner.tell(part.Commit, owner.enlistLast())
		owner.finish(nil)
	}
	for seek, want := range map[Lookup]int64{{Question: AtTime, Argument: 20}: 4, {Question: AtTime, Argument: 21}: -1, {Question: NewestTime}: 4} {
		q := &Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: seek.Question, Argument: seek.Argument}
		if LookUp(t.Context(), asked{owner}, asked{owner}, []*Lookup{q}); q.Err != nil || q.Offset != want {
			t.Errorf("got %+v, want offset %d", q, want)
		}
	}
}
