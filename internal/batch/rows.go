package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
)

// A merged batch is an ordinary one with no producer. In the store it is followed by its rows, one for each batch that went into it:
//
//	| batch | mark | length | row | row | ... | next batch | ...
//	row: | events | producer id, less the row before's | epoch | base sequence | digest |
//
// The mark is one byte, which no offset begins with. The length is of all the rows. It and the count of events are unsigned varints, the
// digest takes 4 bytes, big-endian, and the rest are signed varints. Rows and records together give back each batch as it was
// sent, which is what a retry is judged by. This is part of format 4, and cannot change: see journal/merged-batches.md.
//
// Rows stay behind their batch wherever that is copied, under the checksum of its run or chunk, and no client is sent them.
// So stored bytes are walked with [Cut] or [All]. [First] alone is for what clients send and get.
const rowsMark = 0x80

// ErrRows means that a merged batch and its rows disagree.
var ErrRows = errors.New("the rows of a merged batch do not describe its events")

// Rows are those of one merged batch, without their mark and length.
type Rows []byte

// Cut returns the first of some stored batches, its rows if it is merged, and what follows. The batch is nil if there is not a whole one.
func Cut(stored []byte) (b Batch, rows Rows, rest []byte) {
	b = First(stored)
	if rest = stored[len(b):]; b == nil || len(rest) == 0 || rest[0] != rowsMark {
		return b, nil, rest
	}
	length, n := binary.Uvarint(rest[1:])
	if n <= 0 || length > uint64(len(rest)-1-n) {
		return nil, nil, stored
	}
	return b, rest[1+n:][:length], rest[1+n+int(length):]
}

// All yields stored batches, each with its rows or nil.
func All(stored []byte) iter.Seq2[Batch, Rows] {
	return func(yield func(Batch, Rows) bool) {
		for b, rows, rest := Cut(stored); b != nil && yield(b, rows); b, rows, rest = Cut(rest) {
		}
	}
}

// Take adds to a reader's pieces as many stored batches as fit in maxBytes, or with atLeastOne the first whatever its size.
// It leaves out their rows and copies nothing. It returns their size, and whether they are all that there were.
func Take(pieces [][]byte, stored []byte, maxBytes int, atLeastOne bool) (_ [][]byte, bytes int, all bool) {
	size := 0 // of the piece that stored begins with
	for {
		b, rows, rest := Cut(stored[size:])
		if b == nil || bytes+len(b) > maxBytes && (bytes > 0 || !atLeastOne) {
			break
		}
		if bytes, size = bytes+len(b), size+len(b); rows != nil {
			pieces, stored, size = append(pieces, stored[:size]), rest, 0
		}
	}
	if size > 0 {
		pieces = append(pieces, stored[:size])
	}
	return pieces, bytes, size == len(stored)
}

// A row is what a batch has lost by being merged.
type row struct {
	events          uint64
	producer        int64
	epoch, sequence int64
	digest          uint32
}

func rowOf(b Batch) row {
	return row{uint64(b.Count()), b.ProducerID(), int64(b.ProducerEpoch()), int64(b.BaseSequence()), b.Digest()}
}

func (r row) appendTo(rows []byte, before row) []byte {
	rows = binary.AppendUvarint(rows, r.events)
	for _, field := range [...]int64{r.producer - before.producer, r.epoch, r.sequence} {
		rows = binary.AppendVarint(rows, field)
	}
	return binary.BigEndian.AppendUint32(rows, r.digest)
}

// decode reports false unless the rows are well formed, and account for exactly so many events.
func (rows Rows) decode(decoded []row, events int32) (_ []row, ok bool) {
	left := uint64(max(events, 0))
	for r, n := (row{}), 0; len(rows) > 0; decoded = append(decoded, r) {
		if r.events, n = binary.Uvarint(rows); n <= 0 || r.events == 0 || r.events > left {
			return nil, false
		}
		before := r.producer
		for _, field := range [...]*int64{&r.producer, &r.epoch, &r.sequence} {
			rows = rows[n:]
			if *field, n = binary.Varint(rows); n <= 0 {
				return nil, false
			}
		}
		if r.producer += before; len(rows) < n+4 || r.producer < -1 || r.epoch != int64(int16(r.epoch)) || r.sequence != int64(int32(r.sequence)) {
			return nil, false
		}
		r.digest, rows, left = binary.BigEndian.Uint32(rows[n:]), rows[n+4:], left-r.events
	}
	return decoded, left == 0 && len(decoded) > 0
}

// AsSent returns stored batches with each merged one taken apart again. Its parts are placed, and not compressed.
// It checks each against its row's digest, and may wait for its turn to decompress.
func AsSent(stored []byte) ([]byte, error) { return asSent(stored, func(int64) bool { return true }) }

// SentBy is [AsSent] for one producer. It opens no merged batch that has nothing of that one's, and may leave out others' batches.
func SentBy(stored []byte, producer int64) ([]byte, error) {
	return asSent(stored, func(id int64) bool { return id == producer })
}

func asSent(stored []byte, wanted func(producer int64) bool) (sent []byte, err error) {
	if !HasMerged(stored) {
		return stored, nil
	}
	var decoded []row
	for b, rows := range All(stored) {
		ok := false
		if rows == nil {
			if wanted(b.ProducerID()) {
				sent = append(sent, b...)
			}
		} else if decoded, ok = rows.decode(decoded[:0], b.Count()); !ok || b.Transactional() || b.Control() || b.Idempotent() || b.Span() != int64(b.Count()) {
			err = ErrRows
		} else if slices.ContainsFunc(decoded, func(r row) bool { return wanted(r.producer) }) {
			sent, err = b.appendParts(sent, decoded, wanted)
		}
		if err != nil {
			return nil, fmt.Errorf("at offset %d: %w", b.BaseOffset(), err)
		}
	}
	return sent, nil
}

// HasMerged reports whether any of some stored batches is merged.
func HasMerged(stored []byte) bool {
	for _, rows := range All(stored) {
		if rows != nil {
			return true
		}
	}
	return false
}

// appendParts is given rows that account for all the batch's events.
func (b Batch) appendParts(sent []byte, rows []row, wanted func(producer int64) bool) ([]byte, error) {
	var part Batch
	sound, next, from := true, b.BaseOffset(), b.BaseOffset()
	err := b.Each(math.MinInt64, func(r *Record) bool {
		if sound = r.Offset == next && r.rest.bytes == 0; !sound {
			return false
		}
		row := rows[0]
		if next++; wanted(row.producer) {
			if r.Offset == from {
				part = row.begin(part[:0], b, r)
			}
			part = part.with(r, b.timestampOf(r.created-b.FirstTimestamp()))
		}
		if next == from+int64(row.events) {
			if from, rows = next, rows[1:]; wanted(row.producer) {
				part.finish(int32(row.events))
				sent, sound = append(sent, part...), part.Digest() == row.digest
			}
		}
		return sound
	})
	if err == nil && (!sound || len(rows) > 0) {
		err = ErrRows
	}
	return sent, err
}

// begin returns the header of the row's batch, which has the given record first.
func (r row) begin(part, merged Batch, first *Record) Batch {
	part = append(part, merged[:HeaderBytes]...)
	part.Place(first.Offset, merged.LeaderEpoch())
	binary.BigEndian.PutUint16(part[attributesAt:], merged.attributes()&^codecMask)
	binary.BigEndian.PutUint64(part[firstTimestampAt:], uint64(first.created))
	binary.BigEndian.PutUint64(part[maxTimestampAt:], 1<<63) // the least
	binary.BigEndian.PutUint64(part[producerAt:], uint64(r.producer))
	binary.BigEndian.PutUint16(part[51:], uint16(r.epoch))
	binary.BigEndian.PutUint32(part[53:], uint32(r.sequence))
	return part
}

// with adds a whole record to an uncompressed batch that is being made. Consumers see it with the given timestamp.
func (b Batch) with(r *Record, timestamp int64) Batch {
	var deltas [2 * binary.MaxVarintLen64]byte
	head := binary.AppendVarint(binary.AppendVarint(deltas[:0], r.created-b.FirstTimestamp()), r.Offset-b.BaseOffset())
	binary.BigEndian.PutUint64(b[maxTimestampAt:], uint64(max(b.MaxTimestamp(), timestamp)))
	b = binary.AppendVarint(b, int64(1+len(head)+len(r.content)))
	return append(append(append(b, r.attributes), head...), r.content...)
}

// finish completes the header of a batch that has an event at every offset.
func (b Batch) finish(events int32) {
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)-lengthEnd))
	binary.BigEndian.PutUint32(b[lastDeltaAt:], uint32(events-1))
	binary.BigEndian.PutUint32(b[57:], uint32(events))
	b.seal()
}
