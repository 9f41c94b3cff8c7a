package lane

import (
	"errors"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// onlyReads fails the story if anything is written while a shared log takes a step.
func (s *stage) onlyReads(step func() error) {
	s.Helper()
	s.before = func(r store.Request) {
		if r.Op != store.Get && r.Op != store.List {
			s.Errorf("a shared log wrote %s", r.Key)
		}
	}
	s.must(step())
	s.before = nil
}

// noBodies is a memory for logs that are not read.
type noBodies struct{ Memory }

func (noBodies) Oldest(_ format.LaneID, otherwise format.Position) format.Position { return otherwise }

func newShared(id format.LaneID) *SharedLog { return NewSharedLog(id, noBodies{}) }

func (s *stage) leap(m *SharedLog) *SharedLog {
	s.Helper()
	s.onlyReads(func() error {
		_, err := m.Leap(s.Context(), s, nil)
		return err
	})
	return m
}

func (s *stage) wantShared(m *SharedLog, end int64) {
	s.Helper()
	if p, _ := m.Sight(payments, AnyLeaderEpoch); p.End != end {
		s.Fatalf("in the shared log the partition ends at %d, want %d", p.End, end)
	}
}

func TestASharedLogLeapsOverEpochsAndPastNoSeal(t *testing.T) {
	s := newStage(t)
	zombie := s.found()
	zombie.commit(0)
	zombie.checkpoint()
	zombie.commit(1)
	sealer := fold.NewFollower(s, 0)
	_, err := sealer.CatchUp(t.Context())
	s.must(err)
	_, err = sealer.SealNext(t.Context())
	s.must(err)
	for sequence := range int32(2) {
		zombie.event(2 + sequence)
		zombie.land(zombie.tick()) // the second lands, after the seal
	}
	s.wantShared(s.leap(newShared(0)), 2)

	s.takeOver(sealer).commit(2)
	s.successor()
	s.successor().commit(3)
	s.wantShared(s.leap(newShared(0)), 4)
}

func TestASharedLogShowsNothingAfterASlotThatHasNotLanded(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.event(0)
	first := owner.tick()
	owner.event(1)
	owner.land(owner.tick())
	m := s.leap(newShared(0))
	s.wantShared(m, 0)
	owner.land(first)
	s.onlyReads(func() error { return m.Confirm(t.Context(), s, 0, func() {}) })
	s.wantShared(m, 2)
}

func TestASharedLogDoesNotTakeACollectedSlotForTheEnd(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	m := s.leap(newShared(0))
	collected := format.SlotKey(0, owner.State().Next)
	owner.commit(0)
	owner.checkpoint()
	s.must(s.bucket.Delete(t.Context(), []string{collected}))
	s.onlyReads(func() error { return m.Confirm(t.Context(), s, 0, func() {}) })
	s.wantShared(m, 1)
}

func TestASharedLogDoesNotTakeALostSegmentForTheEnd(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	lost := format.SlotKey(0, owner.State().Next)
	owner.commit(0)
	owner.commit(1)
	s.must(s.bucket.Delete(t.Context(), []string{lost}))
	if err := newShared(0).Confirm(t.Context(), s, 0, func() {}); !errors.Is(err, format.ErrDamaged) {
		t.Fatalf("confirming gave %v", err)
	}
}

func TestASharedLogLeavesTheOwnersStateAloneAndKeepsNoProducers(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	m := newShared(0)
	m.Offer(owner.State().Bare())
	owner.event(1)
	put := owner.tick()
	owner.land(put)
	s.wantShared(s.leap(m), 2)
	s.wantEnd(owner, 1)
	if entries := m.log.state.ProducerEntries(); entries > 0 {
		t.Fatalf("the shared log keeps %d producers", entries)
	}
}

func TestAPartitionIsTracedThroughAMove(t *testing.T) {
	s := newStage(t)
	source, destination := s.found(), s.takeOver(fold.NewFollower(s, 1))
	source.commit(0)
	want := func(lane format.LaneID, end int64) {
		t.Helper()
		p, found := fold.Trace(0, fold.NoOffset, func(id format.LaneID) (fold.Trail, bool) { return s.leap(newShared(id)).Trail(payments) })
		if !found || p.Lane != lane || p.End != end || p.Root.End() != 1 {
			t.Fatalf("found: %v, as %+v; want it on lane %d, up to %d", found, p, lane, end)
		}
	}
	release := source.release(1, func() {})
	want(0, 1)
	destination.adopt(release, catalogOf{slots: 1})
	destination.commit(1)
	want(1, 2)
}
