package lane

import (
	"encoding/binary"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/order"
)

// A spur is one connection of a spared client, whose numbers are its timestamps.
type spur struct {
	owner *actor
	Sender
}

// dial lets a moment pass on each side.
func (a *actor) dial(client uint64, node format.NodeID) *spur {
	a.elapse(time.Second)
	defer a.elapse(time.Second)
	return &spur{a, Sender{Client: client, Node: node, Connected: dawn.Add(a.Owner.now)}}
}

// stamp is the timestamp of an event that is made a moment from now.
func (a *actor) stamp() int64 {
	a.elapse(2 * time.Millisecond)
	return dawn.Add(a.Owner.now).UnixMilli()
}

func (w *spur) send(timestamp int64) *sent {
	from := w.Sender
	from.Spared, from.Numbered, from.Number, from.Connection = true, !from.Fragile && !from.Shared, timestamp, from.Connected.Sub(dawn)
	if w.Number != 0 { // as Java's
		from.Number = w.Number
	}
	if from.Arrived.IsZero() {
		from.Arrived = dawn.Add(w.owner.Owner.now)
	}
	b := header(-1, -1, -1, 1)
	binary.BigEndian.PutUint64(b[27:], uint64(timestamp))
	binary.BigEndian.PutUint64(b[35:], uint64(timestamp))
	return w.owner.sendAs(Append{Batch: b, Sender: from})
}

func (w *spur) want(timestamp int64, err error) {
	w.owner.stage.Helper()
	got := w.send(timestamp)
	w.owner.settle()
	w.owner.stage.wantError(got, err)
}

func TestASparedBatchOnTheOldRouteIsRefusedOnceOneHasComeByTheNew(t *testing.T) {
	const hour = 3600_000
	for name, shifts := range map[string][3]int64{"now": {}, "behind": {-2000, -2000, -2000}, "backwards": {-hour, -2 * hour, -3 * hour}, "any": {-hour, hour, 0}} {
		t.Run(name, func(t *testing.T) {
			owner := newStage(t).found()
			old, stranger := owner.dial(1, 10), owner.dial(2, 10)
			old.want(owner.stamp()+shifts[0], nil)
			late := owner.stamp() + shifts[1]
			owner.dial(1, 20).want(owner.stamp()+shifts[2], nil)
			stranger.want(late, nil)
			owner.dial(1, 10).want(owner.stamp(), nil) // which does not let the old connection in again
			old.want(late, ErrOldRoute)
		})
	}
}

func TestANewRouteWaitsForTheOldOnesStragglers(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	old, next := owner.dial(1, 10), owner.dial(1, 20)
	old.want(owner.stamp(), nil)
	first, second, third, fourth := owner.stamp(), owner.stamp(), owner.stamp(), owner.stamp()
	got := []*sent{2: next.send(third), 0: old.send(first), 3: next.send(fourth), 1: old.send(second)}
	owner.settle()
	for i, batch := range got {
		s.wantOffset(batch, int64(1+i))
	}
	old.want(owner.stamp(), nil) // the map has changed back
}

func TestABatchIsHeldAheadOfALaterOneWhateverIsHeldBehindThat(t *testing.T) {
	owner := newStage(t).found()
	old, next := owner.dial(1, 10), owner.dial(1, 20)
	old.want(owner.stamp(), nil)
	owner.elapse(order.StragglerWait)
	abandoned, first, second := owner.stamp(), owner.stamp(), owner.stamp()
	later := next.send(second)
	next.send(abandoned) // on a connection that its client has closed
	earlier := old.send(first)
	if owner.settle(); earlier.Err != nil || earlier.Offset > later.Offset {
		t.Errorf("the earlier got %v at offset %d, and the later %d", earlier.Err, earlier.Offset, later.Offset)
	}
}

func TestTwoProducersWithOneIDOnTwoRoutesAreRefusedNothing(t *testing.T) {
	for _, gap := range []time.Duration{0, 30 * time.Millisecond, time.Second} {
		s := newStage(t)
		owner := s.found()
		one, other := owner.dial(1, 10), owner.dial(1, 20)
		var got []*sent
		for range 30 {
			got = append(got, one.send(owner.stamp()))
		}
		for range 30 {
			owner.elapse(gap)
			earlier, later := owner.stamp(), owner.stamp()
			got = append(got, other.send(later), one.send(earlier))
		}
		owner.settle()
		for _, batch := range got {
			s.wantError(batch, nil)
		}
	}
}

func TestAProducerThatStartsBesideABusyOneWithItsIDIsNotRefused(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	busy, waiting := owner.dial(1, 10), owner.stamp()
	var starting *spur
	for i := range 100 {
		if busy.send(owner.stamp()); i == 50 {
			starting = &spur{owner, Sender{Client: 1, Node: 20, Connected: dawn.Add(owner.Owner.now)}}
		}
	}
	starting.want(waiting, nil)
}

func TestProducersThatAreKnownToShareAnIDAreRefusedOnlyABatchThatIsASecondLate(t *testing.T) {
	owner := newStage(t).found()
	one, other := owner.dial(1, 10), owner.dial(1, 20)
	late := owner.stamp()
	one.Shared = true
	one.want(owner.stamp(), nil)
	other.want(late, nil)
	owner.elapse(time.Second)
	other.want(late, ErrOldRoute)
}

// The twin has been at a third node, which saw both. Now each is alone at its node, and the twin begins at a new one with a younger batch.
func TestAProducerIsNotRefusedForItsTwinsNumbersOnceAnyNodeHasSeenBoth(t *testing.T) {
	owner := newStage(t).found()
	crowded, one, twin := owner.dial(1, 30), owner.dial(1, 10), owner.dial(1, 20)
	crowded.Shared = true
	crowded.want(owner.stamp(), nil)
	one.want(owner.stamp(), nil)
	one.want(owner.stamp(), nil)
	lingering := owner.stamp()
	twin.want(owner.stamp(), nil)
	one.want(lingering, nil)
}

func TestABystanderWithTheSameIDWhoseBatchesLingerIsRefusedOnlyOneThatArrivedASecondAgo(t *testing.T) {
	owner := newStage(t).found()
	one, other := owner.dial(1, 10), owner.dial(1, 20)
	one.Shared = true
	for range 3 {
		one.want(owner.stamp(), nil)
		other.want(owner.stamp()-2000, nil)
	}
	other.Arrived = dawn.Add(owner.Owner.now)
	owner.elapse(time.Second)
	one.want(owner.stamp(), nil)
	other.want(owner.stamp(), ErrOldRoute)
}

func TestABatchThatReachedItsNodeFirstIsRefusedWhateverItsTimestampSays(t *testing.T) {
	for _, fragile := range []bool{false, true} {
		for _, shift := range []int64{0, -3600_000} {
			owner := newStage(t).found()
			old := owner.dial(1, 10)
			old.Fragile = fragile
			old.want(owner.stamp()+shift, nil)
			old.want(owner.stamp()+shift, nil)
			old.Arrived = dawn.Add(owner.Owner.now)
			owner.dial(1, 20).want(owner.stamp()+shift, nil)
			old.want(owner.stamp()+shift, ErrOldRoute)
		}
	}
}

func TestAFragileClientIsRefusedOnlyOnEvidence(t *testing.T) {
	owner := newStage(t).found()
	for client, want := range []error{1: nil, 2: ErrOldRoute} {
		old := owner.dial(uint64(client), 10)
		late := owner.stamp() * int64(client-1)
		old.Fragile = true
		owner.dial(uint64(client), 20).want(owner.stamp(), nil)
		old.want(late, want)
	}
}

func TestWhatIsHeldOfASparedClientIsAnsweredWhenTheEpochEnds(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.dial(1, 10).want(owner.stamp(), nil)
	held := owner.dial(1, 20).send(owner.stamp())
	owner.Abandon()
	owner.collect()
	if s.wantError(held, ErrNotOwner); held.InDoubt {
		t.Error("it is in doubt")
	}
}

func TestANewOwnerTakesNoSparedBatchThatAnEarlierOneMayHaveBeenSentAfter(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	late := owner.stamp()
	owner.dial(1, 20).want(owner.stamp(), nil)
	owner = s.successor()
	owner.elapse(5 * time.Second)
	(&spur{owner, Sender{Client: 1, Node: 10, Connected: dawn.Add(-time.Minute)}}).want(late, ErrOldRoute)
	(&spur{owner, Sender{Client: 2, Node: 10, Connected: dawn.Add(-time.Minute)}}).want(owner.stamp(), nil)
	owner.dial(3, 10).want(0, nil)
}

func TestASparedRouteThatIsForgottenStillKeepsOlderBatchesOut(t *testing.T) {
	owner := newStage(t).found()
	const maxClients = 1 << 14
	owner.limits.RouteBytes = maxClients * 256
	old, late := owner.dial(1, 10), owner.stamp()
	owner.dial(1, 20).want(owner.stamp(), nil)
	for client := range uint64(3 * maxClients) {
		(&spur{owner, Sender{Client: 2 + client, Connected: dawn.Add(time.Hour)}}).send(late)
	}
	if remembered := owner.clients.Remembered(); remembered > 2*maxClients {
		t.Errorf("it remembers %d clients", remembered)
	}
	old.want(late, ErrOldRoute)
}

func TestTimestampsThatHaveNotBeenSeenToRiseLetNoBatchPassForALaterOne(t *testing.T) {
	owner := newStage(t).found()
	old := owner.dial(1, 10)
	next := owner.dial(1, 20)
	first := owner.stamp() - 1000 // they run backwards, so the second is less
	next.want(first-5, nil)
	old.want(first, ErrOldRoute)
}

func TestAStragglerIsRefusedAfterASparedClientsMapHasChangedBack(t *testing.T) {
	owner := newStage(t).found()
	first, second := owner.dial(1, 10), owner.dial(1, 20)
	first.want(owner.stamp(), nil)
	first.want(owner.stamp(), nil)
	late := owner.stamp()
	second.want(owner.stamp(), nil)
	first.want(owner.stamp(), nil)
	first.want(late, ErrOldRoute)
}

func TestABatchWithoutAcksIsNeverRefused(t *testing.T) {
	owner := newStage(t).found()
	old, late := owner.dial(1, 10), owner.stamp()
	owner.dial(1, 20).want(owner.stamp(), nil)
	old.Unacked = true
	old.want(late, nil)
}
