package lane

import (
	"slices"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

func TestBatchesBehindARaiseHaveTheNewLeaderEpochAndNoneIsRefused(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.event(0)
	owner.RaiseLeaderEpochs(func(err error) { s.must(err) })
	raise := owner.tick()
	owner.event(1)
	behind := owner.tick()
	owner.decide(raise)
	owner.decide(behind)

	late := &sent{}
	late.Append = Append{Partition: payments, Batch: header(-1, -1, -1, 1), Forwarded: true, LeaderEpoch: 0, Waiter: late}
	owner.Append(&late.Append)
	last := owner.tick()
	owner.decide(last)
	s.wantOffset(late, 2)

	var stamps []int32
	for _, body := range [][][]byte{raise.Body, behind.Body, last.Body} {
		stamps = append(stamps, batch.Batch(body[len(body)-1]).LeaderEpoch())
	}
	state := s.successor().State()
	if starts := state.Partition(payments).Epochs; !slices.Equal(stamps, []int32{0, 1, 1}) || state.LeaderEpoch(payments) != 2 ||
		!slices.Equal(starts, []format.EpochStart{{LeaderEpoch: 0, Offset: 0}, {LeaderEpoch: 1, Offset: 1}}) {
		t.Errorf("stamps %v, epochs that start at %v, and %d for the successor", stamps, starts, state.LeaderEpoch(payments))
	}
}

func TestOnlyALeaderEpochWhoseEndIsCommittedIsAnsweredWithoutAConfirmation(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	endOf := func(epoch int64) int64 {
		q := Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: EndOfEpoch, Argument: epoch}
		if !Finder(owner.Owner.Sight).LookBack(&q) {
			return -1
		}
		return q.Offset
	}
	owner.event(0)
	owner.RaiseLeaderEpochs(func(err error) { s.must(err) })
	raise := owner.tick()
	if got := endOf(0); got != -1 {
		t.Errorf("with the raise in flight, epoch 0 ends at %d", got)
	}
	owner.decide(raise)
	owner.event(1)
	owner.decide(owner.tick())
	if ended, current := endOf(0), endOf(1); ended != 1 || current != -1 {
		t.Errorf("epoch 0 ends at %d, and the current one at %d", ended, current)
	}
	if Finder(owner.Owner.Sight).LookBack(&Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: Latest}) {
		t.Error("it gave the latest offset")
	}
}

func TestNoLeaderEpochIsRaisedUnderARelease(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	s.must(owner.await(func(done func(error)) { owner.Freeze(fold.Cargo{Partitions: []format.Partition{payments}}, done) }))
	if err := owner.await(owner.RaiseLeaderEpochs); err != errMoving {
		t.Errorf("under a release: %v", err)
	}
	if owner.State().LeaderEpoch(payments) != 0 {
		t.Error("one was raised")
	}
}
