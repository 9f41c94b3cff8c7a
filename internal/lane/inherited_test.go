package lane

import (
	"errors"
	"testing"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

func (t tenant) tryPack() error {
	_, err := t.Pack(t.stage.Context(), archive.PackBytes, archive.PackBytes)
	return err
}

func TestAZombieThatFindsItsSegmentsCollectedSetsNothingAside(t *testing.T) {
	s := newStage(t)
	s.found().commit(0)
	zombie, successor := s.successor().tenant(), s.successor().tenant()
	s.must(successor.tryPack())
	for range 2 {
		s.must(successor.Checkpoint(t.Context()))
	}
	_, err := successor.Collect(t.Context())
	s.must(err)

	if first, second := zombie.tryPack(), zombie.tryPack(); !errors.Is(first, format.ErrDamaged) || second != ErrNotOwner {
		t.Fatalf("the zombie's packs gave %v, and then %v", first, second)
	}
	if aside := s.successor().State().setAside; len(aside) > 0 {
		t.Fatalf("%v are set aside", aside)
	}
}

func TestAPartitionMovesAlthoughItsSegmentIsLostAndTheSourceKeepsItIfItComesBack(t *testing.T) {
	s := newStage(t)
	first := s.found()
	first.commit(0)
	first.checkpoint()
	key := format.SlotKey(0, first.State().OldestUnpacked())
	segment, err := s.bucket.Get(t.Context(), key, store.Range{})
	s.must(errors.Join(err, s.bucket.Delete(t.Context(), []string{key})))

	source := s.successor().tenant()
	if err := source.tryPack(); !errors.Is(err, format.ErrDamaged) {
		t.Fatal(err)
	}
	_, err = source.Chores.Release(t.Context(), 1, Cargo{Partitions: []format.Partition{payments}})
	s.must(errors.Join(err, s.bucket.Put(t.Context(), key, [][]byte{segment})))
	for range 3 {
		s.must(source.Checkpoint(t.Context()))
		_, err := source.Collect(t.Context())
		s.must(err)
	}
	_, err = s.bucket.Get(t.Context(), key, store.Range{})
	s.must(err)
}
