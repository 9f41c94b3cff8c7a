package lane

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
)

func TestADeletedTopicIsDroppedHoweverFarItHasComeOrGone(t *testing.T) {
	placed := func(s *stage) *actor {
		a := s.takeOver(fold.NewFollower(s, 0))
		a.Place(format.Placement{CatalogSlots: 1, Partitions: []format.Partition{payments}})
		return a
	}
	adopting := func(s *stage) *actor {
		adoption, err := fold.ReadRelease(s.Context(), s, s.found().release(1, func() {}), 1, nil)
		s.must(err)
		a := s.takeOver(fold.NewFollower(s, 1))
		a.Adopt(adoption, catalogOf{slots: 1}, func(error) {})
		return a
	}
	departed := func(s *stage) *actor {
		a := s.found()
		a.release(1, func() {})
		return a
	}
	for name, test := range map[string]struct {
		begin    func(*stage) *actor
		inFlight bool
	}{
		"held":                 {begin: (*stage).found},
		"departed":             {begin: departed},
		"placed in the draft":  {begin: placed},
		"placed in flight":     {begin: placed, inFlight: true},
		"adopted in the draft": {begin: adopting},
		"adopted in flight":    {begin: adopting, inFlight: true},
	} {
		t.Run(name, func(t *testing.T) {
			a := test.begin(newStage(t))
			var pending []chain.Request
			if test.inFlight {
				pending = append(pending, a.tick())
			}
			a.Place(a.Untaken(catalogOf{slots: 2, deleted: true}))
			for _, put := range append(pending, a.tick()) {
				a.decide(put)
			}
			a.stage.wantError(a.event(0), ErrNotOwner)
			if state := a.State(); state.CatalogSlots != 2 || len(state.Partitions())+len(state.Departures())+len(a.dropped) > 0 {
				t.Fatalf("at catalog slot %d the lane has %v, %v and %v", state.CatalogSlots, state.Partitions(), state.Departures(), a.dropped)
			}
		})
	}
}

func TestWhoeverHasALanesStateServesNothingOfATopicInTheTrash(t *testing.T) {
	s := newStage(t)
	a := s.found()
	a.commit(0)
	wantClosed := func(a *actor) {
		t.Helper()
		s.wantError(a.event(1), ErrNotOwner)
		_, owners := a.Sight(payments, AnyLeaderEpoch)
		_, replicas := NewLog(a.State().Bare()).Sight(payments, AnyLeaderEpoch)
		_, traced := fold.Trace(0, fold.NoOffset, func(format.LaneID) (fold.Trail, bool) {
			return a.State().Trail(payments, a.State().Unpacked(), fold.Release{}), true
		})
		if owners != ErrNotOwner || replicas != ErrNotOwner || traced {
			t.Errorf("an owner's reader gets %v, and a replica's %v; it is traced: %v", owners, replicas, traced)
		}
	}
	a.Place(format.Placement{CatalogSlots: 2, Trash: format.Trash{payments.Topic}})
	s.wantError(a.event(1), ErrNotOwner)
	a.flush()
	wantClosed(a)
	a.checkpoint()
	a = s.successor()
	wantClosed(a)
	a.Place(format.Placement{CatalogSlots: 3})
	s.wantOffset(a.commit(1), 1)
}
