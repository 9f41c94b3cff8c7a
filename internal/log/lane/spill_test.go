package lane

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// answerRecalls has the store answer whatever the owner has asked, and what that leads to.
func (a *actor) answerRecalls() {
	work := a.newChores(nil)
	for a.collect(); len(a.recalls) > 0; a.collect() {
		r := a.recalls[0]
		if a.recalls = a.recalls[1:]; a.consult(r) {
			work.Search(a.stage.Context(), r)
		}
		a.Recalled(r)
	}
}

func (a *actor) consult(r *producers.Recall) (search bool) {
	return r.Consult(func() (*format.Spill, error) {
		return producers.ReadSpill(a.stage.Context(), a.stage, store.Live, r.Partition, r.Spill)
	})
}

// finish gives appends all that they wait for.
func (a *actor) finish(s *sent) *sent {
	for a.answerRecalls(); a.unsettled(); {
		a.flush()
	}
	return s
}

// spillAll empties the tables, as if there were no memory.
func (a *actor) spillAll(work *chores.Chores, limits producers.SpillLimits) {
	for a.State().ProducerEntries() > 0 {
		_, err := work.Spill(a.stage.Context(), limits, 0)
		a.stage.must(err)
	}
}

func (s *stage) keys(prefix string) (keys []string) {
	objects, err := s.bucket.List(s.Context(), prefix, "", math.MaxInt32)
	s.must(err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func TestASpilledProducersRetryGetsItsOffsetFromAnyLaterOwner(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.commit(1)
	owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
	owner.checkpoint()
	successor := s.successor()
	s.wantOffset(successor.finish(successor.event(0)), 0)
	s.wantOffset(successor.finish(successor.event(1)), 1)
	s.wantEnd(successor, 2)
}

func TestASpilledProducerKeepsItsOrderAndItsLastBatches(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
	successor := s.successor()
	for range 3 {
		s.wantError(successor.finish(successor.event(2)), ErrOvertaking)
	}
	first, second := successor.event(1), successor.event(2)
	s.wantOffset(successor.finish(second), 2)
	s.wantOffset(first, 1)
	third := s.successor() // which has only the segments to go by
	s.wantOffset(third.event(0), 0)
}

func TestAppendsThatWaitedForASpillGoAheadOfThoseThrottledSince(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
	first := owner.event(1)
	owner.Throttle(true)
	second := owner.event(2)
	owner.answerRecalls()
	owner.Throttle(false)
	s.wantOffset(owner.finish(second), 2)
	s.wantOffset(first, 1)
}

func TestAnAppendThatMeetsItsProducersSpillingKeepsTheEntryWhole(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	host := owner.host(nil)
	host.Commit = func(_ context.Context, u format.Upkeep) error {
		owner.Keep(u, func(error) {})
		notice := owner.tick()
		owner.event(1) // which finds the entry still in the table
		owner.decide(notice)
		owner.flush()
		return nil
	}
	_, err := chores.New(host).Spill(t.Context(), DefaultLimits.Spills, 0)
	s.must(err)
	s.wantOffset(owner.event(0), 0)
	s.wantOffset(owner.event(1), 1)
}

func TestOnlyIdleProducersAreSpilledWhileThereIsRoom(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	work, limits := owner.newChores(nil), producers.SpillLimits{IdleFor: time.Minute, KeepFor: time.Hour, Producers: 1000}
	for id := range int64(producers.MinSpilled) {
		owner.send(100+id, 0, 0, 1)
	}
	owner.flush()
	owner.now += time.Hour // a pause, which makes nobody idle
	for sequence := int32(0); owner.State().ProducerEntries() != 1; sequence++ {
		if owner.now += chain.MaxClockStep; sequence > 10 {
			t.Fatalf("%d entries are left", owner.State().ProducerEntries())
		}
		owner.commit(sequence)
		_, err := work.Spill(t.Context(), limits, math.MaxInt32)
		if s.must(err); sequence < 5 && len(s.keys(format.SpillsPrefix)) > 0 {
			t.Fatal("spilled before the minute was up")
		}
	}
	owner.send(1000, 0, 0, 1)
	if len(owner.recalls) > 0 {
		t.Error("a new producer waits for the store")
	}
}

func TestEveryProducerIsFoundThroughSpillsCheckpointsAndTakeovers(t *testing.T) {
	for seed := range uint64(8) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newStage(t)
		owner, limits := s.found(), producers.SpillLimits{IdleFor: time.Hour, KeepFor: time.Hour, Producers: 8}
		owner.limits.Bounds.RootProducers = 2
		work, offsets := owner.newChores(nil), map[int64][]int64{}
		for range 600 {
			var err error
			id := random.Int64N(60)
			switch sent := offsets[id]; random.IntN(20) {
			case 0, 1:
				_, err = work.Spill(t.Context(), limits, random.IntN(30))
			case 2, 3:
				err = work.Checkpoint(t.Context())
				_, failure := work.Collect(t.Context())
				_, sweepFailure := work.SweepChain(t.Context())
				err = errors.Join(err, failure, sweepFailure)
			case 4:
				owner = s.successor()
				owner.limits.Bounds.RootProducers = 2
				work = owner.newChores(nil)
				_, err = work.SweepSpills(t.Context())
			case 5:
				_, err = work.Pack(t.Context(), 1<<20, 1<<20)
			case 6, 7, 8, 9, 10:
				if len(sent) > 0 {
					sequence := random.IntN(len(sent))
					s.wantOffset(owner.finish(owner.send(id, 0, int32(sequence), 1)), sent[sequence])
				}
			default:
				end := owner.State().Partition(payments).End
				s.wantOffset(owner.finish(owner.send(id, 0, int32(len(sent)), 1)), end)
				offsets[id] = append(sent, end)
			}
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if stored, live := s.keys(format.SpillsPrefix), owner.State().Partition(payments).Spills.Refs; len(stored) != len(live) {
			t.Errorf("seed %d: the store has %d spills, and the partition %d", seed, len(stored), len(live))
		}
	}
}

func TestSpillsMoveWithTheirPartition(t *testing.T) {
	s := newStage(t)
	source := s.found()
	source.commit(0)
	source.spillAll(source.newChores(nil), DefaultLimits.Spills)
	adoption, err := fold.ReadRelease(t.Context(), s, source.release(1, func() {}), 1, nil)
	s.must(err)
	destination := s.takeOver(fold.NewFollower(s, 1))
	adopt := func(done func(error)) { destination.Adopt(adoption, catalogOf{slots: 1}, done) }
	if err := destination.await(adopt); err != errVersionBehind {
		t.Fatalf("a lane that has yet to take the raise adopts spills: %v", err)
	}
	destination.raise()
	s.must(destination.await(adopt))
	_, err = source.newChores(nil).SweepSpills(t.Context())
	s.must(err)
	successor := s.takeOver(fold.NewFollower(s, 1))
	s.wantOffset(successor.finish(successor.event(0)), 0)
}

// A leaky store gives up every put, which lands all the same.
type leaky struct{ *stage }

func (l leaky) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op != store.Put {
		return l.stage.Start(ctx, r)
	}
	l.stage.Start(ctx, r).Wait()
	return decided{Err: store.ErrGivenUp}
}

func TestASpillThatLandedAfterItWasGivenUpIsSwept(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	host := owner.host(nil)
	host.Index.Client = leaky{s}
	work := chores.New(host)
	if _, err := work.Spill(t.Context(), DefaultLimits.Spills, 0); !errors.Is(err, store.ErrGivenUp) {
		t.Fatal(err)
	}
	if deleted, err := work.SweepSpills(t.Context()); deleted != 1 || err != nil {
		t.Fatalf("deleted %d, %v", deleted, err)
	}
}

func TestAZombieSweepsNoSpillOfItsSuccessor(t *testing.T) {
	s := newStage(t)
	zombie := s.found()
	zombie.commit(0)
	successor := s.successor()
	successor.spillAll(successor.newChores(nil), DefaultLimits.Spills)
	if deleted, err := zombie.newChores(nil).SweepSpills(t.Context()); deleted > 0 || err != nil {
		t.Fatalf("deleted %d, %v", deleted, err)
	}
}

func TestTheLogStandsInForASpillThatIsLost(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.commit(1)
	owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
	s.must(s.bucket.Delete(t.Context(), s.keys(format.SpillsPrefix)))
	s.wantOffset(owner.finish(owner.event(0)), 0)
	s.wantOffset(owner.finish(owner.event(1)), 1)
	s.wantError(owner.finish(owner.event(2)), ErrMidstream)
	s.wantOffset(owner.finish(owner.repeat(2)), 2)
}

func TestALostSpillKeepsNoProducerInMemoryAndNoRetryIsStoredAgain(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	work, limits, offsets := owner.newChores(nil), producers.SpillLimits{KeepFor: time.Hour, Producers: 8}, map[int64]int64{}
	sendFirst := func(ids ...int64) {
		for _, id := range ids {
			if _, sent := offsets[id]; !sent {
				offsets[id] = owner.State().Partition(payments).End
			}
			s.wantOffset(owner.finish(owner.send(id, 0, 0, 1)), offsets[id])
		}
	}
	sendFirst(100, 150, 200)
	owner.spillAll(work, limits)
	s.must(s.bucket.Delete(t.Context(), s.keys(format.SpillsPrefix)))
	for round := range int64(12) {
		sendFirst(110+round, 160+round, 300+round)
		for attempts := 0; owner.State().ProducerEntries() > 0; attempts++ {
			if _, err := work.Spill(t.Context(), limits, 0); attempts > 10 {
				t.Fatalf("%d entries cannot be spilled: %v", owner.State().ProducerEntries(), err)
			}
		}
	}
	owner.checkpoint()
	owner = s.successor()
	sendFirst(slices.Sorted(maps.Keys(offsets))...)
	s.wantEnd(owner, int64(len(offsets)))
	if ref, _ := owner.State().Partition(payments).Spills.Find(300); ref.Partial {
		t.Error("producers that came after the loss are looked for in the log")
	}
}

func TestALostSpillLetsNoBatchInBehindItsFollower(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.commit(1)
	work := owner.newChores(nil)
	owner.spillAll(work, DefaultLimits.Spills)
	s.must(s.bucket.Delete(t.Context(), s.keys(format.SpillsPrefix)))
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1}}}))
	retry := owner.finish(owner.retryLate(0))
	if s.wantError(retry, ErrUnrecalled); !retry.InDoubt {
		t.Error("a stored batch is denied")
	}
	s.wantOffset(owner.finish(owner.event(1)), 1)
}

func TestASpillIsKeptForAsLongAsItsEventsAre(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	work, limits := owner.newChores(nil), producers.SpillLimits{KeepFor: -time.Hour, Producers: 1}
	owner.spillAll(work, limits)
	look := func(limits producers.SpillLimits) int {
		owner.now += chain.MaxClockStep
		s.must(owner.keep(format.Upkeep{}))
		_, err := work.Spill(t.Context(), limits, 0)
		s.must(err)
		return len(s.keys(format.SpillsPrefix))
	}
	if look(limits) != 1 {
		t.Fatal("forgotten while its event is in the log")
	}
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1}}}))
	if look(producers.SpillLimits{KeepFor: time.Hour, Producers: 1}) != 1 {
		t.Fatal("forgotten at once")
	}
	if look(limits) != 0 {
		t.Fatal("kept for ever")
	}
}

// repeat sends an event as the oldest that its producer has unanswered.
func (a *actor) repeat(sequence int32) *sent {
	s := &sent{}
	s.Append = Append{Partition: payments, Batch: header(7, 0, sequence, 1), Waiter: s, Repeated: true}
	s.Digest = s.Batch.Digest()
	a.Append(&s.Append)
	a.collect()
	return s
}

// retryLate sends an event as Java does.
func (a *actor) retryLate(sequence int32) *sent {
	s := &sent{}
	s.Append = Append{Partition: payments, Batch: header(7, 0, sequence, 1), Waiter: s, RetriesLate: true}
	s.Digest = s.Batch.Digest()
	a.Append(&s.Append)
	a.collect()
	return s
}

func TestAProducerMayBeginMidstreamWithItsOldestBatch(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for range 3 {
		s.wantError(owner.event(41), ErrMidstream)
	}
	s.wantOffset(owner.finish(owner.repeat(41)), 0)
	s.wantOffset(owner.commit(42), 1)
	s.wantError(owner.finish(owner.event(40)), ErrTooLate)
}

func TestARetryFindsItsOffsetHoweverManyBatchesAndOwnersHaveComeSince(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	const batches = 4 * format.RetryWindow
	for sequence := range int32(batches) {
		if owner.commit(sequence); sequence%3 == 0 {
			owner = s.successor()
		}
		if sequence == batches/2 {
			_, err := owner.newChores(nil).Pack(t.Context(), 1<<20, 1<<20)
			s.must(err)
		}
	}
	for sequence := range int32(batches) {
		s.wantOffset(owner.finish(owner.event(sequence)), int64(sequence))
	}
	s.wantEnd(owner, batches)
}

func TestARetryFindsABatchInsideWhichTheLogNowStarts(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	work := owner.newChores(nil)
	owner.finish(owner.send(7, 0, 0, 3))
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 2}}}))
	// An entry with no digest leaves the proof to the log, up to the offset at which its batch begins.
	retry := owner.send(7, 0, 0, 3)
	r := &producers.Recall{Partition: payments, Batch: producers.NameOf(retry.Batch, retry.Digest), Before: 1}
	if work.Search(s.Context(), r); r.Finding != producers.Original || r.Offset != 0 {
		t.Errorf("the search ended with %+v", r)
	}
}

func TestNewEventsWithOldSequencesAreNeverAcknowledged(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(2 * format.RetryWindow) {
		owner.commit(sequence)
	}
	afresh := func() *sent {
		again := &sent{}
		again.Append = Append{Partition: payments, Batch: header(7, 0, 0, 1), Waiter: again}
		binary.BigEndian.PutUint64(again.Batch[27:], 1) // a later timestamp
		binary.BigEndian.PutUint64(again.Batch[35:], 1)
		again.Digest = again.Batch.Digest()
		owner.Append(&again.Append)
		return owner.finish(again)
	}
	s.wantError(afresh(), ErrOutOfOrder)
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 3}}}))
	s.wantError(afresh(), ErrOutOfOrder)
	// With the original gone, only the kind of client tells a new start from a retry.
	s.wantError(owner.finish(owner.event(1)), ErrOutOfOrder)
	s.wantError(owner.finish(owner.retryLate(1)), ErrDuplicate)
	s.wantError(owner.finish(owner.event(0)), ErrOutOfOrder)
	s.wantError(owner.finish(owner.retryLate(0)), ErrDuplicate)
}

func TestCheckpointsCostAFewPercentOfTheEventsWhileProducersAreReplaced(t *testing.T) {
	// Every event is the only one of its producer here, which is the worst that there is.
	const rounds, eventsPerRound, eventBytes = 40, 2000, 1000
	s := newStage(t)
	var written int
	s.before = func(r store.Request) {
		if r.Op == store.Put && (strings.HasPrefix(r.Key, "checkpoint") || strings.HasPrefix(r.Key, format.SpillsPrefix)) {
			written += len(r.Body[0])
		}
	}
	owner := s.found()
	work := owner.newChores(nil)
	for id := range int64(rounds * eventsPerRound) {
		if owner.send(100+id, 0, 0, 1); (id+1)%eventsPerRound == 0 {
			owner.flush()
			s.must(work.Checkpoint(t.Context()))
		}
	}
	if share := float64(written) / (rounds * eventsPerRound * eventBytes); share > 0.05 {
		t.Errorf("checkpoints are %.1f%% of the events", 100*share)
	}
	successor := s.successor()
	s.wantOffset(successor.send(100, 0, 0, 1), 0)
	s.wantOffset(successor.send(99+rounds*eventsPerRound, 0, 0, 1), rounds*eventsPerRound-1)
}

func TestASearchReadsLittleOfALogWhoseTimestampsAreAllTheSame(t *testing.T) {
	const batches = 2000
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(batches) {
		owner.commit(sequence)
	}
	for _, sequence := range []int32{0, 9, 700, 1500, batches - 20} {
		gets := 0
		s.before = func(store.Request) { gets++ }
		if s.wantOffset(owner.finish(owner.event(sequence)), int64(sequence)); gets > 16*producers.SearchReadAhead {
			t.Errorf("finding batch %d took %d gets", sequence, gets)
		}
	}
}

func TestOneSearchServesAllTheRetriesOfASpilledProducer(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	work := owner.newChores(nil)
	for sequence := range int32(2 * format.RetryWindow) {
		owner.commit(sequence)
	}
	owner.spillAll(work, DefaultLimits.Spills)
	s.wantOffset(owner.finish(owner.event(1)), 1)
	for _, sequence := range []int32{1, 2, 3} {
		retry := owner.event(sequence)
		r := owner.recalls[0]
		if owner.recalls = nil; owner.consult(r) {
			t.Fatalf("the log is searched again for batch %d", sequence)
		}
		owner.Recalled(r)
		s.wantOffset(owner.finish(retry), int64(sequence))
	}
}

func TestASearchReadsNothingThatCameAfterASpilledProducersLastBatch(t *testing.T) {
	const own, others = 2 * format.RetryWindow, 200
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(own) {
		owner.commit(sequence)
	}
	for sequence := range int32(others) {
		owner.finish(owner.send(8, 0, sequence, 1))
	}
	owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: own}}}))
	requests := 0
	s.before = func(store.Request) { requests++ }
	if s.wantError(owner.finish(owner.retryLate(1)), ErrDuplicate); requests > 4 {
		t.Errorf("it took %d requests", requests)
	}
}

func TestARewriteOfItsSpillDoesNotMakeAnAppendAskAgain(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	work := owner.newChores(nil)
	owner.commit(0)
	owner.spillAll(work, DefaultLimits.Spills)
	next := owner.event(1)
	r := owner.recalls[0]
	r.Consult(func() (*format.Spill, error) {
		return producers.ReadSpill(t.Context(), s, store.Live, payments, r.Spill)
	})
	owner.send(8, 0, 0, 1)
	owner.flush()
	owner.spillAll(work, DefaultLimits.Spills)
	owner.recalls = nil
	owner.Recalled(r)
	owner.flush()
	s.wantOffset(next, 2)
}

func TestARetryIsAnsweredAlthoughItsSpillIsRewrittenDuringEverySearch(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	work := owner.newChores(nil)
	for sequence := range int32(2 * format.RetryWindow) {
		owner.commit(sequence)
	}
	owner.spillAll(work, DefaultLimits.Spills)
	retry := owner.event(1)
	for other := int64(100); len(owner.recalls) > 0 && other < 110; other++ {
		r := owner.recalls[0]
		if owner.recalls = owner.recalls[1:]; owner.consult(r) {
			work.Search(t.Context(), r)
			owner.finish(owner.send(other, 0, 0, 1))
			owner.spillAll(work, DefaultLimits.Spills)
		}
		owner.Recalled(r)
		owner.collect()
	}
	s.wantOffset(retry, 1)
}

// Each try that times out stays in the queue. If each had a search of its own, a slow store would never get to the newest.
func TestOneSearchServesAllTheRetriesOfABatchThatHasBeenDeleted(t *testing.T) {
	for _, spilled := range []bool{false, true} {
		s := newStage(t)
		owner := s.found()
		work := owner.newChores(nil)
		for sequence := range int32(2 * format.RetryWindow) {
			owner.commit(sequence)
		}
		s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 3}}}))
		if spilled {
			owner.spillAll(work, DefaultLimits.Spills)
		}
		var tries []*sent
		for range 4 {
			tries = append(tries, owner.retryLate(1), owner.retryLate(2))
		}
		searches := 0
		for ; len(owner.recalls) > 0; owner.collect() {
			r := owner.recalls[0]
			if owner.recalls = owner.recalls[1:]; owner.consult(r) {
				searches++
				work.Search(s.Context(), r)
			}
			owner.Recalled(r)
		}
		if searches != 2 {
			t.Errorf("spilled %v: two batches took %d searches", spilled, searches)
		}
		for _, try := range tries {
			s.wantError(owner.finish(try), ErrDuplicate)
		}
		s.wantError(owner.finish(owner.event(1)), ErrOutOfOrder) // what is remembered is the log, and not the answer
	}
}
