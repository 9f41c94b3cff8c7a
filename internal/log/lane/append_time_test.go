package lane

import (
	"encoding/binary"
	"testing"

	"driftlog/internal/format"
)

// madeAt is far ahead of every owner's clock.
const madeAt = 1_000_000

// timed sends an event to an owner whose clock says so much. With 0, its topic has CreateTime.
func (a *actor) timed(sequence int32, clockMillis int64) *sent {
	s := &sent{}
	s.Append = Append{Partition: payments, Batch: header(7, 0, sequence, 1), Waiter: s, ClockMillis: clockMillis}
	binary.BigEndian.PutUint64(s.Batch[27:], uint64(madeAt+sequence))
	if s.Batch.SetMaxTimestamp(int64(madeAt + sequence)); clockMillis != 0 {
		s.Batch.AskForAppendTime()
	}
	s.Digest = s.Batch.Digest()
	a.Append(&s.Append)
	a.collect()
	return s
}

func TestAppendTimesRiseWithOffsetsThoughTheClockGoesBack(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	first, second := owner.timed(0, 500), owner.timed(1, 400)
	owner.flush()
	if runs := owner.State().Partition(payments).Runs; first.AppendTime != 500 || second.AppendTime != 500 || runs[0].MaxTimestamp != 500 {
		t.Errorf("they have %d and %d, in %+v", first.AppendTime, second.AppendTime, runs)
	}
}

func TestAnOldRetryIsFoundWhateverTimeItsOriginalWasGiven(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	const batches = 4 * format.RetryWindow
	for sequence := range int32(batches) {
		owner.finish(owner.timed(sequence, int64(sequence%2*(100+sequence)))) // the topic's setting keeps changing
		if sequence == batches/2 {
			_, err := owner.newChores(nil).Pack(t.Context(), 1<<20, 1<<20)
			s.must(err)
		}
	}
	owner = s.successor()
	for sequence := range int32(batches) {
		retry := owner.finish(owner.timed(sequence, 900))
		if s.wantOffset(retry, int64(sequence)); retry.AppendTime != 0 {
			t.Errorf("retry %d was given the time %d", sequence, retry.AppendTime)
		}
	}
	s.wantEnd(owner, batches)

	afresh := &sent{}
	afresh.Append = Append{Partition: payments, Batch: header(7, 0, 1, 1), Waiter: afresh, ClockMillis: 900}
	afresh.Batch.AskForAppendTime()
	owner.Append(&afresh.Append)
	s.wantError(owner.finish(afresh), ErrOutOfOrder) // new events under an old sequence
}

// The original has an earlier time than its retry, so the index by time leads past it.
func TestAnOldRetryIsFoundOnceItsTopicHasCreateTimeAgain(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	const batches = 4 * format.RetryWindow
	for sequence := range int32(batches) {
		owner.finish(owner.timed(sequence, int64(100+sequence)))
		if sequence == batches/2 {
			_, err := owner.newChores(nil).Pack(t.Context(), 1<<20, 1<<20)
			s.must(err)
		}
	}
	for _, sequence := range []int32{batches/2 + 2, 1} { // in a segment, and in a pack
		s.wantOffset(owner.finish(owner.timed(sequence, 0)), int64(sequence))
	}
	s.wantEnd(owner, batches)
}
