package lane

import (
	"testing"

	"driftlog/internal/format"
)

const otherEvents = 99

func TestOtherEventsAreNeverTakenForARetry(t *testing.T) {
	for _, version := range []format.Version{format.Oldest, format.Newest} {
		s := newStage(t)
		owner := s.foundAt(version)
		for sequence := range int32(7) {
			owner.commit(sequence)
		}
		owner.checkpoint()
		owner.commit(7)
		for _, owner = range []*actor{owner, nil} {
			if owner == nil {
				owner = s.successor()
			}
			for sequence := range int32(8) {
				other, retry := owner.sendAs(Append{Batch: header(7, 0, sequence, 1), Digest: otherEvents}), owner.event(sequence)
				owner.answerRecalls()
				owner.flush()
				s.wantError(other, ErrOutOfOrder)
				s.wantOffset(retry, int64(sequence))
			}
		}
	}
}

func TestWhatFollowsASequenceThatWasUsedAgainIsNotStored(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	givenUp := owner.event(0)
	other, behind := owner.sendAs(Append{Batch: header(7, 0, 0, 1), Digest: otherEvents}), owner.event(1)
	owner.flush()
	s.wantOffset(givenUp, 0)
	s.wantError(other, ErrOutOfOrder)
	s.wantError(behind, ErrOvertaking)

	s.wantOffset(owner.finish(owner.sendAs(Append{Batch: timed(1, header(7, 1, 0, 1)), Digest: otherEvents})), 1)
}

func TestAProducerGoesOnAfterALateBatchThatItHadGivenUp(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.sendAs(Append{Batch: header(7, 0, 0, 1), Digest: otherEvents})
	owner.Owner.now += reuseMemory
	s.wantOffset(owner.commit(1), 1)
}

func TestOnlyABatchThatMayBeStoredIsInDoubt(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	taken, itsRetry, early := owner.event(0), owner.event(0), owner.event(2)
	owner.tick()
	owner.Abandon()
	late := owner.event(1)
	if s.wantError(taken, ErrNotOwner); !taken.InDoubt || !itsRetry.InDoubt || early.InDoubt || late.InDoubt {
		t.Errorf("in doubt: taken %t, its retry %t, early %t, late %t", taken.InDoubt, itsRetry.InDoubt, early.InDoubt, late.InDoubt)
	}
}

func TestABatchThatTheSettingsForbidGetsTheOffsetOfItsOriginalOrNone(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	retry, next := owner.sendAs(Append{Batch: header(7, 0, 0, 1), OnlyRetry: true}), owner.sendAs(Append{Batch: header(7, 0, 1, 1), OnlyRetry: true})
	owner.flush()
	s.wantOffset(retry, 0)
	s.wantError(next, ErrNoRetry)
	s.wantEnd(owner, 1)
}
