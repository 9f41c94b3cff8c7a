package batch

import (
	"encoding/binary"
	"io"
)

const (
	// smallBytes is the most that a batch may have, uncompressed, to be merged. A larger one compresses nearly as well alone.
	smallBytes = 16 << 10
	// MergedBytes is the most that a merged batch has before it is compressed.
	MergedBytes = 64 << 10
	// maxMergedSpread, in milliseconds, bounds a record's distance from its batch's first timestamp, and that one's from the merged batch's.
	// Their sum is then within 32 bits, which is all that some clients read.
	maxMergedSpread = 1 << 30
	// mergedGrowth is the most that a record's two deltas and its length can grow together.
	mergedGrowth = 7
)

// A Merging is how a lane's owner stores a topic's small batches. The zero value leaves them as they are.
type Merging struct {
	Codec Codec
	// Level is as in [Levels].
	Level int32
	// MaxBytes is the topic's max.message.bytes.
	MaxBytes int
}

// Takes reports whether a valid batch, which has so many bytes without compression, is left to the owner to compress.
func (m Merging) Takes(b Batch, plainBytes int) bool {
	return m.Codec != Uncompressed && plainBytes <= min(smallBytes, m.MaxBytes) &&
		b.attributes()&^(codecMask|logAppendTimeFlag) == 0 && !b.Positioned() && !b.Imported()
}

// Inflate returns an uncompressed copy of a valid batch that a Merging takes. It never waits.
func Inflate(b Batch, plainBytes int) (Batch, error) {
	plain := make(Batch, plainBytes)
	copy(plain, b[:HeaderBytes])
	err := smallTier.read(b, func(r *recordReader) error {
		_, err := io.ReadFull(r.source, plain[HeaderBytes:])
		return err
	})
	if err != nil {
		return nil, inflateError(err)
	}
	binary.BigEndian.PutUint16(plain[attributesAt:], b.attributes()&^codecMask)
	plain.finish(b.Count())
	return plain, nil
}

// Next returns the size of the first stretch of a run: batches that can become one, or else a single batch. They are valid and placed.
func (m Merging) Next(run []byte) (bytes int) {
	first, room := First(run), min(MergedBytes, m.MaxBytes)
	for b := first; b != nil && m.joins(first, b); b = First(run[bytes:]) {
		if room -= len(b) + int(b.Count())*mergedGrowth; room < 0 {
			break
		}
		bytes += len(b)
	}
	return max(bytes, len(first))
}

func (m Merging) compresses(b Batch) bool { return b.Codec() == Uncompressed && m.Takes(b, len(b)) }

// joins reports whether a batch can be part of one that begins with first, and be had back from it.
func (m Merging) joins(first, b Batch) bool {
	near := func(delta int64) bool { return -maxMergedSpread < delta && delta < maxMergedSpread }
	if !m.compresses(b) || b.attributes() != first.attributes() || b.LogAppendTime() && b.MaxTimestamp() != first.MaxTimestamp() ||
		b.FirstTimestamp() < noTimestamp || !near(b.FirstTimestamp()-first.FirstTimestamp()) {
		return false
	}
	var r Record
	for rest := b[HeaderBytes:]; len(rest) > 0; {
		rest = r.cutFrom(b, rest)
		if delta := r.created - b.FirstTimestamp(); !near(delta) || delta != 0 && r.Offset == b.BaseOffset() { // a row has no timestamp
			return false
		}
	}
	return true
}

// cutFrom takes the first of some records of a valid batch that is not compressed, and returns the rest. Unlike [Batch.Each] it allocates nothing.
func (r *Record) cutFrom(b Batch, records []byte) (rest []byte) {
	length, n := binary.Varint(records)
	r.parse(b, records[n:][:length])
	return records[n+int(length):]
}

// seemsRandom reports whether a sample of the bytes is spread so evenly that no coding of them would save a tenth. It takes
// about 0.5 µs, where zstd takes up to 30 µs a kilobyte to find that out. It overlooks random bytes that are sent twice.
func seemsRandom(data []byte) bool {
	// Two random bytes are alike once in 256 times. Once in 180 is 7.5 bits a byte.
	const samples, alikeOnceIn, goldenRatio = 256, 180, 0x9e3779b9
	if len(data) < 2*samples { // or some would be taken twice
		return false
	}
	var seen [256]uint16
	pairs := 0
	for i := range uint32(samples) {
		value := data[uint64(i*goldenRatio)*uint64(len(data))>>32] // no size of event is in step with these
		pairs += int(seen[value])
		seen[value]++
	}
	return pairs*alikeOnceIn < samples*(samples-1)/2
}

// Merge rewrites a stretch in place, and returns what is to be stored of it, which is never longer. Several batches become one with its rows.
// A single one keeps its producer. Either is compressed only if that saves a tenth, since every consumer pays to undo it.
func (m Merging) Merge(stretch []byte) []byte {
	b := First(stretch)
	if !m.compresses(b) {
		return stretch
	}
	d := deflaters.Get().(*deflater)
	defer d.recycle()
	events := b.Count()
	if d.rows = d.rows[:0]; len(b) < len(stretch) {
		b, events = d.join(stretch)
	}
	if packed := d.compress(b, m.Codec, m.Level, len(b)-len(b)/10); packed != nil {
		b = packed
		binary.BigEndian.PutUint16(b[attributesAt:], b.attributes()|uint16(m.Codec))
	} else if len(d.rows) == 0 {
		return stretch
	}
	b.finish(events)
	var room [1 + binary.MaxVarintLen64]byte
	beforeRows := room[:0]
	if len(d.rows) > 0 {
		beforeRows = binary.AppendUvarint(append(beforeRows, rowsMark), uint64(len(d.rows)))
	}
	if len(b)+len(beforeRows)+len(d.rows) >= len(stretch) {
		return stretch
	}
	return append(append(append(stretch[:0], b...), beforeRows...), d.rows...)
}

// join returns the stretch as one batch that has yet to be finished, and leaves its rows in the deflater.
func (d *deflater) join(stretch []byte) (joined Batch, events int32) {
	joined = append(d.joined[:0], stretch[:HeaderBytes]...)
	copy(joined[producerAt:], noProducer)
	var r Record
	var before row
	for b := range All(stretch) {
		for rest := b[HeaderBytes:]; len(rest) > 0; {
			rest = r.cutFrom(b, rest)
			joined = joined.with(&r, b.MaxTimestamp())
		}
		row := rowOf(b)
		d.rows, before, events = row.appendTo(d.rows, before), row, events+b.Count()
	}
	d.joined = joined
	return joined, events
}
