package producers

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// A producer's entry is a function of its last few batches. So while its spill cannot be read, the entry can be made anew from
// the log, if the log still has those batches as they were sent. Retention and cleaning take them away, oldest first. That the
// log has none of a producer's batches then proves nothing, and the append gets an error that its client retries.

// ErrNotInLog means that only the spill could tell whether a batch is a retry.
var ErrNotInLog = errors.New("the log no longer has the producer's last batches")

// rebuild gives the recall the entry that the spill has, or else an error.
func (r *Recall) rebuild(ctx context.Context, current func() (Log, error)) {
	r.Finding, r.Followers = NotSearched, nil
	for range maxSearchAttempts {
		var log Log
		if log, r.Err = current(); r.Err != nil {
			return
		}
		if r.Entry, r.Err = r.entryIn(ctx, log); !errors.Is(r.Err, format.ErrDamaged) { // as an object is that has just been merged
			break
		}
	}
	if r.Err != nil {
		return
	}
	if r.Lost = false; r.needsLog() {
		if r.findBatch(ctx, current); r.Err == nil && r.Finding != Original && r.Finding != OtherBatch {
			r.Finding, r.Err = NotSearched, r.notInLog()
		}
	}
}

func (r *Recall) notInLog() error {
	if r.Unserved != nil {
		return ErrNotInLog
	}
	return fmt.Errorf("%w, and its spill is lost: restart producer %d", ErrNotInLog, r.Batch.Producer)
}

// entryIn reads back from the spill's end, in ever longer strides, until it has all the batches that an entry remembers.
// It returns nil if the partition has never had a batch of the producer.
func (r *Recall) entryIn(ctx context.Context, log Log) (*format.Producer, error) {
	first := log.firstAsSent()
	var last []format.Sequence
	for to, stride := min(r.Before, r.Spill.Below), int64(firstStride); to > first; stride = min(stride, to) * strideGrowth {
		from := max(first, to-stride)
		earlier, err := r.lastBatches(ctx, log, from, to)
		if err != nil {
			return nil, err
		}
		last, to = append(earlier, last...), from
		if len(last) >= format.RetryWindow || slices.ContainsFunc(last, func(s format.Sequence) bool { return s.First == 0 }) {
			return entryAfter(last, true), nil
		}
	}
	// An entry that lacks some of them would take the spill's place for good, so it will do only if that is lost.
	if first > 0 && (len(last) == 0 || r.Unserved != nil) {
		return nil, r.notInLog()
	}
	return entryAfter(last, first > 0), nil
}

// entryAfter is the entry of a producer with these last batches, which may have had earlier ones.
func entryAfter(batches []format.Sequence, earlier bool) (entry *format.Producer) {
	for i, s := range batches {
		entry = new(After(entry, s))
		entry.Overflowed = entry.Overflowed || i == 0 && earlier
	}
	return entry
}

// lastBatches returns the producer's last few batches among those that begin from one offset up to another.
func (r *Recall) lastBatches(ctx context.Context, log Log, from, to int64) (last []format.Sequence, err error) {
	look := func(data []byte) {
		for b := batch.First(data); b != nil; b = batch.First(data) {
			if data = data[len(b):]; b.ProducerID() == r.Batch.Producer && !b.Control() && from <= b.BaseOffset() && b.BaseOffset() < to {
				last = append(last[max(0, len(last)+1-format.RetryWindow):], SequenceOf(b, b.Digest(), b.BaseOffset()))
			}
		}
	}
	for next := from; next < to && err == nil; {
		if err = r.pace(); err == nil {
			next, err = log.show(ctx, next, &to, anyTime, sieve{producer: r.Batch.Producer, look: look})
		}
	}
	return last, err
}
