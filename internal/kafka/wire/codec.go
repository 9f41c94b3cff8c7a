package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed is for a request that breaks the protocol.
var ErrMalformed = errors.New("malformed request")

// A Decoder reads a request in place. After a failure it returns zeros.
type Decoder struct {
	Rest     []byte
	Flexible bool
	Failed   bool
}

var zeros [16]byte

func (d *Decoder) fail() { d.Rest, d.Failed = nil, true }

func (d *Decoder) Take(n int) []byte {
	if n < 0 || n > len(d.Rest) {
		d.fail()
		return nil
	}
	taken := d.Rest[:n:n]
	d.Rest = d.Rest[n:]
	return taken
}

func (d *Decoder) fixed(n int) []byte {
	if taken := d.Take(n); taken != nil {
		return taken
	}
	return zeros[:n]
}

func (d *Decoder) Int16() int16   { return int16(binary.BigEndian.Uint16(d.fixed(2))) }
func (d *Decoder) Int32() int32   { return int32(binary.BigEndian.Uint32(d.fixed(4))) }
func (d *Decoder) Int64() int64   { return int64(binary.BigEndian.Uint64(d.fixed(8))) }
func (d *Decoder) UUID() [16]byte { return [16]byte(d.fixed(16)) }

func (d *Decoder) uvarint() int {
	value, size := binary.Uvarint(d.Rest)
	if size <= 0 || size > binary.MaxVarintLen32 || value > math.MaxInt32 {
		d.fail()
		return 0
	}
	d.Rest = d.Rest[size:]
	return int(value)
}

func (d *Decoder) Length() int {
	if d.Flexible {
		return d.uvarint() - 1
	}
	return int(d.Int32())
}

// Bytes and NullableText return nil for null.
func (d *Decoder) Bytes() []byte { return d.nullable(d.Length()) }

func (d *Decoder) NullableText() []byte {
	if d.Flexible {
		return d.Bytes()
	}
	return d.nullable(int(d.Int16()))
}

func (d *Decoder) Text() []byte {
	text := d.NullableText()
	if text == nil || len(text) > math.MaxInt16 {
		d.fail()
	}
	return text
}

func (d *Decoder) nullable(length int) []byte {
	if length == -1 {
		return nil
	}
	return d.Take(length)
}

// Count reads an array's length, and fails unless there are bytes for that many elements.
func (d *Decoder) Count(minElementBytes int) int {
	n := d.Length()
	if n < -1 || n > len(d.Rest)/minElementBytes {
		d.fail()
		return 0
	}
	return max(n, 0)
}

func (d *Decoder) SkipTags() {
	if !d.Flexible {
		return
	}
	for n := d.uvarint(); n > 0 && !d.Failed; n-- {
		d.uvarint()
		d.Take(d.uvarint())
	}
}

// Topic reads a topic's id or its name. A name that equals likely is not allocated again.
func (d *Decoder) Topic(byID bool, likely string) TopicRef {
	if byID {
		return TopicRef{ID: d.UUID(), ByID: true}
	}
	name := d.Text()
	if string(name) == likely {
		return TopicRef{Name: likely}
	}
	return TopicRef{Name: string(name)}
}

func (d *Decoder) Err() error {
	if d.Failed {
		return ErrMalformed
	}
	return nil
}

// An Encoder appends a reply to Buf.
type Encoder struct {
	Buf      []byte
	Flexible bool
}

func (e *Encoder) Int16(v int16) { e.Buf = binary.BigEndian.AppendUint16(e.Buf, uint16(v)) }
func (e *Encoder) Int32(v int32) { e.Buf = binary.BigEndian.AppendUint32(e.Buf, uint32(v)) }
func (e *Encoder) Int64(v int64) { e.Buf = binary.BigEndian.AppendUint64(e.Buf, uint64(v)) }
func (e *Encoder) uvarint(v int) { e.Buf = binary.AppendUvarint(e.Buf, uint64(v)) }

// Length starts an array or bytes; -1 is null.
func (e *Encoder) Length(n int) {
	if e.Flexible {
		e.uvarint(n + 1)
	} else {
		e.Int32(int32(n))
	}
}

func (e *Encoder) TextLength(n int) {
	if e.Flexible {
		e.uvarint(n + 1)
	} else {
		e.Int16(int16(n))
	}
}

func (e *Encoder) Text(text string) {
	e.TextLength(len(text))
	e.Buf = append(e.Buf, text...)
}

// NullableText writes null for "".
func (e *Encoder) NullableText(text string) {
	if text == "" {
		e.TextLength(-1)
	} else {
		e.Text(text)
	}
}

func (e *Encoder) Topic(topic TopicRef) {
	if topic.ByID {
		e.Buf = append(e.Buf, topic.ID[:]...)
	} else {
		e.Text(topic.Name)
	}
}

func (e *Encoder) NoTags() {
	if e.Flexible {
		e.uvarint(0)
	}
}

// onlyTag ends a structure with one tagged field.
func (e *Encoder) onlyTag(tag int, value []byte) {
	e.uvarint(1)
	e.uvarint(tag)
	e.uvarint(len(value))
	e.Buf = append(e.Buf, value...)
}

// A TopicRef is a topic as a request names it.
type TopicRef struct {
	Name string
	ID   [16]byte
	ByID bool
}
