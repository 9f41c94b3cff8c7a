package lane

import (
	"fmt"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

// raise has the lane take a catalog slot that raises the write version.
func (a *actor) raise() {
	a.Place(format.Placement{CatalogSlots: a.State().CatalogSlots + 1, Version: format.Newest})
	a.flush()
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
