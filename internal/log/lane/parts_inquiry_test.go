package lane

import (
	"testing"

	"driftlog/internal/log/part"
)

func (s *stage) foundInquiring() *actor {
	owner := s.found()
	owner.inquiring = true
	return owner
}

func TestABatchThatItsShardDoesNotExpectIsRefusedForCertainAndNotStored(t *testing.T) {
	s := newStage(t)
	owner := s.foundInquiring()
	first, second, successors := owner.transact(0, 0), owner.transact(0, 1), owner.transact(1, 0)
	asked := owner.wantSaid(part.Inquire)
	refusal := asked.Answer(part.Unexpected, asked.Term)
	refusal.Fenced = true
	owner.Hear(refusal)
	for _, refused := range []*sent{first, second} {
		if s.wantError(owner.finish(refused), ErrPartClosed); refused.InDoubt {
			t.Error("it is left in doubt")
		}
	}
	s.wantEnd(owner, 0)
	owner.tell(part.Expected, owner.wantSaid(part.Inquire))
	owner.enlistLast()
	s.wantOffset(owner.finish(successors), 0)
}

func TestTheAnswerToOneInquiryIsNotTakenForAnothers(t *testing.T) {
	s := newStage(t)
	owner := s.foundInquiring()
	late, live, next := owner.transact(0, 0), owner.transact(0, 0), owner.transact(0, 1)
	first := owner.wantSaid(part.Inquire)
	owner.tell(part.Unexpected, first)
	owner.tell(part.Unexpected, first)
	s.wantError(late, ErrPartClosed)
	owner.tell(part.Expected, owner.wantSaid(part.Inquire))
	owner.enlistLast()
	s.wantOffset(owner.finish(live), 0)
	s.wantOffset(next, 1)
	owner.wantUnsaid(part.Inquire)
}

func TestAPartOpensIfItsInquiryGetsNoAnswerAndItsRefusalIsThenInDoubt(t *testing.T) {
	s := newStage(t)
	owner := s.foundInquiring()
	first := owner.transact(0, 0)
	due := owner.tendInquiries(0)
	owner.wantUnsaid(part.Enlist)
	if owner.tendInquiries(due) != Never {
		t.Error("the inquiry still has a timer")
	}
	owner.tell(part.Abort, owner.wantSaid(part.Enlist))
	if s.wantError(owner.finish(first), ErrPartClosed); !first.InDoubt {
		t.Error("it is stored, and its client is not told that it may be")
	}
}

func TestABatchThatWaitsForAnInquiryIsSentOnWhenItsPartitionLeaves(t *testing.T) {
	for name, handOn := range handOn {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			owner := s.foundInquiring()
			waiting := owner.transact(0, 0)
			handOn(s, owner)
			owner.confirm()
			s.wantError(owner.finish(waiting), ErrNotOwner)
		})
	}
}
