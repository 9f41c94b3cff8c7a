package lane

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

func TestAcknowledgesInSlotOrder(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	first, firstPut := owner.event(0), owner.tick()
	second, secondPut := owner.event(1), owner.tick()

	owner.decide(secondPut)
	s.wantError(second, errUnanswered)
	s.wantEnd(owner, 0)

	owner.decide(firstPut)
	s.wantOffset(first, 0)
	s.wantOffset(second, 1)
}

func TestAQuietLaneFlushesAtOnceUntilItsSavingsAreSpent(t *testing.T) {
	owner := newStage(t).found()
	owner.now += time.Hour
	for sequence := range int32(2 * DefaultLimits.SavedFlushes) {
		owner.event(sequence)
		owner.Tick(owner.now)
	}
	if owner.collect(); len(owner.requests) != 1+DefaultLimits.SavedFlushes {
		t.Errorf("%d puts at one instant, want one and the %d saved", len(owner.requests), DefaultLimits.SavedFlushes)
	}
}

func TestASegmentPastASealIsNeverAcknowledged(t *testing.T) {
	s := newStage(t)
	zombie := s.found()
	first, firstPut := zombie.event(0), zombie.tick()
	second, secondPut := zombie.event(1), zombie.tick()
	zombie.decide(secondPut)

	successor := s.successor()
	zombie.decide(firstPut)

	s.wantError(first, ErrNotOwner)
	s.wantError(second, ErrNotOwner)
	s.wantEnd(successor, 0)
}

func TestABatchThatWasForwardedToAnEarlierLeaderEpochIsRefused(t *testing.T) {
	s := newStage(t)
	s.found()
	owner := s.successor()
	forward := func(leaderEpoch int32) *sent {
		b := &sent{}
		b.Append = Append{Partition: payments, Batch: header(-1, -1, -1, 1), Forwarded: true, LeaderEpoch: leaderEpoch, Waiter: b}
		owner.Append(&b.Append)
		return b
	}
	late, current := forward(0), forward(1)
	owner.flush()
	s.wantError(late, ErrNotOwner)
	s.wantOffset(current, 0)
}

func TestALateCopyOfAnOldBatchHoldsUpNoNewOne(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	const batches = 2 * format.RetryWindow
	for sequence := range int32(batches) {
		owner.commit(sequence)
	}
	late := owner.event(1)
	s.wantOffset(owner.commit(batches), batches)
	s.wantError(late, errUnanswered)
	s.wantOffset(owner.finish(late), 1)
}

func TestAPutThatLandedUnheardIsOurs(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	event, put := owner.event(0), owner.tick()
	owner.land(put)
	owner.decide(put)
	s.wantOffset(event, 0)
}

func TestARetryFindsItsOffsetOnTheSuccessor(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.checkpoint()
	owner.commit(1)
	owner.event(2)
	owner.land(owner.tick())

	successor := s.successor()
	for sequence := range int32(3) {
		s.wantOffset(successor.event(sequence), int64(sequence))
	}
	s.wantOffset(successor.commit(3), 3)
}

func TestARetryWaitsForItsOriginal(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.event(0)
	put := owner.tick()
	retry := owner.event(0)
	s.wantError(retry, errUnanswered)
	owner.decide(put)
	s.wantOffset(retry, 0)
	s.wantEnd(owner, 1)
}

func TestABatchNeverOvertakesOneLostWithAnEarlierOwner(t *testing.T) {
	s := newStage(t)
	s.found().commit(0)
	successor := s.successor()
	s.wantError(successor.event(2), ErrOvertaking)
	s.wantError(successor.send(8, 0, 1, 1), ErrMidstream)
	s.wantError(successor.send(7, 1, 1, 1), ErrOvertaking)
	s.wantOffset(successor.commit(1), 1)
	s.wantOffset(successor.commit(2), 2)
}

func TestWhatNoFaultCanCauseIsRefusedForGood(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for sequence := range int32(format.RetryWindow + 1) {
		owner.commit(sequence)
	}
	owner.send(8, 3, 0, 1)
	gap := owner.sendAs(Append{Batch: header(7, 0, 9, 1), Repeated: true, Insisted: true})
	overlap, oldEpoch := owner.send(7, 0, 5, 2), owner.send(8, 2, 0, 1)
	owner.flush()
	s.wantError(gap, ErrOutOfOrder)
	s.wantError(overlap, ErrOutOfOrder)
	s.wantError(oldEpoch, ErrOldProducerEpoch)
}

func TestAGapMayBeABatchThatIsStillToComeUntilItsClientInsists(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	early := owner.sendAs(Append{Batch: header(7, 0, 2, 1), Repeated: true})
	owner.flush()
	s.wantError(early, ErrOvertaking)
	s.wantOffset(owner.commit(1), 1)
}

func TestAZombieNeverSaysOutOfOrder(t *testing.T) {
	s := newStage(t)
	zombie := s.found()
	zombie.commit(0)
	s.successor().commit(1)
	next := zombie.sendAs(Append{Batch: header(7, 0, 2, 1), Repeated: true, Insisted: true})
	zombie.flush()
	s.wantError(next, ErrNotOwner)
}

func TestSequencesWrapAround(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.send(7, 0, 0, math.MaxInt32)
	across := owner.send(7, 0, math.MaxInt32, 3)
	owner.flush()
	s.wantOffset(across, math.MaxInt32)
	s.wantOffset(owner.send(7, 0, math.MaxInt32, 3), math.MaxInt32)
	s.wantOffset(owner.commit(2), math.MaxInt32+3)
}

func TestAZombieCannotConfirm(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	before := owner.confirm()
	probe := owner.tick()
	empty := owner.land(probe)

	s.successor().commit(0)
	after := owner.confirm()
	owner.Decided(probe, empty)
	owner.collect()
	if *before != nil || *after != errUnanswered {
		t.Fatalf("a probe that began between two questions gave %v and %v", *before, *after)
	}
	if owner.flush(); *after != ErrNotOwner {
		t.Fatalf("a zombie's confirmation gave %v", *after)
	}
}

func TestAPutBegunBeforeAQuestionDoesNotConfirmIt(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.event(0)
	put := owner.tick()
	owner.land(put)
	s.successor().commit(1)

	question := owner.confirm()
	if owner.decide(put); *question != errUnanswered {
		t.Fatalf("confirmed by an old put: %v", *question)
	}
}

func TestADroppedTopicTakesNoMoreAppends(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	before := owner.event(0)
	owner.Place(format.Placement{CatalogSlots: 2, Dropped: []format.TopicID{payments.Topic}})
	s.wantError(owner.event(1), ErrNotOwner)
	owner.flush()
	s.wantOffset(before, 0)
	if s.successor().State().Partition(payments) != nil {
		t.Fatal("the partition is back after a takeover")
	}
}

func TestASealInACollectedSlotIsNotTrusted(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	paused := fold.NewFollower(s, 0)
	_, err := paused.CatchUp(t.Context())
	s.must(err)

	collected := format.SlotKey(0, owner.State().Next)
	owner.commit(0)
	owner.checkpoint()
	s.must(s.bucket.Delete(t.Context(), []string{collected}))

	if _, err := s.tryTakeOver(paused); !errors.Is(err, chain.ErrOvertaken) {
		t.Fatalf("taking over from a collected slot gave %v", err)
	}
	s.wantEnd(s.takeOver(paused), 1)
}

func TestATakeoverAfterAnInterruptedLookKeepsWhatThatLookRead(t *testing.T) {
	s := newStage(t)
	owner, follower := s.found(), fold.NewFollower(s, 0)
	_, err := follower.CatchUp(s.Context())
	s.must(err)
	s.wantOffset(owner.commit(0), 0)

	ctx, interrupt := context.WithCancel(s.Context())
	defer interrupt()
	s.before = func(r store.Request) {
		if r.Key == format.SlotKey(0, owner.State().Next) {
			interrupt()
		}
	}
	if _, err := follower.CatchUp(ctx); err == nil {
		t.Fatal("the look was not interrupted")
	}
	s.wantEnd(s.takeOver(follower), 1)
}

func TestOnlyOneContenderWins(t *testing.T) {
	s := newStage(t)
	s.found().commit(0)
	loser := fold.NewFollower(s, 0)
	s.before = func(r store.Request) {
		if r.Op == store.Claim && r.Key == format.OpenKey(0, 1) {
			s.before = nil
			s.successor()
		}
	}
	if _, err := s.tryTakeOver(loser); !errors.Is(err, chain.ErrOvertaken) || loser.State().Next.Epoch != 1 {
		t.Fatalf("the second contender got %v, at %v", err, loser.State().Next)
	}
}

func TestATakeoverOutrunsALiveOwner(t *testing.T) {
	s := newStage(t)
	owner, follower := s.found(), fold.NewFollower(s, 0)
	_, err := follower.CatchUp(t.Context())
	s.must(err)
	acknowledged := int32(0)
	var race func(store.Request)
	race = func(r store.Request) {
		s.before = nil
		// The owner fills 20 slots while each round of seals is on its way.
		for i := 0; i < 20 && r.Key == format.SlotKey(0, follower.State().Next) && !owner.Ended(); i++ {
			if owner.commit(acknowledged).Err == nil {
				acknowledged++
			}
		}
		s.before = race
	}
	s.before = race
	s.wantEnd(s.takeOver(follower), int64(acknowledged))
}

func TestAHandOverCostsTheStandbyOneRequest(t *testing.T) {
	s := newStage(t)
	owner, standby := s.found(), fold.NewFollower(s, 0)
	_, err := standby.CatchUp(t.Context())
	s.must(err)
	last := owner.event(0)
	owner.HandOver()
	s.wantError(owner.event(1), ErrNotOwner)
	owner.flush()
	owner.flush()
	s.wantOffset(last, 0)

	for _, object := range append(owner.heads, owner.end.Seal) {
		s.must(standby.Offer(object))
	}
	requests := 0
	s.before = func(store.Request) { requests++ }
	if s.wantEnd(s.takeOver(standby), 1); requests != 1 {
		t.Fatalf("took %d requests", requests)
	}
}

func TestALargeCheckpointIsCopiedWhileTheLaneGoesOn(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	for id := range int64(fold.ProducersPerPart) {
		owner.send(100+id, 0, 0, 1)
	}
	owner.flush()
	_, err := fold.WriteCheckpoint(t.Context(), s, format.DefaultBounds, &busyLock{owner: owner}, owner.State())
	s.must(err)

	successor := s.successor()
	s.wantOffset(successor.send(100, 0, 0, 1), 0)
	s.wantOffset(successor.event(0), fold.ProducersPerPart)
	s.wantOffset(successor.event(1), fold.ProducersPerPart+1)
	s.wantOffset(successor.commit(2), fold.ProducersPerPart+2)
}

// A busyLock commits an event whenever it is released.
type busyLock struct {
	owner    *actor
	sequence int32
}

func (l *busyLock) Lock() {}

func (l *busyLock) Unlock() {
	l.owner.commit(l.sequence)
	l.sequence++
}

func TestAMissingSegmentIsNamed(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	missing := format.SlotKey(0, owner.State().Next)
	owner.commit(0)
	s.successor()
	s.must(s.bucket.Delete(t.Context(), []string{missing}))
	if _, err := fold.NewFollower(s, 0).CatchUp(t.Context()); !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), missing) {
		t.Fatalf("got %v, want damage to %s", err, missing)
	}
}
