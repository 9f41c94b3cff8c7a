package lane

import (
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/order"
)

// plannedChanges are the ways in which an owner gives a partition up on purpose. Each returns the next owner, whose clock goes on from the last one's.
var plannedChanges = map[string]func(*actor) *actor{
	"a move": func(a *actor) *actor {
		to := a.State().Lane + 1
		next := a.stage.takeOver(fold.NewFollower(a.stage, to))
		next.elapse(a.Owner.now)
		next.adopt(a.release(to, func() {}), catalogOf{slots: 1})
		return next
	},
	"a hand-over": func(a *actor) *actor {
		for a.HandOver(); !a.Ended(); {
			a.flush()
		}
		next := a.stage.takeOver(fold.NewFollower(a.stage, a.State().Lane))
		next.elapse(a.Owner.now)
		next.arrivedAt = a.Owner.now
		return next
	},
}

// afterPlannedChanges runs a test with each, and with each two in a row.
func afterPlannedChanges(t *testing.T, test func(owner *actor, change func(...*spur) *actor)) {
	run := func(name string, changes ...func(*actor) *actor) {
		t.Run(name, func(t *testing.T) {
			owner := newStage(t).found()
			test(owner, func(connections ...*spur) *actor {
				for _, change := range changes {
					owner = change(owner)
				}
				for _, c := range connections {
					c.owner = owner
				}
				return owner
			})
		})
	}
	for first, one := range plannedChanges {
		run(first, one)
		for second, other := range plannedChanges {
			run(first+" and "+second, one, other)
		}
	}
}

// warm shows that its timestamps rise.
func (w *spur) warm() *spur {
	w.want(w.owner.stamp(), nil)
	w.want(w.owner.stamp(), nil)
	return w
}

func TestABatchThatOnlyRacedAnotherClientsIsTakenAfterAPlannedChange(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		slow, moved, quick, fresh := owner.dial(1, 10).warm(), owner.dial(2, 10), owner.dial(3, 20), owner.dial(4, 10)
		owner.dial(2, 20).warm()
		raced := owner.stamp()
		quick.warm()
		change(slow, moved, fresh)
		for _, c := range []*spur{slow, moved, fresh} {
			c.want(raced, nil)
		}
	})
}

func TestABatchThatItsOwnClientHasOvertakenIsRefusedAfterAPlannedChange(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		viaMember, viaOwner, backwards := owner.dial(1, 10).warm(), owner.dial(2, 0).warm(), owner.dial(3, 10)
		late, first := owner.stamp(), owner.State().Owner
		owner.dial(1, 0).warm()
		owner.dial(2, 10).warm()
		owner.dial(3, 20).want(late-5, nil)
		change(viaMember, viaOwner, backwards)
		viaOwner.Node = first
		for _, c := range []*spur{viaMember, viaOwner, backwards} {
			c.want(late, ErrOldRoute)
		}
	})
}

func TestTheNextOwnerKnowsThatAnIDIsShared(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		alone, crowded := owner.dial(1, 10).warm(), owner.dial(1, 20)
		raced := owner.stamp()
		crowded.Shared = true
		crowded.warm()
		change(alone)
		alone.want(raced, nil)
	})
}

func TestClientsThatALegacyHasNoRoomForStillKeepOlderBatchesOut(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		old, late := owner.dial(1, 10).warm(), owner.stamp()
		owner.dial(1, 20).warm()
		for client := range uint64(order.LegacyTrails) {
			owner.dial(2+client, 10).want(owner.stamp(), nil)
		}
		if got := len(change(old).State().Held(payments).Legacy.Trails); got != order.LegacyTrails {
			owner.stage.Errorf("it has %d trails", got)
		}
		old.want(late, ErrOldRoute)
	})
}

func TestALegacySaysNothingOfWhatWasStoredAfterIt(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	old := owner.dial(1, 10).warm()
	owner = plannedChanges["a hand-over"](owner)
	late := owner.stamp()
	owner.dial(1, 20).warm()
	old.owner = s.successor()
	old.owner.elapse(owner.Owner.now)
	old.owner.arrivedAt = owner.Owner.now
	old.want(late, ErrOldRoute)
}

func TestAMoveDoesNotCutShortTheWaitForStragglers(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	old, next := owner.dial(1, 10).warm(), owner.dial(1, 20)
	first, second := owner.stamp(), owner.stamp()
	held := next.send(second)
	old.owner = plannedChanges["a move"](owner)
	owner.elapse(order.StragglerWait)
	owner.collect()
	s.wantError(held, ErrNotOwner)
	old.want(first, nil)
}

func TestAnOwnerWaitsForStragglersWhenAPartitionComesBack(t *testing.T) {
	s := newStage(t)
	home := s.found()
	usual, other := home.dial(1, 10).warm(), home.dial(1, 20)
	away := plannedChanges["a move"](home)
	home.adoptBack(away)
	first, second := home.stamp(), home.stamp()
	later, earlier := usual.send(second), other.send(first)
	home.settle()
	s.wantOffset(earlier, 2)
	s.wantOffset(later, 3)
}

func (a *actor) adoptBack(from *actor) {
	a.elapse(2 * order.MaxStragglerWait)
	a.adopt(from.release(a.State().Lane, func() {}), catalogOf{slots: 1})
}

func TestProducersThatShareAnIDAreNotLateForHavingWaitedThroughAPlannedChange(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		one, other := owner.dial(1, 10), owner.dial(1, 20)
		one.Shared = true
		one.warm()
		waiting := owner.stamp()
		other.Arrived = dawn.Add(owner.Owner.now)
		owner.elapse(2 * order.MaxStragglerWait)
		owner = change(one, other)
		one.want(owner.stamp(), nil)
		other.want(waiting, nil)
		owner.elapse(order.MaxStragglerWait)
		other.want(waiting, ErrOldRoute)
	})
}

func TestANewLaneKeepsTheLegacyOfWhatItAdoptsFirst(t *testing.T) {
	s := newStage(t)
	source, destination := s.found(), s.takeOver(fold.NewFollower(s, 1))
	source.dial(1, 10).warm()
	adoption, err := fold.ReadRelease(t.Context(), s, source.release(1, func() {}), 1, nil)
	s.must(err)
	destination.Place(format.Placement{CatalogSlots: 1, Version: s.version})
	err = destination.await(func(done func(error)) { destination.Adopt(adoption, catalogOf{slots: 1}, done) })
	if s.must(err); destination.State().Held(payments).Legacy == nil {
		t.Error("it has none")
	}
}

// Java makes two batches in one millisecond, and its map changes between them. Only its correlation ids say which is the later.
func TestJavasNumbersBreakATieOfTimestamps(t *testing.T) {
	send := func(w *spur, number, timestamp int64, want error) {
		w.owner.stage.Helper()
		w.Number = number
		w.want(timestamp, want)
	}
	for name, c := range map[string]struct {
		number int64
		want   error
	}{"the next batch": {11, nil}, "a straggler": {9, ErrOldRoute}} {
		test := func(owner *actor, change func(...*spur) *actor) {
			other, first := owner.dial(1, 20), owner.dial(1, 10)
			send(first, 1, owner.stamp(), nil)
			send(first, 2, owner.stamp(), nil)
			owner.elapse(time.Second)
			burst := owner.stamp()
			send(first, 10, burst, nil)
			change(first, other)
			send(other, c.number, burst, c.want)
		}
		t.Run(name, func(t *testing.T) {
			owner := newStage(t).found()
			test(owner, func(...*spur) *actor { return owner })
			afterPlannedChanges(t, test)
		})
	}
}

// An earlier build passes a count on as it does any trail, though it has stored later batches.
func TestACountThatAnEarlierBuildHasPassedOnBreaksNoTie(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		other, first := owner.dial(1, 20), owner.dial(1, 10)
		first.Number = 2
		first.warm()
		trails := owner.legacies([]format.Partition{payments})[0].Trails
		stale := trails[len(trails)-1]
		owner.elapse(time.Second)
		burst := owner.stamp()
		first.Number, other.Number = 10, 9
		first.want(burst, nil)
		trails = change(other).State().Held(payments).Legacy.Trails
		trails[len(trails)-1] = stale
		other.want(burst, ErrOldRoute)
	})
}
