package lane

import (
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// inPart is a transactional batch of one event, from a client that raises its epoch with each transaction.
func inPart(producer int64, epoch int16, sequence int32) Append {
	b := header(producer, epoch, sequence, 1)
	b[22] |= 0x10
	return Append{Batch: b, TransactionalID: "ledger", RaisesEpochs: true}
}

// transact sends one for producer 7.
func (a *actor) transact(epoch int16, sequence int32) *sent {
	return a.sendAs(inPart(7, epoch, sequence))
}

// transactAlike sends one from a client that keeps its epoch, on a connection that was made at some time.
func (a *actor) transactAlike(sequence int32, connected time.Duration) *sent {
	what := inPart(7, 0, sequence)
	what.RaisesEpochs, what.Sender.Connected = false, time.Time{}.Add(connected)
	return a.sendAs(what)
}

// spoke takes the last message of a kind that the owner has sent.
func (a *actor) spoke(kind part.Kind) (m part.Message, has bool) {
	a.collect()
	a.said = slices.DeleteFunc(a.said, func(said part.Message) bool {
		if said.Kind == kind {
			m, has = said, true
		}
		return said.Kind == kind
	})
	return m, has
}

func (a *actor) wantSaid(kind part.Kind) part.Message {
	a.stage.Helper()
	m, has := a.spoke(kind)
	if !has {
		a.stage.Fatalf("the owner has sent no message of kind %d", kind)
	}
	return m
}

func (a *actor) wantUnsaid(kind part.Kind) {
	a.stage.Helper()
	if m, has := a.spoke(kind); has {
		a.stage.Fatalf("the owner has sent %+v", m)
	}
}

// tell gives the owner the shard's answer to its Enlist.
func (a *actor) tell(kind part.Kind, enlist part.Message) {
	a.Hear(enlist.Answer(kind, enlist.Term))
	a.collect()
}

// enlistLast answers the last Enlist, and returns it.
func (a *actor) enlistLast() part.Message {
	a.stage.Helper()
	enlist := a.wantSaid(part.Enlist)
	a.tell(part.Enlisted, enlist)
	return enlist
}

// begun has producer 7's first batch committed, enlisted and acknowledged.
func (a *actor) begun() (enlist part.Message) {
	first := a.transact(0, 0)
	enlist = a.enlistLast()
	a.stage.wantOffset(a.finish(first), 0)
	return enlist
}

func (s *stage) wantStable(a *actor, stable int64, aborts ...format.Abort) {
	s.Helper()
	if p := a.State().Partition(payments); p.Stable() != stable || !slices.Equal(p.Parts.Aborts, aborts) {
		s.Fatalf("the partition is stable up to %d with the aborts %v, want %d and %v", p.Stable(), p.Parts.Aborts, stable, aborts)
	}
}

func TestAPartsBatchIsPutAtOnceAndAcknowledgedWhenBothWritesAreDone(t *testing.T) {
	for _, enlistedFirst := range []bool{false, true} {
		s := newStage(t)
		owner := s.found()
		first := owner.transact(0, 0)
		enlist, put := owner.wantSaid(part.Enlist), owner.tick()
		steps := []func(){func() { owner.decide(put) }, func() { owner.tell(part.Enlisted, enlist) }}
		if enlistedFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		s.wantError(first, errUnanswered)
		steps[1]()
		s.wantOffset(first, 0)
		s.wantOffset(owner.finish(owner.transact(0, 1)), 1)
		owner.wantUnsaid(part.Enlist)
		s.wantStable(owner, 0)
	}
}

func TestARetryWaitsForItsPartToBeEnlistedEvenWhileAppendsAreThrottled(t *testing.T) {
	for _, throttled := range []bool{false, true} {
		s := newStage(t)
		owner := s.found()
		owner.finish(owner.transact(0, 0))
		owner.Throttle(throttled)
		retry := owner.finish(owner.transact(0, 0))
		s.wantError(retry, errUnanswered)
		owner.enlistLast()
		s.wantOffset(owner.finish(retry), 0)
	}
}

func TestTheSequenceOfAnAbortedBatchIsNoRetryInTheNextTransaction(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.tell(part.Abort, owner.begun())
	s.wantError(owner.finish(owner.transact(0, 0)), ErrPartClosed)
	next := owner.transact(0, 1)
	owner.enlistLast()
	s.wantOffset(owner.finish(next), 2)
	s.wantError(owner.finish(owner.transact(0, 0)), ErrPartClosed)
}

func TestAZombieAcknowledgesNoRetryInAPartThatItsSuccessorHasAborted(t *testing.T) {
	s := newStage(t)
	zombie := s.found()
	enlist := zombie.begun()
	s.successor().tell(part.Abort, enlist)
	s.wantError(zombie.finish(zombie.transact(0, 0)), ErrNotOwner)
}

func TestARefusedPartIsAbortedAndItsBatchesHearWhy(t *testing.T) {
	for fenced, want := range map[bool]error{false: ErrPartClosed, true: ErrOldProducerEpoch} {
		s := newStage(t)
		owner := s.found()
		first := owner.transact(0, 0)
		refusal := owner.wantSaid(part.Enlist).Answer(part.Abort, 0)
		refusal.Fenced = fenced
		owner.Hear(refusal)
		s.wantError(owner.finish(first), want)
		s.wantStable(owner, 2, format.Abort{Producer: 7, First: 0, Marker: 1})
	}
}

func TestABatchKeepsItsMemoryUntilItIsCopiedEvenIfItsPartIsRefused(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	first := owner.transact(0, 0)
	owner.tell(part.Abort, owner.wantSaid(part.Enlist))
	s.wantError(first, errUnanswered)
	s.wantError(owner.finish(first), ErrPartClosed)
}

func TestTheNextEpochWaitsForTheMarkerAndThenSharesItsSegment(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	enlist := owner.begun()
	next := owner.finish(owner.transact(1, 0))
	s.wantEnd(owner, 1)
	owner.tell(part.Commit, enlist)
	owner.enlistLast()
	owner.flush()
	s.wantOffset(next, 2)
	s.wantStable(owner, 2)
	s.wantError(owner.finish(owner.transact(0, 1)), ErrOldProducerEpoch)
}

func TestABatchThatMayHaveOvertakenAnotherIsTakenOnlyAsItsPartsFirst(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	onlyFirst := func(sequence int32) *sent {
		what := inPart(7, 0, sequence)
		what.OnlyFirst = true
		return owner.sendAs(what)
	}
	owner.tell(part.Abort, owner.begun())
	first := onlyFirst(1)
	owner.enlistLast()
	s.wantOffset(owner.finish(first), 2)
	s.wantError(owner.finish(onlyFirst(2)), ErrNotFirst)
	s.wantEnd(owner, 3)

	owner = s.successor()
	s.wantError(owner.finish(onlyFirst(2)), ErrNotFirst)
	owner.enlistLast()
	s.wantOffset(owner.finish(owner.transact(0, 2)), 3)
}

func TestAnotherTransactionalIDCannotJoinAPart(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.begun()
	intruder := inPart(7, 0, 1)
	intruder.TransactionalID = "other"
	owner.finish(owner.sendAs(intruder))
	s.wantEnd(owner, 1)
}

func TestAPlainBatchIsRefusedWhileItsProducerHasAPartOpen(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	s.wantOffset(owner.commit(0), 0)
	owner.transact(0, 1)
	enlist := owner.enlistLast()
	s.wantError(owner.finish(owner.event(2)), ErrPlainInPart)
	s.wantOffset(owner.finish(owner.event(0)), 0)
	owner = s.successor()
	s.wantError(owner.finish(owner.event(2)), ErrPlainInPart)
	owner.tell(part.Abort, enlist)
	s.wantOffset(owner.finish(owner.event(2)), 3)
}

func TestAnOutcomeClosesOnlyThePartThatItNames(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	first := owner.begun()
	owner.tell(part.Commit, first)
	next := owner.transact(0, 1)
	owner.tell(part.Commit, first)
	owner.tell(part.Enlisted, first)
	s.wantError(owner.finish(next), errUnanswered)
	s.wantEnd(owner, 3)
	s.wantStable(owner, 2)
}

func TestAPartIsClosedOnlyWhenItsMarkerIsCommitted(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	enlist := owner.begun()
	for range 3 {
		owner.tell(part.Commit, enlist)
	}
	put := owner.tick()
	owner.wantUnsaid(part.Closed)
	s.wantStable(owner, 0)
	if owner.decide(put); len(owner.said) != 1 || owner.wantSaid(part.Closed).Part != enlist.Part {
		t.Fatalf("the owner has said %+v", owner.said)
	}
	s.wantStable(owner, 2)
}

func TestAZombieCallsNoPartClosedAndNoProducerSwept(t *testing.T) {
	for _, question := range []part.Kind{part.Commit, part.Check, part.Sweep} {
		s := newStage(t)
		zombie := s.found()
		zombie.tell(question, s.successor().begun())
		zombie.finish(nil)
		zombie.wantUnsaid(part.Closed)
		zombie.wantUnsaid(part.Swept)
	}
}

func TestAZombiesPartHasANameOfItsOwnAndIsFoundNeverToHaveLanded(t *testing.T) {
	s := newStage(t)
	zombie := s.found()
	owner := s.successor()
	zombie.RaiseLeaderEpochs(func(error) {}) // which gives its batches the successor's leader epoch
	zombie.tick()
	zombie.transact(0, 0)
	ghost, real := zombie.wantSaid(part.Enlist), owner.begun()
	for enlist, want := range map[part.Message]part.Kind{ghost: part.Closed, real: part.Open} {
		owner.tell(part.Check, enlist)
		owner.finish(nil)
		owner.wantSaid(want)
	}
	owner.tell(part.Abort, ghost)
	owner.finish(nil)
	s.wantStable(owner, 0)
}

// handOn gives an owner's partition to another in each way that there is.
var handOn = map[string]func(*stage, *actor) *actor{
	"takeover": func(s *stage, _ *actor) *actor { return s.successor() },
	"takeover from a checkpoint": func(s *stage, a *actor) *actor {
		a.checkpoint()
		return s.successor()
	},
	"move": func(s *stage, a *actor) *actor {
		destination := s.takeOver(fold.NewFollower(s, 1))
		destination.adopt(a.release(1, func() {}), catalogOf{slots: 1})
		return destination
	},
}

func TestAnInheritedPartIsEnlistedAgainAndTakesNoBatchUntilThen(t *testing.T) {
	for name, handOn := range handOn {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			first := s.found()
			before := first.begun()
			owner := handOn(s, first)
			again := owner.wantSaid(part.Enlist)
			if again.Part != before.Part || again.Producer != before.Producer || again.Term <= before.Term {
				t.Fatalf("%+v is enlisted again as %+v", before, again)
			}
			retry, next := owner.transact(0, 0), owner.transact(0, 1)
			owner.tell(part.Enlisted, before)
			s.wantError(owner.finish(retry), errUnanswered)
			s.wantEnd(owner, 1)
			owner.tell(part.Enlisted, again)
			s.wantOffset(owner.finish(retry), 0)
			s.wantOffset(next, 1)
			owner.tell(part.Abort, before)
			owner.flush()
			s.wantStable(owner, 3, format.Abort{Producer: 7, First: 0, Marker: 2})
		})
	}
}

func TestABatchThatWaitsForItsShardIsSentOnWhenItsPartitionLeaves(t *testing.T) {
	for name, handOn := range handOn {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			owner := s.found()
			unacked, held := owner.transact(0, 0), owner.transact(1, 0)
			owner.flush()
			handOn(s, owner)
			owner.confirm()
			for _, waiting := range []*sent{owner.finish(unacked), held} {
				if s.wantError(waiting, ErrNotOwner); !waiting.InDoubt {
					t.Error("it may be stored, and its client is not told so")
				}
			}
		})
	}
}

func TestAFrozenPartitionTakesNoMarker(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	enlist := owner.begun()
	owner.release(1, func() { owner.tell(part.Commit, enlist) })
	owner.wantUnsaid(part.Closed)
}

func TestAnEnlistmentIsAskedForUntilItIsAnsweredButNoBatchWaitsForEver(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	unacked, held := owner.transact(0, 0), owner.transact(1, 0)
	owner.flush()
	var now time.Duration
	for now <= timing.Request {
		now = owner.tendParts(now)
		owner.wantSaid(part.Enlist)
	}
	s.wantError(unacked, ErrUnenlisted)
	s.wantError(held, ErrUnenlisted)
	owner.tendParts(now)
	if owner.enlistLast(); owner.tendParts(now) != Never {
		t.Fatal("an enlisted part still has a timer")
	}
}

func TestASweepKeepsOutTheConnectionsThatAnAbortedTransactionUsed(t *testing.T) {
	const connected, swept, reconnected = time.Second, 2 * time.Second, 3 * time.Second
	s := newStage(t)
	owner := s.found()
	owner.transactAlike(0, connected)
	enlist := owner.enlistLast()
	owner.Owner.now = swept
	owner.tell(part.Sweep, enlist)
	owner.finish(nil)
	owner.wantUnsaid(part.Swept)

	owner.tell(part.Abort, enlist)
	owner.tell(part.Sweep, enlist)
	owner.wantUnsaid(part.Swept)
	owner.finish(nil)
	owner.wantSaid(part.Swept)
	s.wantError(owner.transactAlike(1, connected), ErrOldRoute)
	next := owner.transactAlike(1, reconnected)
	owner.enlistLast()
	s.wantOffset(owner.finish(next), 2)
	s.wantError(owner.transactAlike(2, connected), ErrOldRoute)

	for other := range int64(maxSweeps) {
		owner.sweep(part.Message{Producer: part.Producer{ID: 100 + other}})
	}
	s.wantError(owner.transactAlike(2, connected), ErrOldRoute)
}

func TestAProducerIsHungUpOnAndShutOutOnceForEachAbort(t *testing.T) {
	const swept, reconnected, later = time.Second, 2 * time.Second, 3 * time.Second
	s := newStage(t)
	owner := s.found()
	sweep := part.Message{Producer: part.Producer{ID: 7}, Part: part.Name{Place: part.Place{Partition: payments}}, Nonce: 1}
	owner.Owner.now = swept
	owner.tell(part.Sweep, sweep)
	owner.wantSaid(part.HangUp)

	owner.Owner.now = later
	owner.tell(part.Sweep, sweep)
	owner.wantUnsaid(part.HangUp)
	first := owner.transactAlike(0, reconnected)
	owner.tell(part.Abort, owner.enlistLast())
	s.wantOffset(owner.finish(first), 0)

	sweep.Nonce++
	owner.tell(part.Sweep, sweep)
	owner.wantSaid(part.HangUp)
	s.wantError(owner.transactAlike(1, reconnected), ErrOldRoute)
}

func TestANewOwnerDistrustsOlderConnectionsUnlessEpochsTellTransactionsApart(t *testing.T) {
	s := newStage(t)
	s.found()
	owner := s.successor()
	s.wantError(owner.transactAlike(0, -time.Second), ErrOldRoute)
	old := inPart(7, 0, 0)
	old.Sender.Connected = time.Time{}.Add(-time.Second)
	first := owner.sendAs(old)
	owner.enlistLast()
	s.wantOffset(owner.finish(first), 0)
}

func TestAProducerWithAnOpenPartIsRecalledFromItsSpillAndNeverForgotten(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	enlist := owner.begun()
	s.must(owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1}}}))
	limits, work := DefaultLimits.Spills, owner.newChores(nil)
	limits.KeepFor = -time.Hour
	owner.spillAll(work, limits)
	_, err := work.Spill(t.Context(), limits, -1)
	s.must(err)
	roll := ProducerListing{Partition: payments, MaxOthers: 1}
	if owner.DescribeProducers(&roll); !slices.Equal(roll.Producers, []Enrolled{{7, 0, -1, -1, 0, 0}}) {
		t.Fatalf("its producers are %+v", roll)
	}
	s.wantOffset(owner.finish(owner.transact(0, 1)), 1)
	owner.tell(part.Abort, enlist)
	owner.flush()
	s.wantStable(owner, 3, format.Abort{Producer: 7, First: 0, Marker: 2})
}

func TestARetryThatOnlyTheLogKnowsIsFoundAmongMarkers(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.tell(part.Commit, owner.begun())
	for sequence := range int32(2 * format.RetryWindow) {
		owner.transact(0, 1+sequence)
	}
	owner.enlistLast()
	owner.finish(nil)
	s.wantOffset(owner.finish(owner.transact(0, 1)), 2)
	s.wantError(owner.finish(owner.transact(0, 0)), ErrPartClosed)
}

func TestOpenPartsAreBoundedAndFitTheirSegments(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.limits.Bounds.HeadBytes = 1 << 20
	open := func(producer int64) *sent {
		what := inPart(producer, 0, 0)
		what.TransactionalID = strings.Repeat("x", part.MaxIDBytes)
		return owner.sendAs(what)
	}
	for producer := range int64(maxOpenParts) {
		s.wantError(open(producer), errUnanswered)
	}
	s.wantError(open(maxOpenParts), ErrTooManyParts)
	owner.tell(part.Abort, owner.wantSaid(part.Enlist))
	s.wantError(open(maxOpenParts), errUnanswered)
	owner.Cut()
	for segment := range owner.Uncommitted {
		s.must(owner.limits.Bounds.Check([][]byte{segment.Head()}))
	}
}

func TestAMarkerIsKafkasControlBatch(t *testing.T) {
	for _, commit := range []bool{false, true} {
		marker := batch.Marker(7, 3, commit, 1000)
		events := batch.Previews(nil, marker, 0, 2, 1024)
		want := []byte{0, 0, 0, 0}
		if commit {
			want[3] = 1
		}
		if len(events) != 1 || !slices.Equal(events[0].Key.Start, want) || events[0].Value.Length != 6 || marker.NextOffset() != 1 || marker.Commits() != commit {
			t.Errorf("%x reads as %+v", marker, events)
		}
	}
}
