package lane

import (
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

// BeginsOwnEpoch reports whether a batch is the first of an epoch that its producer has raised by itself.
func BeginsOwnEpoch(b batch.Batch) bool {
	return b.BaseSequence() == 0 && b.ProducerEpoch() > 0 && !b.Transactional()
}

func (a *Append) mayBeResent() bool {
	return BeginsOwnEpoch(a.Batch) && a.TransactionalID == "" && !a.OnlyRetry
}

// beginsAfresh reports whether the first batch of a producer's new epoch is known to repeat nothing that its last epoch has stored.
// If not, it sees to the answer. A refusal leaves the producer's entry as it is, so each later try and each later epoch is compared with the same batches, at any owner.
func (o *Owner) beginsAfresh(c *cursor, a *Append, last *format.Producer, spill format.SpillRef) bool {
	switch r := a.recalled; {
	case last.Offset >= c.committed.End: // the log has only what is committed
		o.missedAnAck(a)
		o.AwaitSlot(o.uncommitted[a.producer()].slot, a.doubtful(ErrUnrecalled))
	case r == nil || r.Batch != producers.NameOf(a.Batch, a.Digest) || !r.Compares() || r.Entry.Offset != last.Offset || !r.Comparison.Made && r.Err == nil:
		r = o.recall(c, a, spill, c.end)
		r.Entry = new(*last)
	case r.Err != nil:
		o.Answer(a.doubtful(ErrUnrecalled))
	case r.Comparison.Resent: // which a zombie may say too
		if o.repeatsItself(a, r) {
			return true
		}
		o.Answer(a.outcome(ErrResent))
	default:
		return true
	}
	return false
}
