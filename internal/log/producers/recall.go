package producers

import (
	"errors"
	"math"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A partition's table has only the producers that are busy, and their last five batches. What it
// cannot say of a batch, the store can: an idle producer is in a spill, and any batch is in the
// log. The append waits for that, with its producer's later ones behind it. Nothing is guessed.

// A Recall is a question about a batch, which only the store can answer. The owner asks
// it, and waits for [Recall.Consult] and then, if need be, [Recall.Search].
type Recall struct {
	Partition format.Partition
	Batch     BatchName
	// Spill is the one that would have the producer. It is zero if the table has.
	Spill format.SpillRef
	// Before is an offset after the producer's last batch.
	Before      int64
	LeaderEpoch int32
	// Overtaken says that a batch of the producer has been accepted since.
	Overtaken bool
	// Old says that the batch is an [OldRetry], and RetriesLate that its client may wait for the answer to such a one.
	Old, RetriesLate bool
	// OpensPart says that the batch would be its transaction's first in the partition.
	OpensPart bool
	// Comparison is nil unless the batch could be the first of a new epoch.
	Comparison *Comparison
	// Pace, unless it is nil, is called before each read of a search. It may wait, or end the search with an error.
	Pace func() error

	// Entry is what the spill has, or for a comparison the table. If the spill is or may have been lost, the log is searched instead.
	Entry  *format.Producer
	Lost   bool
	Damage error
	// Unserved is why the store has not served the spill, which may well be whole. The entry is then made anew from the log, if it can be.
	Unserved error
	// Finding is what the log has, and Offset where. The owner may know that from an earlier search.
	Finding   Finding
	Offset    int64
	Followers []PlacedBatch
	Err       error
}

// A BatchName tells a batch from any other that its producer could send with the same sequence.
type BatchName struct {
	format.Sequence // with no offset
	firstTimestamp  int64
	// maxTimestamp is anyTime under LogAppendTime, where a retry does not know its original's.
	maxTimestamp int64
}

// anyTime is earlier than every other, so a search for such a batch passes over nothing for its age.
const anyTime = math.MinInt64

// Is reports whether two names are of one batch. A producer that begins its sequences again may
// well begin with the same events, so sequence 0 must also have its original's time.
func (n BatchName) Is(other BatchName) bool {
	return n.Sequence == other.Sequence && (n.First != 0 || n.firstTimestamp == other.firstTimestamp)
}

// madeBefore goes by the producer's clock.
func (n BatchName) madeBefore(other BatchName) bool {
	if n.timed(other) {
		return n.maxTimestamp < other.maxTimestamp
	}
	return n.firstTimestamp < other.firstTimestamp
}

func (n BatchName) timed(other BatchName) bool {
	return n.maxTimestamp != anyTime && other.maxTimestamp != anyTime
}

// A PlacedBatch is one that is in the log.
type PlacedBatch struct {
	BatchName
	Offset int64
}

// NameOf is the same for a batch and for its retries, whatever their codecs and times of append.
func NameOf(b batch.Batch, digest uint32) BatchName {
	if b.LogAppendTime() {
		return BatchName{SequenceOf(b, digest, 0), b.FirstTimestamp(), anyTime}
	}
	return BatchName{SequenceOf(b, digest, 0), b.FirstTimestamp(), b.MaxTimestamp()}
}

// A Finding is what the log has of a batch.
type Finding uint8

const (
	NotSearched Finding = iota
	Original            // the batch itself
	OtherBatch          // another one in its place
	LaterBatch          // one that follows it, and was made no earlier
	NoBatch             // none of these
)

// Holds reports whether the answer is true of the spill that has the producer now. A rewrite leaves
// an entry as it was, and must not void the answer: a search can take longer than a spill lasts.
func (r *Recall) Holds(spill format.SpillRef, leaderEpoch int32) bool {
	return r.Spill == spill || r.Spill.Producers > 0 && r.Damage == nil && r.Err == nil && !r.Overtaken && r.LeaderEpoch == leaderEpoch
}

// Consult looks for the producer in its spill, and reports whether the log must be searched too.
func (r *Recall) Consult(read func() (*format.Spill, error)) (search bool) {
	if r.Spill.Producers == 0 {
		return true
	}
	r.Entry = nil
	spill, err := read()
	switch {
	case errors.Is(err, format.ErrDamaged):
		r.Lost, r.Damage = true, err
		return true
	case errors.Is(err, store.ErrGivenUp):
		r.Unserved = err
		return true
	case err != nil:
		r.Err = err
		return false
	}
	r.Entry = spill.Find(r.Batch.Producer)
	r.Lost = r.Entry == nil && r.Spill.Partial
	return (r.needsLog() || r.Lost) && r.Finding == NotSearched || r.Compares()
}

// needsLog reports whether the entry leaves it to the log to say that the batch is a retry, and readies the search for that.
func (r *Recall) needsLog() bool {
	verdict, _ := Judge(r.Entry, r.Batch.Sequence)
	if r.Old = verdict == OldRetry; verdict.NeedsLog() {
		r.Before = min(r.Before, r.Entry.Offset+1) // or the search would read all that others have written since
	}
	return verdict.NeedsLog()
}

func (r *Recall) pace() error {
	if r.Pace == nil {
		return nil
	}
	return r.Pace()
}
