package lane

import (
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

const (
	// mostResent is how many different batches of a producer are refused in a row. Each refusal that it hears rids it of one batch of
	// copies, and it has five or so. One that goes on matching is repeating itself, timestamps and all, and would never get past.
	mostResent = 32
	// mostRounds is how many runs of refusals, with stored batches between, a producer gets unless it has no match for repeaterMemory.
	// It ends those that nothing else does. It is high because a producer whose events all differ has a run for each outage.
	mostRounds = 1 << 10
	// repeaterMemory is how long after its last match such a producer is still let in. A refusal
	// in one partition raises its epoch in all, so they would otherwise keep each other refused.
	repeaterMemory = 15 * time.Minute
	// maxResenders bounds an owner's memory of them. To forget one only has it refused for longer.
	maxResenders = 1 << 12
)

// A resender is a producer that has been refused since it stored the batch at an offset.
type resender struct {
	since   int64
	last    producers.BatchName
	batches int
	// The rest outlasts the batches that it stores.
	rounds    int
	matches   []match // the last mostResent
	matchedAt time.Duration
	letIn     bool
}

// A match is a stored event with which a producer tried to begin an epoch.
type match struct {
	event batch.Fingerprint
	epoch int16
}

// repeatsItself counts a batch that has matched, and reports whether its producer is taken to make identical events.
func (o *Owner) repeatsItself(a *Append, r *producers.Recall) bool {
	known, has := o.resenders[a.producer()]
	if o.resenders == nil || !has && len(o.resenders) == maxResenders {
		o.resenders = map[producerOf]resender{}
	}
	if o.now-known.matchedAt >= repeaterMemory {
		known = resender{since: known.since, last: known.last, batches: known.batches}
	}
	if !has || known.since != r.Entry.Offset {
		known.since, known.last, known.batches = r.Entry.Offset, producers.BatchName{}, 0
		known.rounds++
	}
	// A producer that has stored a batch in the epoch of a match, or a later one, is done with that event. This is another like it.
	event, exact := r.Comparison.First()
	twin := exact && slices.ContainsFunc(known.matches, func(m match) bool { return m.event == event && m.epoch <= r.Entry.Epoch })
	if r.Batch != known.last && r.Batch.Epoch >= known.last.Epoch {
		known.last, known.batches = r.Batch, known.batches+1
		known.matches = append(known.matches[max(0, len(known.matches)+1-mostResent):], match{event, r.Batch.Epoch})
	}
	known.matchedAt = o.now
	known.letIn = known.letIn || twin || known.batches > mostResent || known.rounds > mostRounds
	o.resenders[a.producer()] = known
	return known.letIn
}

// mayBeResent reports whether the batch could be the first of an epoch that its producer has raised by itself.
func (a *Append) mayBeResent() bool {
	return a.Batch.BaseSequence() == 0 && a.Batch.ProducerEpoch() > 0 && a.TransactionalID == "" && !a.OnlyRetry
}

// beginsAfresh reports whether the first batch of a producer's new epoch is known to repeat nothing that its last epoch has stored.
// If not, it sees to the answer. A refusal leaves the producer's entry as it is, so each later try and each later epoch is compared with the same batches, at any owner.
func (o *Owner) beginsAfresh(c *cursor, a *Append, last *format.Producer, spill format.SpillRef) bool {
	switch r := a.recalled; {
	case last.Offset >= c.committed.End: // the log has only what is committed
		o.AwaitSlot(o.uncommitted[a.producer()].slot, a.doubtful(ErrUnrecalled))
	case r == nil || r.Batch != producers.NameOf(a.Batch, a.Digest) || !r.Compares() || r.Entry.Offset != last.Offset || !r.Comparison.Made && r.Err == nil:
		r = o.recall(c, a, spill, c.end)
		r.Entry = new(*last)
		r.Comparison.Idle = max(0, o.Clock(o.now)-time.Duration(last.SeenSeconds+1)*time.Second)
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
