package batch

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// An imported batch is a copy of another cluster's, and keeps its offsets. Two values in its header tell it from a producer's:
//
//   - On its way to the log it is *positioned*: its producer id is -2, and its base offset is where it must go. Earlier builds refuse that id.
//   - In the log it has no producer, and the base sequence -2, which no client looks at.
//
// Like a base's batches, it may have more offsets than events, and ends with a record. See journal/import.md.
const (
	positionedProducer = "\xff\xff\xff\xff\xff\xff\xff\xfe" + "\xff\xff" + "\xff\xff\xff\xfe"
	importedProducer   = "\xff\xff\xff\xff\xff\xff\xff\xff" + "\xff\xff" + "\xff\xff\xff\xfe"
	producerAt         = 43
)

// MaxSpan is the most offsets that one batch can cover.
const MaxSpan = math.MaxInt32

// Positioned reports whether the batch is an importer's, which is stored at its own base offset or not at all.
func (b Batch) Positioned() bool { return b.ProducerID() == -2 }

// Imported reports whether a stored batch was an importer's.
func (b Batch) Imported() bool { return b.ProducerID() == -1 && b.BaseSequence() == -2 }

// Settle makes a positioned batch one that can be stored.
func (b Batch) Settle() {
	copy(b[producerAt:], importedProducer)
	b.seal()
}

// Span is how many offsets the batch covers.
func (b Batch) Span() int64 { return int64(b.lastDelta()) + 1 }

// Spacer returns a positioned batch that covers up to [MaxSpan] offsets and shows no event. It is the commit marker of
// no producer, with its record at the last offset, which every client gets past.
func Spacer(from, to, timestamp int64) Batch {
	marker := Marker(-1, -1, true, timestamp)
	marker.Place(to-1, 0)
	spacer, _ := rebased(marker, from) // it has just been made, so it is sound
	return spacer
}

// Position returns a batch of another cluster's events as a positioned one that begins at an offset, with no producer and in no transaction.
// Events before that offset are left out, and the result is nil if none remain. It ends with its last event, which must be
// within [MaxSpan]. It reuses b's memory unless the records have to be encoded again.
func Position(b Batch, from int64) (Batch, error) {
	if err := b.CheckBytes(); err != nil {
		return nil, err
	}
	if b.BaseOffset() != from || b.Span() != int64(b.Count()) {
		return rebased(b, from)
	}
	copy(b[producerAt:], positionedProducer)
	b.setAttributes(b.attributes() & (codecMask | logAppendTimeFlag))
	return b, nil
}

// CheckBytes says whether a batch from elsewhere is what its checksum says.
func (b Batch) CheckBytes() error {
	if b.checksum() != binary.BigEndian.Uint32(b[checksumAt:]) {
		return fmt.Errorf("%w: wrong checksum", ErrCorrupt)
	}
	return nil
}

func rebased(b Batch, from int64) (Batch, error) {
	g := Gatherer{Next: from, maxOpenBytes: math.MaxInt}
	err := b.Each(from, func(r *Record) bool {
		g.put(b, r)
		return true
	})
	made := g.Finish()
	if err != nil || len(made) == 0 {
		return nil, err
	} else if len(made) > 1 {
		return nil, fmt.Errorf("%w: it cannot cover the offsets from %d", ErrInvalid, from)
	}
	copy(made[0][producerAt:], positionedProducer)
	made[0].seal()
	return made[0], nil
}

// ExaminePositioned is [Validate] for a positioned batch. It is not held to portable.go, since consumers have had these bytes from their old cluster.
func ExaminePositioned(data []byte) (Batch, error) {
	b := First(data)
	switch {
	case len(b) != len(data) || b == nil || b[magicAt] != 2 || !b.Positioned():
		return nil, fmt.Errorf("%w: it is not one positioned batch", ErrInvalid)
	case !b.Intact():
		return nil, fmt.Errorf("%w: wrong checksum or header", ErrCorrupt)
	}
	newest, last := int64(math.MinInt64), int64(0)
	_, err := eachRecord(b, func(r outline) bool {
		newest, last = max(newest, r.timestamp), r.offsetDelta
		return true
	})
	switch {
	case err != nil:
		return nil, err
	case last+1 != b.Span():
		return nil, fmt.Errorf("%w: it does not end with a record", ErrInvalid)
	case b.Control() && !slices.Equal(b[attributesAt:], Spacer(b.BaseOffset(), b.NextOffset(), newest)[attributesAt:]):
		return nil, fmt.Errorf("%w: the only control batch that may be imported is a spacer", ErrInvalid)
	case newest != b.MaxTimestamp():
		b.SetMaxTimestamp(newest)
	}
	return b, nil
}

func (b Batch) validatePositionedHeader() error {
	if b.Count() < 1 || b.Span() < int64(b.Count()) || b.Span() > MaxSpan || b.BaseOffset() < 0 || b.Transactional() != b.Control() {
		return fmt.Errorf("%w: a positioned batch with %d records at %d offsets, or in a transaction", ErrInvalid, b.Count(), b.Span())
	}
	return nil
}
