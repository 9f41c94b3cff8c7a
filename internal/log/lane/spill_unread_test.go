package lane

import (
	"errors"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chores"
	"driftlog/test/known"
)

// cuts are the ways in which the log loses its producers' batches before an offset.
var cuts = map[string]func(before int64) format.Upkeep{
	"trimmed": func(before int64) format.Upkeep {
		return format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: before}}}
	},
	"cleaned": func(before int64) format.Upkeep {
		return format.Upkeep{Bases: []format.BaseNotice{{Partition: payments, Base: format.Base{Version: 1, End: before}}}}
	},
}

// spilledAfter is an owner whose producer 7 has sent so many batches, each at the offset of its sequence, and is spilled.
func (s *stage) spilledAfter(batches int32) *actor {
	owner := s.found()
	for sequence := range batches {
		owner.commit(sequence)
	}
	for sequence := range int32(100) {
		owner.finish(owner.send(9, 0, sequence, 1))
	}
	work := owner.newChores(nil)
	_, err := work.Pack(s.Context(), 1<<20, 1<<20)
	s.must(err)
	owner.spillAll(work, DefaultLimits.Spills)
	return owner
}

func TestAWholeLogGivesTheAnswersOfAnUnservedSpill(t *testing.T) {
	s := newStage(t)
	owner := s.spilledAfter(8)
	s.unserved = format.SpillsPrefix
	for sequence := range int32(8) {
		s.wantOffset(owner.finish(owner.event(sequence)), int64(sequence))
	}
	s.wantError(owner.finish(owner.repeat(9)), ErrOvertaking)
	s.wantOffset(owner.finish(owner.event(8)), 108)
	s.wantOffset(owner.finish(owner.send(8, 0, 0, 1)), 109) // which is in the spill's range, and not in the spill
	s.must(owner.keep(cuts["trimmed"](110)))
	s.wantOffset(owner.event(4), 4)
}

func TestAnUnservedSpillLetsInNoBatchOfAnOldEpoch(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.finish(owner.send(7, 1, 0, 1))
	owner.spillAll(owner.newChores(nil), DefaultLimits.Spills)
	s.unserved = format.SpillsPrefix
	s.wantError(owner.finish(owner.event(0)), ErrOldProducerEpoch)
}

func TestNoBatchIsJudgedByALogThatLacksWhatAnUnservedSpillHas(t *testing.T) {
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			for _, before := range []int64{1, 3} {
				s := newStage(t)
				owner := s.spilledAfter(3)
				s.must(owner.keep(cut(before)))
				s.unserved = format.SpillsPrefix
				for sequence := range int32(3) {
					retry := owner.finish(owner.repeat(sequence))
					if s.wantError(retry, ErrUnrecalled); !retry.InDoubt {
						t.Error("a stored batch is denied")
					}
				}
				s.unserved = ""
				for sequence := range int32(3) {
					s.wantOffset(owner.finish(owner.repeat(sequence)), int64(sequence))
				}
			}
		})
	}
}

func TestACleanedLogStandsInForALostSpillOnlyIfItHasTheProducersLastBatch(t *testing.T) {
	for _, before := range []int64{2, 103} {
		s := newStage(t)
		owner := s.spilledAfter(3)
		s.must(owner.keep(cuts["cleaned"](before)))
		s.must(s.bucket.Delete(t.Context(), s.keys(format.SpillsPrefix)))
		retry := owner.finish(owner.repeat(2))
		if next := owner.finish(owner.repeat(3)); before == 103 {
			s.wantError(owner.finish(owner.event(0)), ErrUnrecalled)
			s.wantError(retry, ErrUnrecalled)
			s.wantError(next, ErrUnrecalled)
		} else {
			s.wantOffset(retry, 2)
			s.wantOffset(next, 103)
		}
		s.wantError(owner.finish(owner.send(10, 0, 0, 1)), nil) // as a producer that has been restarted
	}
}

func TestAnIdleProducerGoesOnThoughItsSpillIsUnserved(t *testing.T) {
	s := newStage(t)
	owner := s.spilledAfter(3)
	s.must(owner.keep(cuts["trimmed"](3)))
	s.unserved = format.SpillsPrefix
	if next := owner.finish(owner.repeat(3)); errors.Is(next.Err, ErrUnrecalled) {
		known.Shows(t, "unserved-spill", "its next batch got %v", next.Err)
	} else {
		s.wantOffset(next, 103)
	}
}

func TestARetryOfAnExpiredBatchIsNotStoredAgainThoughItsSpillIsLost(t *testing.T) {
	s := newStage(t)
	owner := s.spilledAfter(3)
	s.must(owner.keep(cuts["trimmed"](103)))
	s.must(s.bucket.Delete(t.Context(), s.keys(format.SpillsPrefix)))
	for sequence := range int32(3) {
		retry := owner.finish(owner.repeat(sequence))
		if s.wantError(retry, ErrUnrecalled); !retry.InDoubt {
			t.Error("a stored batch is denied")
		}
	}
	s.wantOffset(owner.finish(owner.send(10, 0, 0, 1)), 103) // as a producer that has been restarted
}

// Any node sweeps a deleted topic's spills, perhaps before this owner has heard of the deletion.
func TestASpillThatHasGoneWithItsTopicIsNotTakenForLost(t *testing.T) {
	s := newStage(t)
	owner := s.spilledAfter(3)
	s.must(owner.keep(cuts["trimmed"](3)))
	s.must(s.bucket.Delete(t.Context(), s.keys(format.SpillsPrefix)))
	host := owner.host(nil)
	host.Topics = catalogOf{deleted: true}
	retry := owner.repeat(0)
	r := owner.recalls[0]
	if owner.recalls = nil; owner.consult(r) {
		chores.New(host).Search(t.Context(), r)
	}
	owner.Recalled(r)
	s.wantError(owner.finish(retry), ErrUnrecalled)
}
