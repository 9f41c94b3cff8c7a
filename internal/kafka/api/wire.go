package api

import (
	"encoding/binary"
	"errors"
	"math"
)

// Produce and Fetch are read and written by hand, with these two types, because kmsg allocates
// for every partition and copies every batch. Fuzz tests hold them to kmsg's behaviour.
// "Flexible" versions of a message (KIP-482) have varint lengths and tagged fields.

var errMalformed = errors.New("malformed request")

// A decoder reads a request in place. After a failure it returns zeros.
type decoder struct {
	rest     []byte
	flexible bool
	failed   bool
}

var zeros [16]byte

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) take(n int) []byte {
	if n < 0 || n > len(d.rest) {
		d.fail()
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) fixed(n int) []byte {
	if taken := d.take(n); taken != nil {
		return taken
	}
	return zeros[:n]
}

func (d *decoder) int16() int16   { return int16(binary.BigEndian.Uint16(d.fixed(2))) }
func (d *decoder) int32() int32   { return int32(binary.BigEndian.Uint32(d.fixed(4))) }
func (d *decoder) int64() int64   { return int64(binary.BigEndian.Uint64(d.fixed(8))) }
func (d *decoder) uuid() [16]byte { return [16]byte(d.fixed(16)) }

func (d *decoder) uvarint() int {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 || size > binary.MaxVarintLen32 || value > math.MaxInt32 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return int(value)
}

func (d *decoder) length() int {
	if d.flexible {
		return d.uvarint() - 1
	}
	return int(d.int32())
}

// bytes and nullableText return nil for null.
func (d *decoder) bytes() []byte { return d.nullable(d.length()) }

func (d *decoder) nullableText() []byte {
	if d.flexible {
		return d.bytes()
	}
	return d.nullable(int(d.int16()))
}

func (d *decoder) text() []byte {
	text := d.nullableText()
	if text == nil || len(text) > math.MaxInt16 {
		d.fail()
	}
	return text
}

func (d *decoder) nullable(length int) []byte {
	if length == -1 {
		return nil
	}
	return d.take(length)
}

// count reads an array's length, and fails unless there are bytes for that many elements.
func (d *decoder) count(minElementBytes int) int {
	n := d.length()
	if n < -1 || n > len(d.rest)/minElementBytes {
		d.fail()
		return 0
	}
	return max(n, 0)
}

func (d *decoder) skipTags() {
	if !d.flexible {
		return
	}
	for n := d.uvarint(); n > 0 && !d.failed; n-- {
		d.uvarint()
		d.take(d.uvarint())
	}
}

// topic reads a topic's id or its name. A name that equals likely is not allocated again.
func (d *decoder) topic(byID bool, likely string) topicRef {
	if byID {
		return topicRef{id: d.uuid(), byID: true}
	}
	name := d.text()
	if string(name) == likely {
		return topicRef{name: likely}
	}
	return topicRef{name: string(name)}
}

func (d *decoder) err() error {
	if d.failed {
		return errMalformed
	}
	return nil
}

// An encoder appends a reply to buf.
type encoder struct {
	buf      []byte
	flexible bool
}

func (e *encoder) int16(v int16) { e.buf = binary.BigEndian.AppendUint16(e.buf, uint16(v)) }
func (e *encoder) int32(v int32) { e.buf = binary.BigEndian.AppendUint32(e.buf, uint32(v)) }
func (e *encoder) int64(v int64) { e.buf = binary.BigEndian.AppendUint64(e.buf, uint64(v)) }
func (e *encoder) uvarint(v int) { e.buf = binary.AppendUvarint(e.buf, uint64(v)) }

// length starts an array or bytes; -1 is null.
func (e *encoder) length(n int) {
	if e.flexible {
		e.uvarint(n + 1)
	} else {
		e.int32(int32(n))
	}
}

func (e *encoder) textLength(n int) {
	if e.flexible {
		e.uvarint(n + 1)
	} else {
		e.int16(int16(n))
	}
}

func (e *encoder) text(text string) {
	e.textLength(len(text))
	e.buf = append(e.buf, text...)
}

// nullableText writes null for "".
func (e *encoder) nullableText(text string) {
	if text == "" {
		e.textLength(-1)
	} else {
		e.text(text)
	}
}

func (e *encoder) topic(topic topicRef) {
	if topic.byID {
		e.buf = append(e.buf, topic.id[:]...)
	} else {
		e.text(topic.name)
	}
}

func (e *encoder) noTags() {
	if e.flexible {
		e.uvarint(0)
	}
}

// onlyTag ends a structure with one tagged field.
func (e *encoder) onlyTag(tag int, value []byte) {
	e.uvarint(1)
	e.uvarint(tag)
	e.uvarint(len(value))
	e.buf = append(e.buf, value...)
}

func totalBytes(pieces [][]byte) (total int) {
	for _, piece := range pieces {
		total += len(piece)
	}
	return total
}
