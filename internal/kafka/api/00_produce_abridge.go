package api

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
)

// A Produce request may be larger than all the node's memory for requests. If its connection were
// closed, the client would send it again for ever. So it is read as a stream, and the batches for which
// there is no room are skipped. One that could never fit is refused for good, and the others are to be retried.

// All of such a request but its batches is its outline. That is seldom over usualOutlineBytes. It may take a third as much as the batches,
// which is enough to name all topics and partitions that fit the node's catalog.
const usualOutlineBytes = 512 << 10

var errNoRoom = errors.New("the request is too large for this node's memory: send this batch again")

// A leftOutBatch has its place among the partitions of its request.
type leftOutBatch struct {
	place, bytes int
	idempotent   bool
}

// Abridge returns a Produce request in which the batches that were skipped are empty.
func (c *call) Abridge(frame *io.LimitedReader) ([]byte, error) {
	s := c.conn.server
	a := newAbridger(frame, s.transport.MaxCost())
	if a.request(s.apis[kmsg.Produce].firstFlexible); a.err == nil {
		a.skip(a.unread())
	}
	if a.err != nil {
		return nil, fmt.Errorf("a Produce request that is too large for this node's memory: %w", a.err)
	}
	if c.leftOut = a.leftOut; len(a.kept) < cap(a.kept)/2 {
		return slices.Clone(a.kept), nil
	}
	return a.kept, nil
}

func (c *conn) refuseLeftOut(topic *catalog.Topic, bytes int) error {
	switch limit := c.server.transport.MaxCost(); {
	case bytes > topic.Settings.MaxBatchBytes:
		return batch.TooLarge(bytes, topic.Settings.MaxBatchBytes)
	case bytes > limit:
		c.server.transport.Warn("refusing a batch that is too large for this node's memory: raise --memory, or lower the topic's max.message.bytes",
			"topic", topic.Name, "bytes", bytes, "limit", limit, "client", c.Host())
		return refusal{kerr.MessageTooLarge.Code, fmt.Sprintf("batch is larger than this node has memory for: %d > %d", bytes, limit)}
	}
	return errNoRoom
}

// An abridger copies a request field by field, as [produce.decode] will read it. After a failure it returns zeros.
type abridger struct {
	frame    *io.LimitedReader
	from     *bufio.Reader // reads frame
	flexible bool
	err      error

	kept              []byte
	room, outlineRoom int // what is left for batches, and for all else
	partitions        int
	leftOut           []leftOutBatch
}

func newAbridger(frame *io.LimitedReader, room int) *abridger {
	const readBytes = 32 << 10
	return &abridger{frame: frame, from: bufio.NewReaderSize(frame, readBytes), room: room, outlineRoom: max(room/3, usualOutlineBytes)}
}

func (a *abridger) request(firstFlexible int16) {
	a.keep(2) // the key
	version := int16(a.int(2))
	a.keep(4) // the correlation id
	a.text()  // the client id
	a.flexible = version >= firstFlexible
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
		idempotent := min(len(header), bytes) == batch.HeaderBytes && batch.Batch(header).Idempotent()
		a.skip(bytes)
		empty := encoder{buf: a.kept[:lengthAt], flexible: a.flexible}
		empty.length(0)
		a.kept, a.leftOut = empty.buf, append(a.leftOut, leftOutBatch{a.partitions, bytes, idempotent})
	case bytes > 0:
		if cap(a.kept)-len(a.kept) < bytes { // make room for all that is likely to be kept, so that no batch is copied twice
			a.kept = slices.Grow(a.kept, min(a.unread(), a.room+usualOutlineBytes))
		}
		a.room -= bytes
		a.read(bytes)
	}
	if a.partitions++; a.partitions > mostEntries && a.err == nil {
		a.err = errTooManyEntries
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
		a.err = errTooManyEntries
	}
	a.read(bytes)
}

// int keeps a number of 2 or 4 bytes.
func (a *abridger) int(bytes int) int {
	if a.keep(bytes); a.err != nil {
		return 0
	}
	d := decoder{rest: a.kept[len(a.kept)-bytes:]}
	if bytes == 2 {
		return int(d.int16())
	}
	return int(d.int32())
}

func (a *abridger) uvarint() int {
	ahead, _ := a.from.Peek(binary.MaxVarintLen32) // there are fewer at the frame's end
	value, bytes := binary.Uvarint(ahead)
	if a.err == nil && (bytes <= 0 || value > math.MaxInt32) {
		a.err = errMalformed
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
