package batch

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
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
	err      error
}

// A visitor is shown each record's index and timestamp, and says whether to go on.
type visitor func(index int32, timestamp int64) (more bool)

// walk checks that the reader holds exactly the records that b's header announces.
func (r *recordReader) walk(b Batch, visit visitor) error {
	for index := range b.Count() {
		timestampDelta := r.record(index)
		if r.err != nil {
			return r.err
		}
		if !visit(index, b.timestampOf(timestampDelta)) {
			return nil
		}
	}
	if r.refill(); len(r.window) > 0 {
		r.refuse("there are more records than the header counts")
	}
	return r.err
}

func (r *recordReader) record(index int32) (timestampDelta int64) {
	length := r.varint()
	end := r.position + length
	if end > r.maxBytes {
		r.fail(ErrInflatesTooFar)
	}
	r.skip(1, end) // attributes
	timestampDelta = r.varlong(binary.MaxVarintLen64)
	if r.varint() != int64(index) {
		r.refuse("offset deltas must count up from 0")
	}
	r.skipNullable(end) // key
	r.skipNullable(end) // value
	headers := r.varint()
	for ; headers > 0 && r.err == nil; headers-- {
		r.skip(r.varint(), end)
		r.skipNullable(end)
	}
	if headers < 0 || r.position != end {
		r.refuse("a record's length disagrees with its content")
	}
	return timestampDelta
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

func (r *recordReader) skipNullable(end int64) {
	if length := r.varint(); length != -1 {
		r.skip(length, end)
	}
}

// skip passes over n bytes of a record that stops at end.
func (r *recordReader) skip(n, end int64) {
	if n < 0 || r.position+n > end {
		r.refuse("a record's length disagrees with its content")
		return
	}
	r.position += n
	for n > int64(len(r.window)) {
		n -= int64(len(r.window))
		r.window = nil
		if r.refill(); len(r.window) == 0 {
			r.refuse("a record is cut short")
			return
		}
	}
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

// eachRecord shows visit the records of b in order. It may start again from the first.
func eachRecord(b Batch, visit visitor) error {
	if b.Codec() != Uncompressed {
		return readCompressed(b, func(r *recordReader) error { return r.walk(b, visit) })
	}
	reader := recordReader{window: b[HeaderBytes:], maxBytes: math.MaxInt64}
	return reader.walk(b, visit)
}
