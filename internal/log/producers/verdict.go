package producers

import (
	"math"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// SequenceOf is a batch's place among its producer's, if it is stored at an offset.
func SequenceOf(b batch.Batch, digest uint32, offset int64) format.Sequence {
	return format.Sequence{Producer: b.ProducerID(), Epoch: b.ProducerEpoch(), First: b.BaseSequence(), Count: b.Count(), Digest: digest, Offset: offset}
}

// After returns a producer's entry once it has appended one more batch. Before its first, last is nil.
func After(last *format.Producer, s format.Sequence) format.Producer {
	next := format.Producer{ID: s.Producer, Epoch: s.Epoch, Offset: s.Offset, NextSequence: wrap(s.First + s.Count)}
	next.Counts[0], next.Digests[0] = format.CountOf(s.Count), s.Digest
	if last == nil || last.Epoch != s.Epoch {
		return next
	}
	next.Overflowed = last.Overflowed
	for i := 0; i < format.RetryWindow && last.Counts[i].Events() != 0; i++ {
		back := s.Offset - offsetOf(last, i)
		if i == len(next.Back) || back > math.MaxUint32 {
			next.Overflowed = true
			break
		}
		next.Counts[i+1], next.Digests[i+1], next.Back[i] = last.Counts[i], last.Digests[i], uint32(back)
	}
	return next
}

// offsetOf is where the producer's ith newest batch starts.
func offsetOf(p *format.Producer, i int) int64 {
	if i == 0 {
		return p.Offset
	}
	return p.Offset - int64(p.Back[i-1])
}

// wrap does arithmetic on sequences, which go from the largest int32 back to 0.
func wrap(sequence int32) int32 { return sequence & math.MaxInt32 }

// A Verdict is what a batch is to its producer's earlier ones.
type Verdict uint8

const (
	InOrder     Verdict = iota
	Retry               // of a batch whose offset is known
	Unproven            // a Retry, if the log has the same events at that offset
	OldRetry            // of a batch that only the log can tell of
	Early               // something before it is missing
	Midstream           // the first that the partition has of its producer, and yet not sequence 0
	TooLate             // from before such a first one
	Overlapping         // neither new nor a retry: other events have its sequence
	OldEpoch
)

// Judge compares a batch with its producer's entry, which is nil if there is none. For a retry
// it also returns the original's offset.
func Judge(last *format.Producer, s format.Sequence) (Verdict, int64) {
	switch {
	case last != nil && s.Epoch < last.Epoch:
		return OldEpoch, 0
	case last != nil && s.Epoch == last.Epoch:
		return judgeInEpoch(last, s)
	case s.First == 0:
		return InOrder, 0
	case last == nil:
		return Midstream, 0
	}
	return Early, 0
}

func judgeInEpoch(last *format.Producer, s format.Sequence) (Verdict, int64) {
	behind := int64(wrap(last.NextSequence - s.First))
	if behind == 0 {
		return InOrder, 0
	}
	var remembered int64
	for i, count := range last.Counts {
		remembered += int64(count.Events())
		switch {
		case behind != remembered || count.Events() != s.Count:
		case last.Digests[i] == 0:
			return Unproven, offsetOf(last, i)
		case last.Digests[i] == s.Digest:
			return Retry, offsetOf(last, i)
		}
	}
	switch {
	case behind > math.MaxInt32/2:
		return Early, 0
	case behind-int64(s.Count) < remembered:
		return Overlapping, 0
	case last.Overflowed:
		return OldRetry, 0
	}
	return TooLate, 0
}

// NeedsLog reports whether only the log can say that the batch is a retry.
func (v Verdict) NeedsLog() bool { return v == Unproven || v == OldRetry }
