package forward

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
	"driftlog/test/known"
)

func TestAnOwnersAnswersReachTheClients(t *testing.T) {
	for _, owner := range []*format.Statement{self, alice} {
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
	for _, next := range []*format.Statement{self, bob} {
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

// heardOrNot runs a test in which an owner is replaced while it owes answers: once as it dies, and once as it talks on and never gives them.
func heardOrNot(t *testing.T, test func(t *testing.T, leave func(*rig, routes))) {
	t.Run("unheard", func(t *testing.T) {
		test(t, func(r *rig, next routes) { next.unheard = true; r.follow(next) })
	})
	t.Run("heard", func(t *testing.T) {
		test(t, func(r *rig, next routes) { r.follow(next); r.wait(linkSilence) })
	})
}

func TestABatchWithoutIdempotenceIsSentOnce(t *testing.T) {
	heardOrNot(t, func(t *testing.T, leave func(*rig, routes)) {
		for name, lose := range map[string]func(*rig){
			"a refusal in doubt": func(r *rig) {
				r.owners[alice].got[0].InDoubt = true
				r.answer(alice, lane.ErrNotOwner, lane.ErrNotOwner)
			},
			"a broken link": func(r *rig) { r.core.Broken(r.owners[alice].link) },
			"a new owner":   func(*rig) {},
		} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, routes{owner: alice})
				r.append(plain, idempotent)
				lose(r)
				leave(r, routes{owner: bob, leaderEpoch: 1})
				r.wantAt(bob, 1)
				r.wantTold(lane.ErrNotOwner, errUnanswered)
			})
		}
	})
}

func TestABatchWithoutIdempotenceThatWasTurnedAwayGoesToTheNextOwner(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(plain, plain)
	r.answer(alice, lane.ErrNotOwner, lane.ErrNotOwner)
	r.follow(routes{owner: bob, leaderEpoch: 1})
	r.wantAt(bob, 0, 1)
}

func TestABatchThatWasTurnedAwayIsRefusedIfALaterOneMayHaveBeenStored(t *testing.T) {
	heardOrNot(t, func(t *testing.T, leave func(*rig, routes)) {
		for later, answers := range map[error][]error{nil: {lane.ErrNotOwner, nil}, lane.ErrNotOwner: {lane.ErrNotOwner}} {
			r := newRig(t, routes{owner: alice})
			r.append(plain, plain)
			r.answer(alice, answers...)
			leave(r, routes{owner: bob, leaderEpoch: 1})
			r.wantAt(bob)
			r.wantTold(lane.ErrNotOwner, later)
		}
	})
}

func TestABatchIsNotSentAgainIfALaterOneWasAcknowledgedFirst(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(plain, plain)
	slices.Reverse(r.owners[alice].got)
	r.answer(alice, nil, lane.ErrNotOwner)
	r.follow(routes{owner: bob, leaderEpoch: 1})
	r.wantAt(bob)
	r.wantTold(lane.ErrNotOwner, nil)
}

func TestABatchIsSentAgainIfOnlyAnotherConnectionsWasAcknowledgedFirst(t *testing.T) {
	for _, other := range []lane.Sender{{Client: 1, Connection: 2}, {Client: 2, Connection: 1}} {
		r := newRig(t, routes{owner: alice})
		r.append(plain, plain)
		r.sent[0].Sender, r.sent[1].Sender = lane.Sender{Client: 1, Connection: 1}, other
		r.answer(alice, lane.ErrNotOwner, nil)
		r.follow(routes{owner: bob, leaderEpoch: 1})
		r.wantAt(bob, 0)
	}
}

func TestHavingBeenTurnedAwayOnceDoesNotExcuseALaterTry(t *testing.T) {
	heardOrNot(t, func(t *testing.T, leave func(*rig, routes)) {
		r := newRig(t, routes{owner: alice})
		r.append(plain)
		r.answer(alice, lane.ErrNotOwner)
		r.follow(routes{owner: bob, leaderEpoch: 1})
		r.wantAt(bob, 0)
		leave(r, routes{owner: alice, leaderEpoch: 2})
		r.wantAt(alice)
		r.wantTold(lane.ErrNotOwner)
	})
}

// News of a move or a hand-over goes by other links than the old owner's answers, and may come first.
func TestALiveOwnersAnswersAreAwaitedOnceAnotherIsNamed(t *testing.T) {
	for _, next := range []*format.Statement{self, bob} {
		r := newRig(t, routes{owner: alice})
		r.append(plain, plain, idempotent)
		r.follow(routes{owner: next, leaderEpoch: 1})
		r.append(plain)
		r.wait(linkSilence / 2)
		r.wantAt(next)
		r.answer(alice, nil, lane.ErrNotOwner, lane.ErrNotOwner)
		r.wantAt(next, 1, 2, 3)
		r.answer(next, nil, nil, nil)
		r.wantTold(nil, nil, nil, nil)
	}
}

func TestAnOldOwnerThatTalksButDoesNotAnswerIsGivenUp(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(plain, idempotent)
	r.follow(routes{owner: bob, leaderEpoch: 1})
	r.wait(linkSilence)
	r.wantAt(bob, 1)
	if r.wantTold(lane.ErrNotOwner, errUnanswered); !r.sent[0].InDoubt || r.owners[alice].link.over {
		t.Error("the batch is not in doubt, or the link was given up too")
	}
}

func TestIdempotentBatchesWaitForNoOldOwner(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent)
	r.follow(routes{owner: bob, leaderEpoch: 1})
	r.wantAt(bob, 0)
}

func TestALinkToANodeThatIsStoppedIsClosedOnceItHasAnswered(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(plain)
	link := r.owners[alice].link
	r.follow(routes{owner: bob, leaderEpoch: 1, retired: alice})
	r.wait(links.PingInterval)
	r.answer(alice, nil)
	r.wantTold(nil)
	if r.wait(holdFor); !link.over || r.owners[alice].link != link {
		t.Error("the link is still open, or another was made")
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
	r.wait(links.PingInterval)
	r.wantAt(alice, 0)
	r.answer(alice, lane.ErrNotOwner)
	r.wait(2 * links.PingInterval)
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
	for range holdFor / timing.Tick { // an owner with no room, which says so
		r.must(r.core.Received(r.owners[alice].link, make([]byte, clockBytes)))
		r.wait(timing.Tick)
	}
	if r.wantTold(lane.ErrNotOwner); len(r.core.queues) > 0 {
		t.Error("an empty queue is kept")
	}
}

func TestAPatientAppendOutwaitsTheOthersOfItsPartition(t *testing.T) {
	r := newRig(t, routes{})
	r.append(idempotent, idempotent)
	r.sent[0].AwaitedOwner = new(atomic.Bool)
	r.wait(holdFor)
	r.wantTold(errUnanswered, lane.ErrNotOwner)
	r.append(idempotent)
	r.sent[2].AwaitedOwner = new(atomic.Bool)
	r.wait(holdPatientFor - holdFor)
	r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner, errUnanswered)
	r.follow(routes{owner: alice})
	r.wantAt(alice, 2)
}

// Replies leave in order, so a deleted topic would hold up the acks of all others.
func TestNoAppendIsPatientWithAnOwnerThatTurnsItAway(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent)
	r.sent[0].AwaitedOwner = new(atomic.Bool)
	for range timing.Request / timing.Tick {
		if len(r.owners[alice].got) > 0 {
			r.answer(alice, lane.ErrNotOwner)
		}
		r.wait(timing.Tick)
	}
	r.wantTold(lane.ErrNotOwner)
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
		r.wait(lostAfter + timing.Tick)
		if r.core.Stranded() == unheard {
			t.Errorf("stranded is %v", unheard)
		}
		if r.append(idempotent); unheard {
			r.wantTold(errUnanswered, errUnanswered)
			continue
		}
		r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner)
		r.owners[alice].silent, r.owners[alice].got = false, nil
		r.wait(timing.Tick)
		r.append(idempotent)
		r.wantAt(alice, 2)
	}
}

// A refusal would keep its client here, and a reset at once would only bring it back.
func TestANewConnectionsAppendIsHeldAtANodeWithNoWayToTheOwner(t *testing.T) {
	for _, mended := range []bool{false, true} {
		r := newRig(t, routes{owner: alice})
		r.append(idempotent)
		r.owners[alice].silent = true
		r.append(idempotent, idempotent)
		r.sent[1].NewConnection = true
		r.wait(holdFor - 2*timing.Tick)
		r.wantTold(lane.ErrNotOwner, errUnanswered, lane.ErrNotOwner)
		if r.sent[0].Unreached || !r.sent[1].Unreached {
			t.Errorf("unreached is %v for the refused one, and %v for the held one", r.sent[0].Unreached, r.sent[1].Unreached)
		}
		if !mended {
			r.wait(3 * timing.Tick)
			r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner, lane.ErrNotOwner)
			continue
		}
		r.owners[alice].silent, r.owners[alice].got = false, nil
		r.wait(timing.Tick)
		r.wantAt(alice, 1)
	}
}

func TestAPauseOfItsOwnMakesANodeGiveUpNoLink(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(plain)
	r.now += time.Minute
	r.wait(timing.Tick)
	r.answer(alice, nil)
	r.wantTold(nil)
}

func TestWhatANodeFindsAfterALongPauseGoesNoFurtherThanItsOwnLanes(t *testing.T) {
	r := newRig(t, routes{owner: self})
	r.append(idempotent)
	r.now += 2 * pause.Long
	r.follow(routes{owner: self})
	r.append(idempotent)
	r.wantAt(self, 0, 1)
	r.wait(pause.Backlog + timing.Tick)
	r.append(idempotent)
	r.follow(routes{owner: alice, leaderEpoch: 1})
	r.answer(self, lane.ErrNotOwner, lane.ErrNotOwner, lane.ErrNotOwner)
	r.wantAt(alice, 2)
	r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner, errUnanswered)
}

func TestALinkIsOpenedAheadAndClosedOnceItIsOfNoUse(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: bob})
	r.wait(2 * timing.KeepIdle)
	link := r.owners[bob].link
	if link == nil || !link.up || link.over || link.serial != 1 {
		t.Fatalf("the link to the standby is %+v", link)
	}
	r.follow(routes{owner: alice})
	if r.wait(timing.KeepIdle + time.Second); !link.over || len(r.core.peers) > 0 {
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
	r.wait(links.PingInterval)
	if err := take(old, late); err != errFenced {
		t.Errorf("a frame on the older link got %v", err)
	}
	r.wantAt(alice, 1)
	old.Close()
	if o.inlet.Close(); len(o.intake.callers) > 0 {
		t.Error("a caller with no link is remembered")
	}
}

func TestAForwardedBatchKeepsWhatIsKnownOfIt(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: alice, leaderEpoch: 4})
	r.wait(time.Second)
	flagsOf := func(a *lane.Append) []*bool {
		own, senders := flagsOf(a), senderFlagsOf(&a.Sender)
		return append(own[:], senders[:]...)
	}
	for set := range flagsOf(new(lane.Append)) {
		a := numbered(0, plain)
		a.Digest, a.Sender = 77, lane.Sender{Client: 5, Connected: callersZero.Add(2*timing.KeepAlive - 1), Connection: time.Second, Number: -9, Arrived: callersZero.Add(time.Second)}
		*flagsOf(&a)[set] = true
		r.core.Append(&a)
		r.settle()
		got := r.owners[alice].got[set]
		for bit, flag := range flagsOf(got) {
			if *flag != (bit == set) {
				t.Errorf("with flag %d it is %+v", set, got)
			}
		}
		sender := lane.Sender{Client: 5, Node: self.ID, Connected: ownersZero.Add(timing.KeepAlive), Connection: time.Second, Number: -9, Spared: a.Sender.Spared, Numbered: a.Sender.Numbered}
		sender.Arrived, sender.Fragile, sender.Shared, sender.Unacked = ownersZero.Add(time.Second), a.Sender.Fragile, a.Sender.Shared, a.Sender.Unacked
		if sender.Stray = a.Sender.Stray; a.Sender.AtDoor {
			sender.PlaceAtDoor(a.Sender.Number)
		}
		if got.Sender != sender || got.Digest != 77 || !got.Forwarded || got.LeaderEpoch != 4 || got.Partition != payments {
			t.Errorf("a forwarded batch is %+v", got)
		}
	}
}

func TestAPauseOfTheMemberMakesNoLaterRequestSeemYounger(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: alice})
	r.now += 5 * time.Second
	r.wait(5 * time.Second)
	a := numbered(0, plain)
	a.Sender = lane.Sender{Client: 5, Arrived: callersZero.Add(r.now - time.Second)}
	r.core.Append(&a)
	r.settle()
	if age := ownersZero.Add(r.now).Sub(r.owners[alice].got[0].Sender.Arrived); age != time.Second {
		t.Errorf("a request of a second ago seems %v old", age)
	}
}

func TestAConnectionThatFollowsAHangUpSeemsNoOlderThanThat(t *testing.T) {
	r := newRig(t, routes{owner: alice, standby: alice})
	r.wait(time.Second)
	o := r.owners[alice]
	hear := func() {
		r.now += time.Millisecond
		r.core.Observe(r.core.routes, r.now)
		r.must(r.core.Received(o.link, o.inlet.Gather(nil)[HeaderBytes:]))
	}
	hear()
	hear()
	swept := r.now
	o.intake.HangUpOn(7)
	if hear(); !slices.Equal(r.core.Effects.Swept, []int64{7}) {
		t.Fatalf("the member hangs up on %v", r.core.Effects.Swept)
	}
	a := numbered(0, idempotent)
	a.TransactionalID, a.Sender.Connected = "ledger", callersZero.Add(r.now+1)
	hear()
	r.core.Append(&a)
	r.settle()
	if connected := o.got[0].Sender.Connected.Sub(ownersZero); connected <= swept || connected > r.now {
		t.Errorf("it seems to be from %v, and the sweep was at %v", connected, swept)
	}
}

func TestAnOldConnectionIsDatedRoughlyAndNeverTooLate(t *testing.T) {
	const life = time.Hour
	var clock ownerClock
	for now := time.Duration(0); now <= life; now += timing.KeepAlive / 2 {
		clock.heard(callersZero.Add(now), now)
	}
	for age := time.Second; age < life; age *= 2 {
		if early := life - age - clock.before(callersZero.Add(life-age)); early <= 0 || early > age/2 {
			t.Errorf("a connection of %v ago seems %v older", age, early)
		}
	}
}

func TestAnErrorIsInDoubtIfAnyOwnerMayHaveTakenTheBatch(t *testing.T) {
	heardOrNot(t, func(t *testing.T, leave func(*rig, routes)) {
		r := newRig(t, routes{owner: alice})
		r.append(plain, plain, idempotent, idempotent, plain)
		r.owners[alice].got[1].InDoubt = true
		r.answer(alice, lane.ErrNotOwner, lane.ErrNotOwner, lane.ErrNotOwner)
		r.append(idempotent)
		leave(r, routes{owner: bob})
		r.answer(bob, lane.ErrOvertaking, lane.ErrOvertaking, lane.ErrOvertaking)
		for i, want := range []bool{false, true, false, true, true, false} {
			if s := r.sent[i]; s.Err == nil || s.InDoubt != want {
				t.Errorf("batch %d got %v, in doubt: %t", i, s.Err, s.InDoubt)
			}
		}
	})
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
	f.Add(endFrame(appendRequest(beginFrame(nil), 0, Destination{}, &a, nil, time.Time{}), 1))
	f.Add(endFrame(appendOutcome(beginOutcomes(nil), 0, outcome{err: errors.New("why")}), 1))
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

// appendLingers is append for Java without idempotence.
func (r *rig) appendLingers() {
	s := &sent{Append: numbered(len(r.sent), plain)}
	s.Lingers, s.Waiter, r.sent = true, s, append(r.sent, s)
	r.core.Append(&s.Append)
	r.settle()
}

func TestANodeThatLingersPassesOnOnlyWhatItsClientWouldReverse(t *testing.T) {
	r := newRig(t, routes{owner: self, unready: true, lingers: true})
	r.appendLingers()
	r.append(idempotent)
	r.answer(self, lane.ErrNotOwner, lane.ErrNotOwner)
	r.follow(routes{unready: true, lingers: true})
	r.appendLingers()
	r.append(plain)
	r.wantTold(errUnanswered, lane.ErrNotOwner, errUnanswered, lane.ErrNotOwner)
	r.follow(routes{owner: bob, leaderEpoch: 1, unready: true, lingers: true})
	r.wantAt(bob, 0, 2)
	r.answer(bob, nil, nil)
	r.wantTold(nil, lane.ErrNotOwner, nil, lane.ErrNotOwner)
}

func TestANodeThatHasLingeredRefusesWhatWaitsAndAwaitsWhatItHasSent(t *testing.T) {
	r := newRig(t, routes{owner: alice, unready: true, lingers: true})
	r.appendLingers()
	r.follow(routes{unready: true, lingers: true})
	r.appendLingers()
	r.follow(routes{unready: true})
	r.wantTold(errUnanswered, lane.ErrNotOwner)
	r.answer(alice, nil)
	if r.wantTold(nil, lane.ErrNotOwner); r.sent[1].InDoubt {
		t.Error("a batch that was never sent is in doubt")
	}
}

// leaving are the routes of a node that is being stopped, and has some lanes still to hand over. The partition is alice's.
func leaving(lanes int, lingering bool) Routes {
	stopping := &format.Statement{ID: self.ID, Condition: format.Leaving, Claims: make([]format.Claim, lanes)}
	return ViewRoutes{Lingering: lingering, View: &routing.View{
		Self: stopping, Nodes: []*format.Statement{stopping, alice}, Able: 1,
		Lanes: []routing.Route{{Owner: alice, Holdings: routing.UnknownHoldings}}, Places: routing.Places{payments.Topic: make([]routing.Place, payments.Index+1)},
	}}
}

// If the store has just turned slow, the node would exit before the ack, and the client's retry would store the batch twice.
func TestANodeThatLingersPassesNothingOnUntilItHasHandedOverInTime(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		r := newRig(t, routes{owner: alice})
		r.follow(leaving(1, true))
		r.appendLingers()
		r.wait(timing.Tick)
		r.wantAt(alice)
		r.wantTold(errUnanswered)
		if r.follow(leaving(0, inTime)); inTime {
			r.wantAt(alice, 0)
			r.answer(alice, nil)
			r.wantTold(nil)
			continue
		}
		r.wantAt(alice)
		if r.wantTold(lane.ErrNotOwner); r.sent[0].InDoubt {
			t.Error("a batch that was never sent is in doubt")
		}
	}
}

// The hand-over is late. Had the first batch been refused at once, that might have paused its producer before the second.
func TestANodeThatLingersRefusesNoTwoBatchesThatItHasHeld(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.follow(leaving(1, true))
	r.appendLingers()
	r.wait(timing.Tick)
	r.appendLingers()
	r.follow(leaving(1, false))
	if first, second := r.sent[0].Err, r.sent[1].Err; first == lane.ErrNotOwner && second == lane.ErrNotOwner {
		known.Shows(t, "late-batch", "both are refused, and their client puts each at the head of its queue")
	} else {
		r.wantTold(nil, nil)
	}
}

// The node has handed over in time, and the store is quick. But another lane is changing hands for the rest of the lingering.
func TestANodeThatLingersRefusesNoTwoBatchesWhileAnotherLaneChangesHands(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.follow(leaving(0, true))
	changing := leaving(0, true).(ViewRoutes)
	changing.Changing = true
	r.follow(changing)
	r.appendLingers()
	r.appendLingers()
	changing.Lingering = false
	r.follow(changing)
	if first, second := r.sent[0].Err, r.sent[1].Err; first == lane.ErrNotOwner && second == lane.ErrNotOwner {
		known.Shows(t, "late-batch", "both are refused, although their owner is there")
	} else {
		r.wantAt(alice, 0, 1)
	}
}
