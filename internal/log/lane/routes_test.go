package lane

import (
	"encoding/binary"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/order"
)

var dawn = time.Unix(1e6, 0)

// A line is one connection of a client without idempotence.
type line struct {
	owner *actor
	Sender
	// counts says that its numbers are not its timestamps, as Java's are not.
	counts bool
}

func (a *actor) elapse(d time.Duration) {
	a.Owner.now, a.clients.Began = a.Owner.now+d, dawn
	a.clients.ReleaseDue(a.Owner.now)
}

// connect lets a moment pass on each side.
func (a *actor) connect(client uint64, node format.NodeID) *line {
	a.elapse(time.Millisecond)
	defer a.elapse(time.Millisecond)
	return &line{owner: a, Sender: Sender{Client: client, Node: node, Connected: dawn.Add(a.Owner.now), Connection: a.Owner.now}}
}

func (l *line) spared() *line {
	l.Spared, l.Numbered = true, true
	return l
}

func (l *line) number(n int64) *line {
	l.Number = n
	return l
}

func (l *line) send() *sent { return l.sendTo(payments) }

func (l *line) sendTo(p format.Partition) *sent {
	s := &sent{Append: Append{Partition: p, Batch: header(-1, -1, -1, 1), Sender: l.Sender}}
	s.Waiter = s
	s.Sender.Arrived = dawn.Add(l.owner.Owner.now)
	timestamp := dawn.UnixMilli() + l.Number
	if l.counts {
		timestamp = s.Sender.Arrived.UnixMilli()
	}
	binary.BigEndian.PutUint64(s.Batch[27:], uint64(timestamp))
	l.owner.Append(&s.Append)
	l.owner.collect()
	return s
}

func (a *actor) settle() {
	a.elapse(order.StragglerWait)
	a.flush()
}

func (l *line) want(err error) {
	l.owner.stage.Helper()
	got := l.send()
	l.owner.settle()
	l.owner.stage.wantError(got, err)
}

func TestABatchOnTheOldRouteIsRefusedOnceOneHasComeByTheNew(t *testing.T) {
	owner := newStage(t).found()
	old, stranger := owner.connect(1, 10), owner.connect(2, 10)
	old.want(nil)
	next := owner.connect(1, 20)
	next.want(nil)
	stranger.want(nil)
	old.want(ErrOldRoute)
	next.want(nil)
	owner.connect(1, 10).want(nil) // which does not let the old connection in again
	old.want(ErrOldRoute)
	next.want(ErrOldRoute)
}

// The batch through 20 may be from before the map changed back.
func TestANewRouteIsRefusedIfTheOldHasHadABatchSinceItConnected(t *testing.T) {
	owner := newStage(t).found()
	old, next := owner.connect(1, 10), owner.connect(1, 20)
	old.want(nil)
	held := next.send()
	straggler := old.send()
	owner.settle()
	owner.stage.wantOffset(straggler, 1)
	owner.stage.wantError(held, ErrOldRoute)
	old.want(ErrOldRoute) // or a second producer there would keep the first out for good
	owner.connect(1, 20).want(nil)
}

func TestAClientUsesOtherNodesForOtherPartitions(t *testing.T) {
	owner := newStage(t).found()
	others := []format.Partition{{Topic: 1, Index: 1}, {Topic: 1, Index: 64}, {Topic: 2}}
	owner.Place(format.Placement{CatalogSlots: 2, Partitions: others, Version: format.Newest})
	owner.flush()
	old, other := owner.connect(1, 10), owner.connect(1, 30)
	carryOn := func() {
		for _, p := range others {
			got := other.sendTo(p)
			owner.flush()
			owner.stage.wantError(got, nil)
		}
	}
	old.want(nil)
	carryOn()
	owner.connect(1, 20).want(nil)
	carryOn()
	other.want(ErrOldRoute)
}

func TestAConnectionThatHasPassedIsNotDoubtedWhenItsMemberCanNoLongerDateIt(t *testing.T) {
	owner := newStage(t).found()
	older := owner.connect(1, 20)
	owner.connect(1, 10).want(nil)
	first, second := owner.connect(1, 20), owner.connect(1, 20)
	first.want(nil)
	first.Connected, second.Connected = time.Time{}, time.Time{}
	first.want(nil)
	second.want(nil)
	older.want(ErrOldRoute)
}

func TestWhatIsHeldIsAnsweredWhenTheEpochEnds(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.connect(1, 10).want(nil)
	held := owner.connect(1, 20).send()
	owner.Abandon()
	owner.collect()
	if s.wantError(held, ErrNotOwner); held.InDoubt {
		t.Error("it is in doubt")
	}
}

func TestANewOwnerTakesNoBatchThatAnEarlierOneMayHaveBeenSentAfter(t *testing.T) {
	s := newStage(t)
	s.found().connect(1, 20).want(nil)
	owner := s.successor()
	owner.elapse(5 * time.Second)
	old := &line{owner: owner, Sender: Sender{Client: 1, Node: 10, Connected: dawn.Add(-time.Minute)}}
	old.want(ErrOldRoute)
	owner.connect(1, 10).want(nil)
	old.want(ErrOldRoute)
	old.spared().number(-dawn.UnixMilli()).want(ErrOldRoute)
}

func TestARouteThatIsForgottenStillKeepsOlderBatchesOut(t *testing.T) {
	owner := newStage(t).found()
	owner.limits.RouteBytes = 10_000
	old, steady := owner.connect(1, 10), owner.connect(2, 10)
	owner.connect(1, 20).want(nil)
	for client := range uint64(500) {
		owner.connect(3+client, 10).send()
		steady.want(nil)
	}
	if remembered := owner.clients.Remembered(); remembered > 100 {
		t.Errorf("it remembers %d clients", remembered)
	}
	old.want(ErrOldRoute)
}

func TestASparedClientWaitsForAsLongAsStragglersCome(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	old, next := owner.connect(1, 10).spared(), owner.connect(1, 20).spared()
	old.want(nil)
	got := []*sent{10: next.number(100).send()}
	for i := range 10 {
		owner.elapse(order.StragglerWait - 1)
		got[i] = old.number(int64(i)).send()
	}
	owner.settle()
	for i, batch := range got {
		s.wantOffset(batch, int64(1+i))
	}
	old.number(99).want(ErrOldRoute)
	old.number(101).want(nil) // the map has changed back
}

func TestStragglersHoldANewRouteUpForOnlySoLong(t *testing.T) {
	owner := newStage(t).found()
	old := owner.connect(1, 10).spared()
	old.want(nil)
	held := owner.connect(1, 20).spared().number(100).send()
	for range 2*order.MaxStragglerWait/order.StragglerWait + 2 {
		old.send()
		owner.elapse(order.StragglerWait / 2)
	}
	owner.flush()
	owner.stage.wantError(held, nil)
}

func TestAHeldBatchGoesAheadOfALaterOneByTheOldRoute(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	old, next := owner.connect(1, 10).spared(), owner.connect(1, 20).spared()
	old.want(nil)
	first, second := next.number(101).send(), old.number(102).send()
	owner.settle()
	s.wantOffset(first, 1)
	s.wantOffset(second, 2)
}

// Both have one id, so nothing is known of either, and each in turn changes its route with a batch on the way.
func TestSparedProducersWithOneIDKeepTheirOrderWhenTheirMapsChange(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	var lines [4]*line // each producer's to each node
	for i := range lines {
		lines[i] = owner.connect(1, format.NodeID(10+i%2))
		lines[i].Spared, lines[i].Shared = true, true
	}
	lines[0].number(0).want(nil)
	got := []*sent{0: lines[3].number(1).send(), 1: lines[2].number(2).send(), 3: lines[1].number(4).send(), 2: lines[0].number(3).send()}
	owner.settle()
	for i, batch := range got {
		s.wantOffset(batch, int64(1+i))
	}
}

func TestASparedClientsOldRouteGoesFirstIfItsTimestampsSayNothing(t *testing.T) {
	for _, step := range []int64{0, -1} {
		for _, fragile := range []bool{true, false} {
			s := newStage(t)
			owner := s.found()
			old, next := owner.connect(1, 10).spared(), owner.connect(1, 20).spared()
			old.Fragile, next.Fragile = fragile, fragile
			old.number(step).want(nil)
			old.number(2 * step).want(nil)
			second, first := next.number(4*step).send(), old.number(3*step).send()
			if owner.settle(); fragile {
				s.wantOffset(first, 2)
				s.wantOffset(second, 3)
			} else if refused := s.wantOrderedOrRefused(2, first, second); refused > 1 {
				t.Errorf("with a step of %d, both are refused", step)
			}
		}
	}
}

// wantOrderedOrRefused takes batches in the order of their sending. Those that are not refused must have the offsets from next on.
func (s *stage) wantOrderedOrRefused(next int64, batches ...*sent) (refused int) {
	s.Helper()
	for _, batch := range batches {
		if batch.Err == ErrOldRoute && !batch.InDoubt {
			refused++
			continue
		}
		s.wantOffset(batch, next)
		next++
	}
	return refused
}

func TestANewOwnerWaitsForASparedClientsStragglers(t *testing.T) {
	s := newStage(t)
	s.found().connect(1, 20).want(nil)
	owner := s.successor()
	old, next := owner.connect(1, 10).spared(), owner.connect(1, 20).spared()
	second, first := next.number(2).send(), old.number(1).send()
	owner.settle()
	s.wantOffset(first, 1)
	s.wantOffset(second, 2)
}

func TestTwoSparedProducersWithOneIDOnTwoRoutesAreRefusedNothing(t *testing.T) {
	for _, known := range []bool{false, true} {
		owner := newStage(t).found()
		one, other := owner.connect(1, 10).spared(), owner.connect(1, 20).spared()
		one.Numbered, one.Shared, one.counts, other.counts = !known, known, true, true
		for i := range int64(5) {
			one.number(1000 + i).want(nil)
			other.number(i).want(nil)
		}
	}
}

// The second one's clock is a second behind, so its batches may be taken for the first one's stragglers.
func TestTwoSparedProducersWithOneIDAndSkewedClocksAreOrderedOrRefused(t *testing.T) {
	for _, known := range []bool{false, true} {
		s := newStage(t)
		owner := s.found()
		one, other := owner.connect(1, 10).spared(), owner.connect(1, 20).spared()
		one.Numbered, one.Shared = !known, known
		var got []*sent
		for i := range int64(5) {
			ahead := one.number(1000 + i).send()
			owner.settle()
			s.wantError(ahead, nil)
			got = append(got, ahead, other.number(i).send())
			owner.settle()
		}
		if refused := s.wantOrderedOrRefused(0, got...); known && refused > 0 {
			t.Errorf("%d batches are refused, although the id is known to be shared", refused)
		}
	}
}

// Producers with the fence and one id. Each learns the new map only by being refused, and first dials its old node once more.
func TestProducersThatShareAFenceAreAllLetInOnceTheyShareTheMap(t *testing.T) {
	owner := newStage(t).found()
	fleet, refusals := make([]*line, 20), make([]int, 20)
	for i := range fleet {
		fleet[i] = owner.connect(1, 10)
		fleet[i].want(nil)
	}
	fleet[0], refusals[0] = owner.connect(1, 20), 1
	for range 5 {
		for i, producer := range fleet {
			got := producer.send()
			if owner.settle(); got.Err == nil {
				continue
			}
			if refusals[i]++; refusals[i] == 1 {
				fleet[i] = owner.connect(1, 10)
			} else {
				fleet[i] = owner.connect(1, 20)
			}
		}
	}
	for _, producer := range fleet {
		producer.want(nil)
	}
}
