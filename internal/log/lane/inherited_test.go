package lane

import (
	"errors"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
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
	if aside := s.successor().State().SetAside(); len(aside) > 0 {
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
	_, err = source.Chores.Release(t.Context(), 1, fold.Cargo{Partitions: []format.Partition{payments}})
	s.must(errors.Join(err, s.bucket.Put(t.Context(), key, [][]byte{segment})))
	for range 3 {
		s.must(source.Checkpoint(t.Context()))
		_, err := source.Collect(t.Context())
		s.must(err)
	}
	_, err = s.bucket.Get(t.Context(), key, store.Range{})
	s.must(err)
}

// Sealing its slot would end the epoch there, and give acknowledged offsets to other events.
func TestASegmentThatIsLostAfterTheCheckpointStopsATakeoverUntilItIsRestored(t *testing.T) {
	const inFlight = 12
	s := newStage(t)
	owner := s.found()
	owner.checkpoint()
	var puts []chain.Request
	for sequence := range int32(inFlight) {
		owner.event(sequence)
		puts = append(puts, owner.tick())
	}
	for _, put := range puts {
		owner.decide(put)
	}
	owner.commit(inFlight) // the first that shows the others to be committed
	s.must(s.bucket.Delete(t.Context(), []string{puts[0].Key}))

	follower := fold.NewFollower(s, 0)
	for range 2 {
		if _, err := s.tryTakeOver(follower); !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), puts[0].Key) {
			t.Fatalf("the takeover gave %v", err)
		}
	}
	s.must(s.bucket.Put(t.Context(), puts[0].Key, puts[0].Body))
	s.wantEnd(s.takeOver(follower), inFlight+1)
}

func TestAStandbyThatHasStoppedGettingOffersDoesNotSealALostSegmentEither(t *testing.T) {
	s := newStage(t)
	owner, standby := s.found(), fold.NewFollower(s, 0)
	_, err := standby.CatchUp(t.Context())
	s.must(err)
	owner.commit(0)
	s.must(standby.Offer(owner.heads[len(owner.heads)-1]))

	lost := format.SlotKey(0, owner.State().Next)
	owner.commit(1)
	owner.commit(2)
	s.must(s.bucket.Delete(t.Context(), []string{lost}))
	if _, err := s.tryTakeOver(standby); !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), lost) {
		t.Fatalf("the takeover gave %v", err)
	}
}
