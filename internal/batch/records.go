package batch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A recordReader walks a batch's records without keeping them. Its first error sticks, and
// makes every later call do nothing.
//
//	| length | attributes | timestamp delta | offset delta | key | value | headers |
type recordReader struct {
	window   []byte    // at hand and not read yet
	source   io.Reader // of what follows the window; nil once there is no more
	buffer   []byte    // that the window is refilled into
	position int64     // how many bytes have been read
	maxBytes int64     // where position must stop
	digest   uint64    // of the keys, values and headers so far
	err      error

	// compressed is what the source has yet to read.
	compressed *bytes.Reader
	// inflater is nil if the records are not compressed.
	inflater *inflater
}

// An outline is what a walk learns of one record.
type outline struct {
	length, offsetDelta, timestamp int64
	end                            int64 // its reader's position after it
	keyless                        bool
}

// A visitor is shown each record, and says whether to go on.
type visitor func(outline) (more bool)

// walk checks that the reader holds exactly the records that b's header announces.
func (r *recordReader) walk(b Batch, visit visitor) error {
	previous, last := int64(-1), int64(b.lastDelta())
	for range b.Count() {
		o := r.record()
		// A producer's batch has as many records as offsets, so this leaves it no gap.
		if o.offsetDelta <= previous || o.offsetDelta > last {
			r.refuse("offset deltas must count up from 0")
		}
		if r.err != nil {
			return r.err
		}
		if previous, o.timestamp = o.offsetDelta, b.timestampOf(o.timestamp); !visit(o) {
			return nil
		}
	}
	if r.refill(); len(r.window) > 0 {
		r.refuse("there are more records than the header counts")
	}
	return r.err
}

// record leaves the timestamp as a delta.
func (r *recordReader) record() (o outline) {
	o.length = r.varint()
	end := r.position + o.length
	if o.end = end; end > r.maxBytes {
		r.fail(ErrInflatesTooFar)
	}
	r.skip(1, end) // attributes
	o.timestamp = r.varlong(binary.MaxVarintLen64)
	o.offsetDelta = r.varint()
	o.keyless = r.skipNullable(end)
	r.skipNullable(end) // value
	headers := r.length()
	for ; headers > 0 && r.err == nil; headers-- {
		r.skip(r.length(), end)
		r.skipNullable(end)
	}
	if headers < 0 || r.position != end {
		r.refuse("a record's length disagrees with its content")
	}
	return o
}

func (r *recordReader) varint() int64 {
	value := r.varlong(binary.MaxVarintLen32)
	if value < math.MinInt32 || value > math.MaxInt32 {
		r.refuse("a number in a record is too large")
		return 0
	}
	return value
}

func (r *recordReader) varlong(maxBytes int) int64 {
	if len(r.window) < maxBytes {
		r.refill()
	}
	value, size := binary.Varint(r.window)
	if size <= 0 || size > maxBytes {
		r.refuse("a record is missing, cut short or garbled")
		return 0
	}
	r.window = r.window[size:]
	r.position += int64(size)
	return value
}

// length reads a varint that is part of the digest.
func (r *recordReader) length() int64 {
	length := r.varint()
	r.mix(uint64(length))
	return length
}

func (r *recordReader) mix(part uint64) {
	const odd = 0x9e3779b97f4a7c15 // so the step loses nothing
	r.digest = (bits.RotateLeft64(r.digest, 27) + part) * odd
}

// sum is the best mixed half of the digest, and never 0.
func (r *recordReader) sum() uint32 { return max(uint32(r.digest>>32), 1) }

func (r *recordReader) skipNullable(end int64) (null bool) {
	length := r.length()
	if length != -1 {
		r.skip(length, end)
	}
	return length == -1
}

// skip passes over n bytes of a record that stops at end, and adds them to the digest.
// A CRC would not do: it is the same for all values of one length that end in their own CRC.
func (r *recordReader) skip(n, end int64) {
	if n < 0 || r.position+n > end {
		r.refuse("a record's length disagrees with its content")
		return
	}
	if r.position += n; n <= int64(len(r.window)) {
		r.mix(xxhash.Sum64(r.window[:n]))
		r.window = r.window[n:]
		return
	}
	hash := xxhash.New()
	for n > int64(len(r.window)) {
		hash.Write(r.window)
		n, r.window = n-int64(len(r.window)), nil
		if r.refill(); len(r.window) == 0 {
			r.refuse("a record is cut short")
			return
		}
	}
	hash.Write(r.window[:n])
	r.mix(hash.Sum64())
	r.window = r.window[n:]
}

// refill extends the window to the size of the buffer, or to the end of the records.
func (r *recordReader) refill() {
	if r.source == nil {
		return
	}
	filled := copy(r.buffer, r.window)
	for filled < len(r.buffer) && r.source != nil {
		n, err := r.source.Read(r.buffer[filled:])
		filled += n
		if err == io.EOF {
			r.source = nil
		} else if err != nil {
			r.fail(inflateError(err))
			return
		}
	}
	r.window = r.buffer[:filled]
}

func (r *recordReader) refuse(reason string) {
	if r.err == nil {
		r.fail(fmt.Errorf("%w: %s", ErrInvalid, reason))
	}
}

func (r *recordReader) fail(err error) {
	if r.err == nil {
		r.err, r.window, r.source = err, nil, nil
	}
}

// eachRecord shows visit the records of b in order, and returns the digest of those. It may start again from the first.
func eachRecord(b Batch, visit visitor) (digest uint32, err error) {
	if b.Codec() != Uncompressed {
		return eachCompressedRecord(b, visit)
	}
	reader := recordReader{window: b[HeaderBytes:], maxBytes: math.MaxInt64}
	err = reader.walk(b, visit)
	return reader.sum(), err
}

func eachCompressedRecord(b Batch, visit visitor) (digest uint32, err error) {
	err = readCompressed(b, func(r *recordReader) error {
		err := r.walk(b, visit)
		digest = r.sum()
		return err
	})
	return digest, err
}

// Digest is a hash of the events' keys, values and headers, which tells a retry from another batch with its sequence.
// It leaves out what a retry may change: the codec, and the timestamps, which Sarama and KafkaJS take anew.
// It is never 0. Like Validate, it may wait if the batch is compressed.
func (b Batch) Digest() uint32 {
	digest, _ := eachRecord(b, func(outline) bool { return true }) // that of a part matches no whole batch's
	return max(digest, 1)
}
