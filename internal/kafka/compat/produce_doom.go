package compat

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/log/lane"
)

// Some clients commit a transaction whatever has become of its batches. So such a client
// hears of a final refusal only once its coordinator has recorded that the transaction cannot commit.

// LostBatch is a batch for whose sake the request's transaction must be doomed before the reply, or nil.
// mayBeOver says that its lane has only found no part open, which is also how a producer hears that it has timed out.
func (p *Produce) LostBatch() (lost batch.Batch, mayBeOver bool) {
	if !p.Transactional {
		return nil, false
	}
	for try := range p.Attempts {
		if _, _, err := p.outcome(try); !p.dooms(try, err) {
			continue
		} else if lost = try.header(); try.Append == nil || !errors.Is(try.Append.Err, lane.ErrPartClosed) {
			return lost, false
		}
	}
	return lost, lost != nil
}

// NoteDoomed lets the reply give final refusals. Until then they are [CodeInDoubt], and the client sends those batches again.
func (p *Produce) NoteDoomed() { p.doomed.Store(true) }

// dooms reports whether an outcome takes a batch out of a transaction that its client could still commit.
// It goes by the refusal alone. Only the coordinator knows whether that transaction is still open.
func (p *Produce) dooms(try *Attempt, err error) bool {
	if err == nil || !p.Transactional || p.Gets(AbortsByItself) {
		return false
	}
	b := try.header()
	if b == nil || !b.Transactional() {
		return false
	}
	switch PartitionCode(err) {
	case CodeRetry, CodeInDoubt: // which is all that a fault can cause
		return false
	case kerr.TransactionalIDAuthorizationFailed.Code: // the transaction is someone else's
		return false
	case kerr.InvalidProducerEpoch.Code: // its lane knows that the epoch is over
		return false
	case kerr.UnknownTopicOrPartition.Code, kerr.UnknownTopicID.Code:
		return p.Gets(DoubtInTransactions) // franz-go gives the batch up after a few of these, and its topic may be undeleted
	case kerr.MessageTooLarge.Code:
		return b.Count() == 1 || !p.mayBeOldJava(b)
	}
	return true
}

// header is nil if the client sent no whole batch.
func (try *Attempt) header() batch.Batch {
	if try.LeftOut != nil {
		return try.LeftOut.Header[:]
	}
	return batch.First(try.Records)
}

// mayBeOldJava is true of Java before 2.4, which does not name itself. It splits a batch that is too large, as later releases do.
func (p *Produce) mayBeOldJava(b batch.Batch) bool {
	return p.unnamed.Load() && p.greetingVersion() > 0 && b.LeaderEpoch() == NoLeaderEpoch
}
