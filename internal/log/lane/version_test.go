package lane

import (
	"fmt"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// raise has the lane take a catalog slot that raises the write version.
func (a *actor) raise() {
	a.Place(format.Placement{CatalogSlots: a.State().CatalogSlots + 1, Version: format.Newest})
	a.flush()
}

// writeOnly fails the test if anything newer than a version is put from now on.
func (s *stage) writeOnly(v format.Version) {
	s.before = func(r store.Request) {
		if len(r.Body) > 0 {
			s.must(format.InObject(r.Key, v.Check(r.Body[0])))
		}
	}
}

func TestALaneSpillsOnlyOnceItHasTakenTheRaise(t *testing.T) {
	s := newStage(t)
	s.writeOnly(format.Oldest)
	owner := s.foundAt(format.Oldest)
	owner.limits.Bounds.RootProducers, owner.limits.Bounds.HeadBytes = 0, 500
	work := owner.newChores(nil)
	for sequence := range int32(100) { // which makes the root too large for the bounds
		owner.commit(sequence)
		more, err := work.Spill(t.Context(), DefaultLimits.Spills, 0)
		if s.must(err); more {
			t.Fatal("the chore would never rest")
		}
		s.must(work.Checkpoint(t.Context()))
	}
	s.writeOnly(format.Newest)
	owner.raise()
	owner.checkpoint()
	successor := s.successor()
	successor.spillAll(successor.newChores(nil), DefaultLimits.Spills)
	s.wantOffset(successor.finish(successor.event(99)), 99)
}

// That release keeps only the last table of a partition that it reads.
func TestACheckpointForTheFirstReleaseHasWholeTablesAndWhatItForgot(t *testing.T) {
	s := newStage(t)
	owner := s.foundAt(format.Oldest)
	table := format.ProducerTable{Partition: payments, ForgottenBelow: 7}
	for id := range int64(fold.ProducersPerPart + 1) {
		table.Producers = append(table.Producers, format.Producer{ID: id})
	}
	owner.State().Held(payments).Producers.RestoreAll(table, format.Spills{})
	owner.checkpoint()
	parts := s.keys(format.CheckpointPartsPrefix(0))
	part, err := chain.Decode(store.Do(t.Context(), s, store.Request{Op: store.Get, Key: parts[0]}), format.DecodeCheckpointPart)
	s.must(err)
	if got := part.Producers[0]; len(parts) != 1 || len(got.Producers) != len(table.Producers) || got.ForgottenBelow != 7 {
		t.Errorf("%d parts, the first with %d producers, forgotten below %d", len(parts), len(got.Producers), got.ForgottenBelow)
	}
}

// sweepPartsAsTheFirstRelease deletes the parts that are listed before the first which is not from before the older checkpoint.
func (s *stage) sweepPartsAsTheFirstRelease() {
	older, err := format.ParseCheckpointKey(0, s.keys(format.CheckpointsPrefix(0))[1])
	s.must(err)
	for _, key := range s.keys(format.CheckpointPartsPrefix(0)) {
		var at format.Position
		if _, stray := fmt.Sscanf(strings.TrimPrefix(key, format.CheckpointPartsPrefix(0)), "%d/%d", &at.Epoch, &at.Slot); stray != nil {
			continue
		}
		if !at.Before(older) {
			return
		}
		s.must(s.bucket.Delete(s.Context(), []string{key}))
	}
}

func TestAnOwnerOfTheFirstReleaseThatWakesAfterTheRaiseDeletesNoPartThatIsNeeded(t *testing.T) {
	s := newStage(t)
	old := s.foundAt(format.Oldest)
	old.limits.Bounds.RootProducers = 0
	old.commit(0)
	old.checkpoint()
	s.must(fold.GuardParts(t.Context(), s, 1))

	owner := s.successor()
	owner.raise()
	table := format.ProducerTable{Partition: payments}
	for id := range int64(100) {
		table.Producers = append(table.Producers, format.Producer{ID: 1000 + id})
	}
	owner.State().Held(payments).Producers.RestoreAll(table, format.Spills{})
	owner.limits.Bounds.RootProducers = 0
	work := owner.newChores(nil)
	for sequence := range int32(4) {
		owner.commit(1 + sequence)
		s.must(work.Checkpoint(t.Context()))
	}
	_, err := work.SweepChain(t.Context())
	s.must(err)
	if first := s.keys(format.CheckpointPartsPrefix(0))[0]; first != format.PartsGuardKey(0) {
		t.Errorf("our own sweep has left %s first", first)
	}

	s.sweepPartsAsTheFirstRelease()
	successor := s.successor()
	s.wantOffset(successor.finish(successor.event(4)), 4)
}
