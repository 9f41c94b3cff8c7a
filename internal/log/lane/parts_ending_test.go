package lane

import (
	"testing"

	"driftlog/internal/log/part"
	"driftlog/test/known"
)

// committing returns an owner whose part has one batch, and the Enlist of that.
func (s *stage) committing() (*actor, part.Message) {
	owner := s.foundInquiring()
	first := owner.transact(0, 0)
	owner.tell(part.Expected, owner.wantSaid(part.Inquire))
	enlist := owner.enlistLast()
	s.wantOffset(owner.finish(first), 0)
	return owner, enlist
}

func TestAPartTakesNoBatchOnceItsCommitHasArrived(t *testing.T) {
	s := newStage(t)
	owner, enlist := s.committing()
	owner.tell(part.Ending, enlist)
	next := owner.transact(0, 1)
	owner.tell(part.Commit, enlist)
	owner.tell(part.Unexpected, owner.wantSaid(part.Inquire))
	s.wantError(owner.finish(next), ErrPartClosed)

	successor := owner.transact(1, 0)
	owner.tell(part.Expected, owner.wantSaid(part.Inquire))
	owner.enlistLast()
	s.wantOffset(owner.finish(successor), 2) // straight behind the marker
	owner.tell(part.Ending, enlist)          // late
	s.wantOffset(owner.finish(owner.transact(1, 1)), 3)
}

// To this owner, the batch is just like one that was sent before the commit.
func TestABatchThatOvertakesTheNewsOfACommitIsNotCommittedWithIt(t *testing.T) {
	s := newStage(t)
	owner, enlist := s.committing()
	next := owner.transact(0, 1)
	owner.tell(part.Ending, enlist)
	owner.tell(part.Commit, enlist)
	if owner.finish(next).Err == nil {
		known.Shows(t, "next-batch-committed", "it is acknowledged before the marker, at offset %d", next.Offset)
	}
}
