package lane

import (
	"context"
	"testing"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/pause"
	"driftlog/internal/store"
)

// An asked is an actor as a Host, and as the way to what it has Stored.
type asked struct{ *actor }

func (a asked) Await(_ context.Context, event func(*Owner, func(error))) error {
	return a.await(func(done func(error)) { event(a.Owner, done) })
}

func (a asked) FindGaps(ctx context.Context, searches []archive.GapSearch) error {
	return a.host(nil).Index.FindGaps(ctx, store.Live, searches)
}

func (a asked) Search(ctx context.Context, searches []archive.Search) {
	a.host(nil).Index.Search(ctx, searches)
}

func (a asked) Body(ctx context.Context, load fold.Load) ([]byte, error) {
	return fold.SegmentBody(load.Segment, store.Do(ctx, a.stage, fold.SegmentRequest(load.Segment, load.Class)))
}

func (asked) SideBySide(count int, do func(int)) {
	for i := range count {
		do(i)
	}
}

func (a *actor) lookUp(question Question, argument int64) *Lookup {
	q := &Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: question, Argument: argument}
	LookUp(a.stage.Context(), asked{a}, asked{a}, []*Lookup{q})
	return q
}

func (a *actor) deleteBefore(offset int64) *Deletion {
	d := &Deletion{Partition: payments, Before: offset}
	DeleteRecords(a.stage.Context(), asked{a}, nil, []*Deletion{d})
	return d
}

// zombie has one event, and a successor that has two.
func (s *stage) zombie() *actor {
	zombie := s.found()
	zombie.commit(0)
	s.successor().commit(1)
	return zombie
}

func TestAZombieGivesNoLatestOffset(t *testing.T) {
	if q := newStage(t).zombie().lookUp(Latest, 0); q.Err != ErrNotOwner {
		t.Errorf("it gave %d and %v", q.Offset, q.Err)
	}
}

func TestAZombieCallsNoOffsetOutOfRange(t *testing.T) {
	read := &Read{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Offset: 2, Err: ErrOutOfRange}
	if ConfirmOutOfRange(t.Context(), asked{newStage(t).zombie()}, []*Read{read}); read.Err != ErrNotOwner {
		t.Errorf("the read gave %v", read.Err)
	}
	if d := newStage(t).zombie().deleteBefore(2); d.Err != ErrNotOwner {
		t.Errorf("the deletion gave %v", d.Err)
	}
}

func TestADeletionIsRefusedWhileItsPartitionMoves(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	s.must(owner.freeze(fold.Cargo{Partitions: []format.Partition{payments}}))
	if d := owner.deleteBefore(1); d.Err != ErrNotOwner {
		t.Errorf("it gave %v, and the partition starts at %d", d.Err, owner.State().Partition(payments).Start)
	}
}

func TestASeekFindsNoDeletedEvent(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.Append(&Append{Partition: payments, Batch: batchtest.Of(nil, nil, nil), Waiter: new(sent)})
	owner.flush()
	s.must(owner.deleteBefore(1).Err)
	if q := owner.lookUp(AtTime, 0); q.Err != nil || q.Offset != 1 {
		t.Errorf("it gave %d and %v", q.Offset, q.Err)
	}
}

// A drowsy is an owner that is paused while it waits for its first answer, and keeps its lane.
type drowsy struct {
	asked
	now *time.Time
}

func (d drowsy) Await(ctx context.Context, event func(*Owner, func(error))) error {
	*d.now = d.now.Add(2 * pause.Long)
	return d.asked.Await(ctx, event)
}

func TestADeletionThatAPauseOvertakesDeletesNothing(t *testing.T) {
	s, now := newStage(t), time.Unix(1, 0)
	owner := s.found()
	owner.commit(0)
	ctx := pause.With(s.Context(), pause.NewWatch(func() time.Time { return now }).Permit(now))
	d := &Deletion{Partition: payments, Before: AllEvents}
	if DeleteRecords(ctx, drowsy{asked{owner}, &now}, nil, []*Deletion{d}); d.Err != pause.ErrOld || owner.State().Partition(payments).Start != 0 {
		t.Errorf("it gave %v, and the partition starts at %d", d.Err, owner.State().Partition(payments).Start)
	}
}

// An overtaken is an owner that commits another event before it hears the answer to its first question.
type overtaken struct{ asked }

func (b overtaken) Await(ctx context.Context, event func(*Owner, func(error))) error {
	err := b.asked.Await(ctx, event)
	if b.State().Partition(payments).End == 1 {
		b.commit(1)
	}
	return err
}

func TestADeletionSparesAnEventThatComesWhileItWaitsForTheStore(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	d := &Deletion{Partition: payments, Before: AllEvents}
	if DeleteRecords(s.Context(), overtaken{asked{owner}}, nil, []*Deletion{d}); d.Err != nil || owner.State().Partition(payments).Start != 1 {
		t.Errorf("it gave %v, and the partition starts at %d", d.Err, owner.State().Partition(payments).Start)
	}
}
