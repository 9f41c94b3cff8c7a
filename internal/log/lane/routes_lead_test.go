package lane

import (
	"testing"
	"time"
)

// dialDoor is a connection of a spared client to one of a door's brokers.
func (a *actor) dialDoor(broker int64) *spur {
	w := a.dial(1, 10)
	w.PlaceAtDoor(broker)
	w.Shared = true
	return w
}

func TestABatchByABrokerThatItsClientHasLeftIsRefusedWhateverItsTimestampsAndAcks(t *testing.T) {
	for _, rise := range []int64{2, 0, -200} {
		for _, unacked := range []bool{false, true} {
			afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
				old, next := owner.dialDoor(0), owner.dialDoor(1)
				old.Unacked, next.Unacked = unacked, unacked
				made := old.warm().owner.stamp()
				next.want(made+rise, nil)
				change(old, next)
				old.Stray = true
				old.want(made, ErrOldRoute)
				next.want(next.owner.stamp(), nil)
			})
		}
	}
}

func TestABatchThatANodeWasSlowToPassOnIsRefusedOnceItsClientHasComeByTheNextBroker(t *testing.T) {
	owner := newStage(t).found()
	old, next := owner.dialDoor(0).warm(), owner.dialDoor(1)
	made := owner.stamp()
	old.Arrived = time.UnixMilli(made)
	next.want(owner.stamp(), nil)
	old.want(made, ErrOldRoute)
}

func TestAProducerWithAnOldMapIsRefusedNothingUntilItHasComeByTheNextBroker(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		const longAgo = 1000
		old, next := owner.dialDoor(0), owner.dialDoor(1)
		old.want(longAgo, nil)
		change(old, next)
		old.Stray = true
		old.want(longAgo, nil)
		next.want(longAgo, nil)

		// The partition goes back to its first broker.
		old.Stray, next.Stray = false, true
		next.want(longAgo, nil)
		old.want(longAgo, nil)
	})
}

func TestANamesakeWithAnOldMapIsNotRefusedWhatItMakesAfterTheChange(t *testing.T) {
	owner := newStage(t).found()
	namesake, moved := owner.dialDoor(0).warm(), owner.dialDoor(1)
	moved.warm()
	namesake.Stray = true
	namesake.warm()
}

func TestProducersThatAreKnownToShareANameBehindADoorAreNotRefusedForEachOthersMaps(t *testing.T) {
	afterPlannedChanges(t, func(owner *actor, change func(...*spur) *actor) {
		one, other, moved := owner.dialDoor(0), owner.dialDoor(0), owner.dialDoor(1)
		one.warm()
		other.warm()
		made := change(one, other, moved).stamp()
		moved.warm()
		other.Stray = true
		other.want(made, nil)
	})
}
