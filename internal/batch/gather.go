package batch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

const (
	// gatheredBytes is about how many bytes of records a [Gatherer] puts in a batch at most, before it compresses them.
	gatheredBytes = 256 << 10
	// joinedBytes is as large as it makes a batch from several small ones. No consumer can be set to take less.
	joinedBytes = 1000
	// grownBytes is how much it lets a batch grow within the topic's limit, as one does whose offset deltas span a gap.
	grownBytes = 32
	// deltasGrowth is how much a record may have grown in a base. One that was let in must stay readable.
	deltasGrowth = 2 * binary.MaxVarintLen64
)

// A Record is one event of a stored batch. Its memory is good only until the next is read.
type Record struct {
	Offset int64
	// Key is nil if it has none.
	Key []byte
	// Tombstone says that it has a key and a null value.
	Tombstone bool

	// created is its producer's timestamp, and content its key, value and headers as they are encoded, but for any rest.
	created    int64
	attributes byte
	content    []byte
	rest       remainder
}

// Each shows visit the batch's records from an offset on, each once, until it returns false. It may wait for its turn to decompress.
func (b Batch) Each(from int64, visit func(*Record) (more bool)) error {
	read := func(r *recordReader) error {
		var record Record
		var scratch []byte
		maxBytes := r.maxBytes + deltasGrowth
		for range b.Count() {
			length := r.varint()
			if r.position+length > maxBytes {
				return ErrInflatesTooFar
			}
			if !record.read(b, r, length, &scratch) {
				r.refuse("a record is cut short or garbled")
				return r.err
			}
			if record.Offset < from {
				continue
			}
			if from = record.Offset + 1; !visit(&record) {
				break
			}
		}
		return nil
	}
	if b.Codec() == Uncompressed {
		return read(&recordReader{window: b[HeaderBytes:], maxBytes: int64(len(b))})
	}
	return readCompressed(b, read)
}

// take returns the next n bytes, or fewer if there are no more.
func (r *recordReader) take(n int64, scratch *[]byte) (taken []byte) {
	if n < 0 {
		return nil
	}
	if r.position += n; n <= int64(len(r.window)) {
		taken, r.window = r.window[:n], r.window[n:]
		return taken
	}
	taken = slices.Grow((*scratch)[:0], int(n))
	for r.refill(); len(r.window) > 0; r.refill() {
		some := min(len(r.window), int(n)-len(taken))
		if taken, r.window = append(taken, r.window[:some]...), r.window[some:]; len(taken) == int(n) {
			*scratch = taken
			return taken
		}
	}
	return nil
}

// parse takes a record without its length, and reports whether it has all that comes before the value.
func (r *Record) parse(b Batch, data []byte) (ok bool) {
	if len(data) == 0 {
		return false
	}
	r.attributes, data, ok = data[0], data[1:], true
	next := func() int64 {
		value, size := binary.Varint(data)
		ok, data = ok && size > 0, data[max(size, 0):]
		return value
	}
	r.created = b.FirstTimestamp() + next()
	r.Offset = b.BaseOffset() + next()
	r.content, r.Key = data, nil
	if length := next(); length > int64(len(data)) {
		return false
	} else if length >= 0 {
		r.Key, data = data[:length], data[length:]
	}
	r.Tombstone = next() < 0 && r.Key != nil
	return ok
}

// A Gatherer makes the batches of a base from the events that survive. They keep their offsets, timestamps, content and codec,
// and have no producer. Each batch covers the gap before it, so they meet end to end. None has a gap after its
// last record, which some clients never get past.
//
// Consumers have limits on a batch's size, before and after decompression. So, as on Kafka, events stay in a batch that is no larger
// than the one that they came in, unless that was tiny.
type Gatherer struct {
	// MaxBytes is the topic's max.message.bytes, or 0 for no limit.
	MaxBytes int
	// CleanTo is the end of the batches that come from a base.
	CleanTo int64
	// Next is the offset after its last event, or where it is to begin.
	Next int64
	// Events is how many it has, and Bytes about their size.
	Events, Bytes int64

	done []Batch
	// open is the batch that is being filled. It is not compressed yet, and is empty if there is none.
	open  Batch
	count uint32
	// large is the record whose content is to follow it, if any.
	large *Record
	// maxOpenBytes is the size that the open batch may have once it is compressed.
	maxOpenBytes int
	source       source
}

// A source is the batch whose records are being added.
type source struct {
	end   int64
	taken int32
	// alone says that its events share no batch with another's. The Gatherer had so many batches and bytes before them, up to next.
	alone       bool
	done        int
	bytes, next int64
}

// Add takes a record of a batch. It must not be before Next. A marker stays a batch of its own, and its producer's.
func (g *Gatherer) Add(from Batch, r *Record) {
	s, maxBytes := &g.source, max(len(from), min(cmp.Or(g.MaxBytes, math.MaxInt), max(joinedBytes, len(from)+grownBytes)))
	splits := g.Splits(from)
	if splits {
		maxBytes = max(g.MaxBytes, joinedBytes)
	}
	if s.end != from.NextOffset() {
		alone := len(from) > joinedBytes/2 || maxBytes < joinedBytes
		if alone || s.alone || len(g.open)+r.contentBytes() > joinedBytes-grownBytes {
			g.close()
		}
		*s = source{end: from.NextOffset(), alone: alone, done: len(g.done), bytes: g.Bytes, next: g.Next}
	}
	if len(g.open) > 0 && !g.fits(from, r) {
		g.close()
	}
	g.maxOpenBytes, g.Events, s.taken = maxBytes, g.Events+1, s.taken+1
	whole := s.alone && s.taken == from.Count() && s.next <= from.BaseOffset() && !from.Control() && !splits
	switch large := r.rest.bytes > 0 || len(r.content) > largeRecordBytes; {
	case large && whole:
		g.copy(from)
	case large:
		g.putLarge(from, r)
	default:
		if g.put(from, r); whole {
			g.preferCopy(from)
		}
	}
}

// Splits reports whether a batch is to be divided although it loses nothing. An earlier release gathered past the topic's limit.
func (g *Gatherer) Splits(b Batch) bool {
	return g.MaxBytes > 0 && len(b) > max(g.MaxBytes, joinedBytes) && len(b) < 3*gatheredBytes && b.Count() > 1 && b.NextOffset() <= g.CleanTo
}

// preferCopy is for a batch that has lost no event. Its records are kept as their producer compressed them,
// unless they have a gap to cover, and room for it.
func (g *Gatherer) preferCopy(from Batch) {
	s := &g.source
	if s.next < from.BaseOffset() {
		g.close()
		if !slices.ContainsFunc(g.done[s.done:], func(b Batch) bool { return b.Count() == 0 || len(b) > g.maxOpenBytes }) {
			return
		}
	}
	g.copy(from)
}

// copy puts a batch in place of all that has been taken from it.
func (g *Gatherer) copy(from Batch) {
	s := &g.source
	g.done, g.Bytes, g.Next, g.open = g.done[:s.done], s.bytes, s.next, g.open[:0]
	g.skipTo(from.BaseOffset(), from.LeaderEpoch())
	b := slices.Clone(from)
	copy(b[43:], noProducer)
	b.setAttributes(from.attributes() & (codecMask | logAppendTimeFlag))
	g.done, g.Bytes, g.Next = append(g.done, b), g.Bytes+int64(len(b)), b.NextOffset()
}

// put adds a record to the open batch, which it begins if need be.
func (g *Gatherer) put(from Batch, r *Record) {
	if len(g.open) == 0 {
		g.skipTo(r.Offset-math.MaxInt32+1, from.LeaderEpoch())
		g.begin(from.attributes()&(codecMask|logAppendTimeFlag), r.created, math.MinInt64)
		if from.Control() {
			copy(g.open[attributesAt:lastDeltaAt], from[attributesAt:])
			copy(g.open[43:57], from[43:])
		}
	}
	var deltas [2 * binary.MaxVarintLen64]byte
	head := binary.AppendVarint(binary.AppendVarint(deltas[:0], r.created-g.open.FirstTimestamp()), r.Offset-g.open.BaseOffset())
	had := len(g.open)
	g.open = binary.AppendVarint(g.open, int64(1+len(head)+r.contentBytes()))
	if g.open = append(append(g.open, r.attributes), head...); g.large == nil {
		g.open = append(g.open, r.content...)
	}

	timestamp := from.timestampOf(r.created - from.FirstTimestamp())
	binary.BigEndian.PutUint64(g.open[maxTimestampAt:], uint64(max(g.open.MaxTimestamp(), timestamp)))
	g.open.Place(g.open.BaseOffset(), from.LeaderEpoch())
	g.Next, g.count, g.Bytes = r.Offset+1, g.count+1, g.Bytes+int64(len(g.open)-had)
}

// fits keeps both deltas within 32 bits, which is all that some clients read.
func (g *Gatherer) fits(from Batch, r *Record) bool {
	b, age := g.open, r.created-g.open.FirstTimestamp()
	return len(b) < gatheredBytes && len(r.content) < gatheredBytes && !b.Control() && !from.Control() &&
		b.Codec() == from.Codec() && b.LogAppendTime() == from.LogAppendTime() && (!b.LogAppendTime() || b.MaxTimestamp() == from.MaxTimestamp()) &&
		r.Offset-b.BaseOffset() < math.MaxInt32 && age == int64(int32(age))
}

// Finish returns its batches, which reach Next. The Gatherer goes on from there.
func (g *Gatherer) Finish() []Batch {
	g.close()
	done := g.done
	g.done, g.Events, g.Bytes, g.source = nil, 0, 0, source{}
	return done
}

// skipTo covers with empty batches a gap that the next batch has no room for. No client is sent those: see [NotEmpty].
func (g *Gatherer) skipTo(end int64, leaderEpoch int32) {
	const noTimestamp = -1
	for g.Next < end {
		g.begin(0, noTimestamp, noTimestamp)
		g.open.Place(g.Next, leaderEpoch)
		g.Next = min(end, g.Next+math.MaxInt32)
		g.close()
	}
}

const noProducer = "\xff\xff\xff\xff\xff\xff\xff\xff" + "\xff\xff" + "\xff\xff\xff\xff" // id, epoch and sequence

func (g *Gatherer) begin(attributes uint16, firstTimestamp, maxTimestamp int64) {
	b := append(g.open[:0], make([]byte, HeaderBytes)...)
	b.Place(g.Next, 0)
	b[magicAt] = 2
	binary.BigEndian.PutUint16(b[attributesAt:], attributes)
	binary.BigEndian.PutUint64(b[firstTimestampAt:], uint64(firstTimestamp))
	binary.BigEndian.PutUint64(b[maxTimestampAt:], uint64(maxTimestamp))
	copy(b[43:], noProducer)
	g.open, g.count, g.Bytes = b, 0, g.Bytes+HeaderBytes
}

// close ends the open batch, if there is one.
func (g *Gatherer) close() {
	if len(g.open) == 0 {
		return
	}
	binary.BigEndian.PutUint32(g.open[lastDeltaAt:], uint32(g.Next-1-g.open.BaseOffset()))
	binary.BigEndian.PutUint32(g.open[57:], g.count)
	b := g.deflated(Levels{}, g.maxOpenBytes)
	if b == nil && g.count > 0 && g.Next-g.open.BaseOffset() > 1 {
		g.split()
		return
	} else if b == nil {
		b = g.deflated(hardest, math.MaxInt)
	}
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)-lengthEnd))
	b.seal()
	g.done, g.Bytes = append(g.done, b), g.Bytes+int64(len(b)-len(g.open))
	if g.open = g.open[:0]; cap(g.open) > keptOutputBytes {
		g.open = nil
	}
}

// split closes the open batch as two, each with half of its events. If it has only one, the first has only the gap.
func (g *Gatherer) split() {
	header, plain, before := slices.Clone(g.open[:HeaderBytes]), g.open, int(g.count/2)
	g.open, g.Next, g.Bytes = nil, plain.BaseOffset(), g.Bytes-int64(len(plain))
	binary.BigEndian.PutUint16(plain[attributesAt:], 0)
	_ = plain.Each(g.Next, func(r *Record) bool { // it has just been made, so it is sound
		if plain.Count() == 1 {
			g.skipTo(r.Offset, header.LeaderEpoch())
		} else if before == 0 {
			g.close()
		}
		g.put(header, r)
		before--
		return true
	})
	g.close()
}

// hardest is for an event that is too large by itself at the usual level.
var hardest = Levels{Gzip: 9, LZ4: 17, Zstd: widestZstdLevel}

// deflated returns a copy of the open batch, with its records in its codec, or nil if that would have more than maxBytes.
func (g *Gatherer) deflated(levels Levels, maxBytes int) Batch {
	b, large := g.open, cmp.Or(g.large, &Record{})
	if b.Codec() == Uncompressed {
		if len(b)+len(large.content) > maxBytes {
			return nil
		}
		return slices.Concat(b, large.content)
	}
	d := deflaters.Get().(*deflater)
	defer d.recycle()
	d.output.bytes, d.output.maxBytes = append(d.output.bytes[:0], b[:HeaderBytes]...), maxBytes
	sink := d.openFor(len(b)-HeaderBytes+large.contentBytes(), b.Codec(), levels[b.Codec()])
	for some := range slices.Chunk(b[HeaderBytes:], inflateBufferBytes) {
		_, _ = sink.Write(some) // only its output could fail it
	}
	large.writeContent(sink)
	if err := sink.Close(); err != nil {
		panic("batch: a codec has failed in memory: " + err.Error())
	}
	if d.output.full {
		return nil
	}
	return bytes.Clone(d.output.bytes)
}

// NotEmpty returns the first stretch of batches that have records, and all that follows it.
func NotEmpty(data []byte) (stretch, rest []byte) {
	for b := First(data); b != nil && b.Count() == 0; b = First(data) {
		data = data[len(b):]
	}
	size := 0
	for b, _, rest := Cut(data); b != nil && b.Count() > 0; b, _, rest = Cut(rest) {
		size = len(data) - len(rest)
	}
	return data[:size], data[size:]
}
