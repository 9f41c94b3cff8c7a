package forward

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

func TestAnOwnersAnswersReachTheClients(t *testing.T) {
	for _, owner := range []*format.Member{self, alice} {
		r := newRig(t, routes{owner: owner})
		r.append(idempotent, plain, idempotent)
		r.wantAt(owner, 0, 1, 2)
		r.wantTold(errUnanswered, errUnanswered, errUnanswered)
		r.answer(owner, nil, nil, lane.ErrOvertaking)
		if r.wantTold(nil, nil, lane.ErrOvertaking); len(r.core.queues) > 0 {
			t.Error("an empty queue is kept")
		}
	}
}

func TestWhatIsHeldGoesToTheNextOwnerInOrder(t *testing.T) {
	for _, next := range []*format.Member{self, bob} {
		r := newRig(t, routes{owner: alice})
		r.append(idempotent, idempotent)
		r.owners[alice].silent = true
		r.follow(routes{})
		r.append(plain, idempotent, plain)
		r.follow(routes{owner: next, leaderEpoch: 1})
		r.wantAt(next, 0, 1, 2, 3, 4)
		r.answer(next, nil, nil, nil, nil, nil)
		r.owners[alice].silent = false
		r.answer(alice, lane.ErrNotOwner, nil)
		r.wantTold(nil, nil, nil, nil, nil)
	}
}

func TestABatchWithoutIdempotenceIsSentOnce(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"a refusal":     func(r *rig) { r.answer(alice, lane.ErrNotOwner, lane.ErrNotOwner) },
		"a broken link": func(r *rig) { r.core.Broken(r.owners[alice].link) },
		"a new owner":   func(*rig) {},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, routes{owner: alice})
			r.append(plain, idempotent)
			lose(r)
			r.follow(routes{owner: bob, leaderEpoch: 1})
			r.wantAt(bob, 1)
			r.wantTold(lane.ErrNotOwner, errUnanswered)
		})
	}
}

func TestWhatWasNeverWrittenCountsAsHeld(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: alice})
	r.owners[alice].silent = true
	r.append(plain)
	r.follow(routes{owner: bob, leaderEpoch: 1})
	r.wantAt(bob, 0)
}

func TestALocalLaneReturnsItsBatchesBeforeAnyGoElsewhere(t *testing.T) {
	r := newRig(t, routes{owner: self})
	r.append(idempotent, plain)
	r.follow(routes{owner: alice, leaderEpoch: 1})
	r.append(plain)
	r.wantAt(alice)
	r.answer(self, lane.ErrNotOwner, nil)
	r.wantAt(alice, 0, 2)
}

func TestAnOwnerThatRefusesIsProbedWithOneBatch(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent, idempotent)
	r.answer(alice, lane.ErrNotOwner, lane.ErrOvertaking) // as when a move is called off between the two
	r.append(idempotent)
	r.wantAt(alice)
	r.wait(probeInterval)
	r.wantAt(alice, 0)
	r.answer(alice, lane.ErrNotOwner)
	r.wait(2 * probeInterval)
	r.answer(alice, nil)
	r.wantAt(alice, 1, 2)
	r.wantTold(nil, errUnanswered, errUnanswered)
}

func TestNothingWaitsToBeSentForLongerThanARequestWould(t *testing.T) {
	r := newRig(t, routes{})
	r.append(idempotent)
	r.wait(time.Second)
	r.append(idempotent)
	r.wait(holdFor - time.Second)
	r.wantTold(lane.ErrNotOwner, errUnanswered)

	r = newRig(t, routes{owner: alice, standby: alice})
	r.owners[alice].silent = true
	r.append(plain)
	for range holdFor / TickInterval { // an owner with no room, which says so
		r.must(r.core.Received(r.owners[alice].link, nil))
		r.wait(TickInterval)
	}
	if r.wantTold(lane.ErrNotOwner); len(r.core.queues) > 0 {
		t.Error("an empty queue is kept")
	}
}

func TestANodeThatMayNotForwardFinishesWhatIsInFlightAndHoldsNothing(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent, idempotent)
	r.follow(routes{owner: alice, unready: true})
	r.append(idempotent)
	r.wantTold(errUnanswered, errUnanswered, lane.ErrNotOwner)
	r.answer(alice, nil, lane.ErrNotOwner)
	r.follow(routes{owner: self, leaderEpoch: 1, unready: true})
	r.append(idempotent, idempotent)
	r.answer(self, lane.ErrNotOwner, nil)
	r.wantTold(nil, lane.ErrNotOwner, lane.ErrNotOwner, lane.ErrNotOwner, nil)
}

func TestClientsAreSentAwayOnlyIfOthersReachTheOwner(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		r := newRig(t, routes{owner: alice, unheard: unheard})
		r.append(idempotent)
		r.owners[alice].silent = true
		r.wait(lostAfter + TickInterval)
		if r.core.Stranded() == unheard {
			t.Errorf("stranded is %v", unheard)
		}
		if r.append(idempotent); unheard {
			r.wantTold(errUnanswered, errUnanswered)
			continue
		}
		r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner)
		r.owners[alice].silent, r.owners[alice].got = false, nil
		r.wait(TickInterval)
		r.append(idempotent)
		r.wantAt(alice, 2)
	}
}

func TestAPauseOfItsOwnMakesANodeGiveUpNoLink(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(plain)
	r.now += time.Minute
	r.wait(TickInterval)
	r.answer(alice, nil)
	r.wantTold(nil)
}

func TestWhatANodeFindsAfterALongPauseGoesNoFurtherThanItsOwnLanes(t *testing.T) {
	r := newRig(t, routes{owner: self})
	r.append(idempotent)
	r.now += 2 * longPause
	r.follow(routes{owner: self})
	r.append(idempotent)
	r.wantAt(self, 0, 1)
	r.wait(backlogTime + TickInterval)
	r.append(idempotent)
	r.follow(routes{owner: alice, leaderEpoch: 1})
	r.answer(self, lane.ErrNotOwner, lane.ErrNotOwner, lane.ErrNotOwner)
	r.wantAt(alice, 2)
	r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner, errUnanswered)
}

func TestALinkIsOpenedAheadAndClosedOnceItIsOfNoUse(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: bob})
	r.wait(2 * linkIdleFor)
	link := r.owners[bob].link
	if link == nil || !link.up || link.over || link.serial != 1 {
		t.Fatalf("the link to the standby is %+v", link)
	}
	r.follow(routes{owner: alice})
	if r.wait(linkIdleFor + time.Second); !link.over || len(r.core.peers) > 0 {
		t.Fatalf("the link is %+v, and there are %d peers", link, len(r.core.peers))
	}
}

func TestANewerLinkFencesAnOlderOne(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: alice})
	o := r.owners[alice]
	o.silent = true
	r.append(plain)
	old, late := o.inlet, r.core.Gather(o.link, nil)
	r.core.Broken(o.link)
	o.silent = false
	r.append(plain)
	r.wait(redialInterval)
	if err := take(old, late); err != errFenced {
		t.Errorf("a frame on the older link got %v", err)
	}
	r.wantAt(alice, 1)
	old.Close()
	if o.inlet.Close(); len(o.intake.callers) > 0 {
		t.Error("a caller with no link is remembered")
	}
}

func TestAGapIsNeverOutOfOrderOnceThereHasBeenAnotherNode(t *testing.T) {
	r := newRig(t, routes{owner: self, alone: true})
	r.append(idempotent)
	r.follow(routes{owner: self})
	r.follow(routes{owner: self, alone: true})
	r.append(idempotent)
	if got := r.owners[self].got; got[0].Reconnected || !got[1].Reconnected {
		t.Errorf("a lone node's batch is %+v, and a later one %+v", got[0], got[1])
	}

	r = newRig(t, routes{owner: alice, leaderEpoch: 4, alone: true})
	a := numbered(0, idempotent)
	a.Repeated, a.RetriesLate = true, true
	r.core.Append(&a)
	r.settle()
	if got := r.owners[alice].got[0]; !got.Reconnected || !got.Repeated || !got.RetriesLate || !got.Forwarded || got.LeaderEpoch != 4 || got.Partition != payments {
		t.Errorf("a forwarded batch is %+v", got)
	}
}

func TestEveryErrorKeepsItsIdentityAndItsMessage(t *testing.T) {
	errs := []error{format.Within("a batch", 2, 1), fmt.Errorf("%w: why", lane.ErrUnrecalled), errors.New("something new")}
	for _, want := range append(errs, codes[1:]...) {
		_, got, rest, whole := cutOutcome(appendOutcome(nil, 1, outcome{err: want}))
		if !whole || len(rest) > 0 || got.err.Error() != want.Error() {
			t.Errorf("%v became %v", want, got.err)
		}
		for _, known := range codes[2:] {
			if errors.Is(got.err, known) != errors.Is(want, known) || (got.err == known) != (want == known) {
				t.Errorf("%v changed in whether it is %v", want, known)
			}
		}
	}
}

func TestADamagedBatchReachesNoLane(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: alice})
	o := r.owners[alice]
	o.silent = true
	r.append(idempotent, idempotent)
	frame := r.core.Gather(o.link, nil)
	frame[len(frame)-1]++
	r.must(take(o.inlet, frame))
	o.silent = false
	r.wantAt(alice, 0)
	r.answer(alice, nil)
	r.wantTold(nil, batch.ErrCorrupt)
}

func FuzzFrames(f *testing.F) {
	a := numbered(0, idempotent)
	f.Add(endFrame(appendRequest(beginFrame(nil), 0, Destination{}, &a), 1))
	f.Add(endFrame(appendOutcome(beginFrame(nil), 0, outcome{err: errors.New("why")}), 1))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if len(frame) < HeaderBytes {
			return
		}
		r := newRig(t, routes{owner: alice})
		r.append(idempotent)
		if h, err := ParseHeader(frame); err == nil && h.BodyBytes == len(frame)-HeaderBytes {
			_ = take(r.owners[alice].inlet, frame)
		}
		_ = r.core.Received(r.owners[alice].link, frame[HeaderBytes:])
	})
}
