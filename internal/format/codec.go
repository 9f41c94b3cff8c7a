package format

import (
	"encoding/binary"
	"math"
)

// An Encoder appends fields to Buf. Integers are varints; strings and lists lead with a length.
type Encoder struct {
	Buf []byte
	// needs is the oldest version that can read them.
	needs Version
}

func (e *Encoder) Uint(v uint64)     { e.Buf = binary.AppendUvarint(e.Buf, v) }
func (e *Encoder) Int(v int64)       { e.Buf = binary.AppendVarint(e.Buf, v) }
func (e *Encoder) Len(n int)         { e.Uint(uint64(n)) }
func (e *Encoder) Checksum(v uint32) { e.Buf = binary.BigEndian.AppendUint32(e.Buf, v) }
func (e *Encoder) Raw(b []byte)      { e.Buf = append(e.Buf, b...) }

func (e *Encoder) Bytes(b []byte) {
	e.Len(len(b))
	e.Raw(b)
}

func (e *Encoder) Text(s string) {
	e.Len(len(s))
	e.Buf = append(e.Buf, s...)
}

func (e *Encoder) Bool(v bool) {
	if v {
		e.Uint(1)
	} else {
		e.Uint(0)
	}
}

// EncodeList writes a list's length and then each item.
func EncodeList[T any](e *Encoder, items []T, encode func(*Encoder, T)) {
	e.Len(len(items))
	for _, item := range items {
		encode(e, item)
	}
}

// A Decoder reads what an Encoder wrote. After its first error it returns zeros, so callers
// read every field and check once, with Finish.
type Decoder struct {
	rest []byte
	err  error
}

func NewDecoder(b []byte) *Decoder { return &Decoder{rest: b} }

// Fail records that the input is damaged, unless an earlier error has.
func (d *Decoder) Fail(format string, args ...any) {
	if d.err == nil {
		d.stop(Damaged(format, args...))
	}
}

// stop makes err the Decoder's error, unless it is nil or comes second.
func (d *Decoder) stop(err error) {
	if d.err == nil && err != nil {
		d.rest, d.err = nil, err
	}
}

// Err is the first error so far.
func (d *Decoder) Err() error { return d.err }

// More reports whether input is left.
func (d *Decoder) More() bool { return len(d.rest) > 0 }

// Rest is the input that is left. It consumes none.
func (d *Decoder) Rest() []byte { return d.rest }

// Finish returns the first error, or an error if input is left over.
func (d *Decoder) Finish() error {
	if len(d.rest) > 0 {
		d.Fail("%d bytes left over", len(d.rest))
	}
	return d.err
}

func (d *Decoder) Uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.Fail("bad integer")
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *Decoder) Int() int64 {
	v := d.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// UintUpTo reads a Uint that must not exceed limit.
func (d *Decoder) UintUpTo(limit uint64) uint64 {
	v := d.Uint()
	if v > limit {
		d.Fail("%d is over the limit of %d", v, limit)
		return 0
	}
	return v
}

// Uint31 reads a Uint that fits an int32, such as a count or an index.
func (d *Decoder) Uint31() int32 { return int32(d.UintUpTo(math.MaxInt32)) }

// Uint62 reads a Uint such as an offset, small enough that the sum of two cannot overflow.
func (d *Decoder) Uint62() int64 { return int64(d.UintUpTo(math.MaxInt64 / 2)) }

// Len reads the length of something whose items take at least a byte each.
func (d *Decoder) Len() int {
	n := d.Uint()
	if n > uint64(len(d.rest)) {
		d.Fail("a length of %d with %d bytes left", n, len(d.rest))
		return 0
	}
	return int(n)
}

// Raw returns the next n bytes without copying them. After an error they are zeros.
func (d *Decoder) Raw(n int) []byte {
	if n > len(d.rest) {
		d.Fail("cut short")
		return make([]byte, n)
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

// Bytes returns a copy, so that what is kept does not pin the whole input.
func (d *Decoder) Bytes() []byte    { return append([]byte{}, d.Raw(d.Len())...) }
func (d *Decoder) Text() string     { return string(d.Raw(d.Len())) }
func (d *Decoder) Bool() bool       { return d.UintUpTo(1) == 1 }
func (d *Decoder) Checksum() uint32 { return binary.BigEndian.Uint32(d.Raw(4)) }

// DecodeList reads what EncodeList wrote. An empty list is nil.
func DecodeList[T any](d *Decoder, decode func(*Decoder) T) []T {
	n := d.Len()
	if n == 0 {
		return nil
	}
	// A damaged length must not allocate much before the items give it away.
	// The steps are large, since append's own would leave four times a long list behind as garbage.
	const trustedLen, growth = 1024, 8
	items := make([]T, 0, min(n, trustedLen))
	for len(items) < n && d.err == nil {
		if len(items) == cap(items) {
			items = append(make([]T, 0, min(n, growth*len(items))), items...)
		}
		items = append(items, decode(d))
	}
	return items
}

func encodeOptional[T any](e *Encoder, item *T, encode func(*Encoder, *T)) {
	if e.Bool(item != nil); item != nil {
		encode(e, item)
	}
}

func decodeOptional[T any](d *Decoder, decode func(*Decoder) *T) *T {
	if !d.Bool() {
		return nil
	}
	return decode(d)
}
