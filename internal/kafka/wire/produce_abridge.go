package wire

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"driftlog/internal/batch"
)

// All of such a request but its batches is its outline. That is seldom over usualOutlineBytes. It may take a third as much as the batches,
// which is enough to name all topics and partitions that fit the node's catalog.
const usualOutlineBytes = 512 << 10

// A LeftOutBatch has its place among the partitions of its request.
type LeftOutBatch struct {
	Place, Bytes int
	Idempotent   bool
	// Header is kept only of a transactional batch.
	Header [batch.HeaderBytes]byte
}

// AbridgeProduce reads a Produce request as a stream, and returns it with the batches that fit in room. The others are empty.
func AbridgeProduce(frame *io.LimitedReader, room, maxPartitions int) (request []byte, leftOut []LeftOutBatch, err error) {
	a := newAbridger(frame, room, maxPartitions)
	a.request()
	if a.skip(a.unread()); a.err != nil {
		return nil, nil, a.err
	}
	if len(a.kept) < cap(a.kept)/2 {
		return slices.Clone(a.kept), a.leftOut, nil
	}
	return a.kept, a.leftOut, nil
}

// An abridger copies a request field by field, as [ProduceRequest.Decode] will read it. After a failure it returns zeros.
type abridger struct {
	frame    *io.LimitedReader
	from     *bufio.Reader // reads frame
	flexible bool
	err      error

	kept                      []byte
	room, outlineRoom         int // what is left for batches, and for all else
	partitions, maxPartitions int
	leftOut                   []LeftOutBatch
}

func newAbridger(frame *io.LimitedReader, room, maxPartitions int) *abridger {
	const readBytes = 32 << 10
	return &abridger{frame: frame, from: bufio.NewReaderSize(frame, readBytes), maxPartitions: maxPartitions,
		room: room, outlineRoom: max(room/3, usualOutlineBytes)}
}

func (a *abridger) request() {
	a.keep(2) // the key
	version := int16(a.int(2))
	a.keep(4) // the correlation id
	a.text()  // the client id
	a.flexible = version >= produceFlexibleVersion
	a.tags()
	if version >= 3 {
		a.text() // the transactional id
	}
	a.keep(2 + 4) // acks and the timeout
	for topics := a.length(4); topics > 0 && a.err == nil; topics-- {
		if version >= produceTopicIDVersion {
			a.keep(16)
		} else {
			a.text()
		}
		for partitions := a.length(4); partitions > 0 && a.err == nil; partitions-- {
			a.keep(4) // the index
			a.batch()
			a.tags()
		}
		a.tags()
	}
	a.tags()
}

func (a *abridger) batch() {
	lengthAt := len(a.kept)
	switch bytes := a.length(4); {
	case bytes > a.room:
		header, _ := a.from.Peek(batch.HeaderBytes)
		left := LeftOutBatch{Place: a.partitions, Bytes: bytes}
		left.Idempotent = min(len(header), bytes) == batch.HeaderBytes && batch.Batch(header).Idempotent()
		if left.Idempotent && batch.Batch(header).Transactional() {
			copy(left.Header[:], header)
		}
		a.skip(bytes)
		empty := Encoder{Buf: a.kept[:lengthAt], Flexible: a.flexible}
		empty.Length(0)
		a.kept, a.leftOut = empty.Buf, append(a.leftOut, left)
	case bytes > 0:
		if cap(a.kept)-len(a.kept) < bytes { // make room for all that is likely to be kept, so that no batch is copied twice
			a.kept = slices.Grow(a.kept, min(a.unread(), a.room+usualOutlineBytes))
		}
		a.room -= bytes
		a.read(bytes)
	}
	if a.partitions++; a.partitions > a.maxPartitions && a.err == nil {
		a.err = ErrTooManyEntries
	}
}

func (a *abridger) unread() int { return int(a.frame.N) + a.from.Buffered() }

func (a *abridger) skip(bytes int) {
	if a.err == nil {
		_, a.err = a.from.Discard(bytes)
	}
}

func (a *abridger) read(bytes int) {
	if a.err == nil {
		at := len(a.kept)
		a.kept = slices.Grow(a.kept, bytes)[:at+bytes]
		_, a.err = io.ReadFull(a.from, a.kept[at:])
	}
}

func (a *abridger) keep(bytes int) {
	if a.outlineRoom -= bytes; a.outlineRoom < 0 && a.err == nil {
		a.err = ErrTooManyEntries
	}
	a.read(bytes)
}

// int keeps a number of 2 or 4 bytes.
func (a *abridger) int(bytes int) int {
	if a.keep(bytes); a.err != nil {
		return 0
	}
	d := Decoder{Rest: a.kept[len(a.kept)-bytes:]}
	if bytes == 2 {
		return int(d.Int16())
	}
	return int(d.Int32())
}

func (a *abridger) uvarint() int {
	ahead, _ := a.from.Peek(binary.MaxVarintLen32) // there are fewer at the frame's end
	value, bytes := binary.Uvarint(ahead)
	if a.err == nil && (bytes <= 0 || value > math.MaxInt32) {
		a.err = ErrMalformed
	}
	if a.keep(bytes); a.err != nil {
		return 0
	}
	return int(value)
}

// length keeps one that takes so many bytes, unless the version is flexible.
func (a *abridger) length(bytes int) int {
	if a.flexible {
		return a.uvarint() - 1
	}
	return a.int(bytes)
}

func (a *abridger) text() { a.keep(max(a.length(2), 0)) }

func (a *abridger) tags() {
	if !a.flexible {
		return
	}
	for n := a.uvarint(); n > 0 && a.err == nil; n-- {
		a.uvarint()
		a.keep(a.uvarint())
	}
}
