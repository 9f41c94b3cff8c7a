package lane

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/test/known"
)

func (s *stage) objects() map[string][]byte {
	listed, err := s.bucket.List(s.Context(), "", "", store.MaxListKeys)
	s.must(err)
	objects := map[string][]byte{}
	for _, object := range listed {
		objects[object.Key], err = s.bucket.Get(s.Context(), object.Key, store.Range{})
		s.must(err)
	}
	return objects
}

func (a *actor) leaveMilestone() {
	a.stage.must(store.Do(a.stage.Context(), a.stage, a.State().Milestone(store.Pack)).Err)
}

func TestTheKeyOfALostSegmentStaysFreeForItsCopy(t *testing.T) {
	for _, lost := range []int32{1, 6, 40, 400} {
		s := newStage(t)
		owner, watcher, paused := s.found(), fold.NewFollower(s, 0), fold.NewFollower(s, 0)
		s.must(paused.Offer(owner.heads[0]))
		for _, f := range []*fold.Follower{watcher, paused} {
			_, err := f.CatchUp(t.Context())
			s.must(err)
		}
		owner.commitAndLose(lost+1, lost)
		left := len(s.objects())
		if sealed, err := watcher.SealNext(t.Context()); sealed || !errors.Is(err, format.ErrDamaged) {
			t.Errorf("the watcher's seal gave %v, %v", sealed, err)
		}
		paused.MayHaveMissedOffers = true
		s.wantNoTakeover(paused)
		s.wantNoTakeover(fold.NewFollower(s, 0))
		if now := len(s.objects()); now != left {
			t.Errorf("%d objects were written after %d were lost", now-left, lost)
		}
	}
}

func TestAStandbySealsNothingIfASegmentThatItsReplicaHasSeenIsLost(t *testing.T) {
	for _, readsAhead := range []bool{false, true} {
		for lost := range format.Slot(3) {
			s := newStage(t)
			owner, standby := s.found(), fold.NewFollower(s, 0)
			s.must(standby.Offer(owner.heads[0]))
			_, err := standby.CatchUp(t.Context())
			s.must(err)
			key := format.SlotKey(0, format.Position{Slot: standby.State().Next.Slot + lost})
			for sequence := range int32(3) {
				owner.event(sequence)
				owner.land(owner.tick())
			}
			s.must(store.Do(t.Context(), s, store.Request{Op: store.Delete, Key: key, Keys: []string{key}}).Err)
			if readsAhead {
				standby.ReadInFlight(t.Context())
			}
			left := len(s.objects())
			standby.Witness(owner.Drafting())
			if s.wantNoTakeover(standby); len(s.objects()) != left {
				t.Errorf("it wrote to the store after the loss of %s", key)
			}
		}
	}
}

const epochsLaid, eventsPerEpoch = 3, 3

// layEpochs leaves a lane whose last owner has crashed. It returns the keys of its chain, in order.
func (s *stage) layEpochs() (keys []string) {
	owner := s.found()
	for epoch := range format.Epoch(epochsLaid) {
		if epoch > 0 {
			keys = append(keys, format.SlotKey(0, owner.State().Next))
			owner = s.successor()
		}
		for i := range int32(eventsPerEpoch) {
			owner.commit(int32(epoch)*eventsPerEpoch + i)
			owner.leaveMilestone()
		}
		keys = append(keys, format.OpenKey(0, epoch))
		for slot := range owner.State().Next.Slot {
			keys = append(keys, format.SlotKey(0, format.Position{Epoch: epoch, Slot: slot}))
		}
	}
	return keys
}

// wantWholeOrRefused loses some objects, and puts back only those that a takeover names.
func (s *stage) wantWholeOrRefused(lost []string) {
	all, follower, replica := s.objects(), fold.NewFollower(s, 0), NewSharedLog(0, nil)
	end, err := chain.FindMilestone(s.Context(), s, 0)()
	s.must(errors.Join(err, s.bucket.Delete(s.Context(), lost)))
	for {
		if err := replica.Confirm(s.Context(), s, 0, func() {}); err == nil && replica.Next() != end {
			s.Fatalf("without %v, a replica takes %v for the end, which is %v", lost, replica.Next(), end)
		}
		before := s.objects()
		state, err := s.tryTakeOver(follower)
		if err == nil {
			if got := state.Partition(payments).End; got != epochsLaid*eventsPerEpoch {
				s.Fatalf("without %v, the new owner goes on at offset %d", lost, got)
			}
			s.must(replica.Confirm(s.Context(), s, 0, func() {}))
			return
		}
		if errors.Is(err, chain.ErrOvertaken) {
			continue
		}
		named, _ := errors.AsType[*format.ObjectError](err)
		if named == nil || all[named.Key] == nil || before[named.Key] != nil || len(s.objects()) != len(before) {
			s.Fatalf("without %v, a takeover wrote %d objects, and gave: %v", lost, len(s.objects())-len(before), err)
		}
		s.must(s.bucket.PutIfAbsent(s.Context(), named.Key, [][]byte{all[named.Key]}))
	}
}

func TestNoLossOfOneObjectOrOfAChainsEndIsTakenForTheEnd(t *testing.T) {
	for i := range newStage(t).layEpochs() {
		one, rest := newStage(t), newStage(t)
		one.wantWholeOrRefused(one.layEpochs()[i : i+1])
		rest.wantWholeOrRefused(rest.layEpochs()[i:])
	}
}

func TestAZombieNeitherHidesNorCollectsTheNewestMilestones(t *testing.T) {
	s := newStage(t)
	zombie, stray := s.found(), format.LaneMilestonesPrefix(0)+".DS_Store"
	s.must(s.bucket.Put(t.Context(), stray, nil))
	owner, want := s.successor(), []string{stray}
	for sequence := range int32(5) {
		owner.commit(sequence)
		owner.leaveMilestone()
		want = slices.Insert(want, 1, format.MilestoneKey(0, owner.State().Next))
	}
	zombie.leaveMilestone()
	if newest, err := chain.FindMilestone(t.Context(), s, 0)(); newest != owner.State().Next {
		t.Errorf("the newest is %v: %v", newest, err)
	}
	s.must(chain.CollectMilestones(t.Context(), s, 0))
	left := slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects())), func(key string) bool { return !strings.HasPrefix(key, format.MilestonesPrefix) })
	if !slices.Equal(left, want[:3]) {
		t.Errorf("%q are left, want %q", left, want[:3])
	}
}

func TestWhatIsAcknowledgedInAnEmptiedBucketIsThereOnceTheRestIsBack(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	backup := s.objects()
	s.must(s.bucket.Delete(t.Context(), slices.Collect(maps.Keys(backup))))
	owner.commit(1)
	for key, object := range backup {
		s.must(s.bucket.Put(t.Context(), key, [][]byte{object}))
	}
	s.wantEnd(s.successor(), 2)
}

func TestALaneWhoseNewestCheckpointIsDamagedIsTakenOverFromTheOlder(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(2) {
		owner.commit(sequence)
		owner.checkpoint()
	}
	newest := format.CheckpointKey(0, owner.State().Next)
	s.must(s.bucket.Put(t.Context(), newest, [][]byte{[]byte("damaged")}))
	last := format.SlotKey(0, format.Position{Slot: owner.State().Next.Slot - 1})
	segment, err := s.bucket.Get(t.Context(), last, store.Range{})
	s.must(err)
	s.must(s.bucket.Delete(t.Context(), []string{last}))
	s.wantNoTakeover(fold.NewFollower(s, 0))
	s.must(s.bucket.Put(t.Context(), last, [][]byte{segment}))
	s.wantEnd(s.successor(), 2)
}

func TestALaneThatHasLostASegmentStillServesTheEventsBeforeIt(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.checkpoint()
	lost := format.SlotKey(0, owner.State().Next)
	owner.commit(1)
	owner.commit(2)
	s.must(s.bucket.Delete(t.Context(), []string{lost}))
	if _, err := s.tryTakeOver(fold.NewFollower(s, 0)); errors.Is(err, format.ErrDamaged) {
		known.Shows(t, "lane-lost-for-good", "the takeover gives: %v", err)
	}
}

func TestAnEpochOfWhichOnlySegmentsAreLeftIsNotOpenedAgain(t *testing.T) {
	s := newStage(t)
	s.found()
	s.successor().commit(0)
	s.must(s.bucket.Delete(t.Context(), []string{format.OpenKey(0, 1)}))
	s.wantNoTakeover(fold.NewFollower(s, 0))
}
