package importer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
)

// noTimestamp is a spacer's, as it is a marker's. With a time it would stop a seek that is after the next event.
const noTimestamp = -1

// A converter turns what a partition's source sends into positioned batches that meet end to end.
//
// Committed events lose their producer, and aborted ones are left out. Each marker becomes a spacer, which covers the
// gap before it too. Any other gap is covered by the next event's batch, since kafka-go shows markers to its application.
type converter struct {
	// read is where to fetch next, and written where the next batch begins. The offsets between have no event.
	read, written int64
	// limit is a stable offset, at which it stops.
	limit int64
	emit  func(batch.Batch)
}

func (c *converter) done() bool { return c.written >= c.limit }

// take goes through an answer to a fetch from c.read.
func (c *converter) take(answer *fetched) error {
	aborts := newAborts(answer.AbortedTransactions)
	for data := answer.RecordBatches; c.read < c.limit; {
		entry := firstEntry(data)
		if entry == nil {
			break
		}
		data = data[len(entry):]
		var err error
		if b := batch.First(entry); entry[magicAt] < 2 || b == nil {
			err = c.takeOldFormat(entry)
		} else if err = b.CheckBytes(); err == nil {
			err = c.takeBatch(b, aborts.hide(b))
		}
		if err != nil {
			return fmt.Errorf("the batch at offset %d: %w", c.read, err)
		}
	}
	if c.read >= c.limit {
		c.skipTo(c.limit)
	}
	return nil
}

func (c *converter) takeBatch(b batch.Batch, aborted bool) error {
	next := b.NextOffset()
	switch {
	case next <= c.read:
		return nil
	case b.BaseOffset() >= c.limit:
	case b.Control() && b.Count() > 0:
		c.skipTo(min(next, c.limit))
	case !aborted && b.Count() > 0:
		if next-c.written > batch.MaxSpan {
			c.skipTo(b.BaseOffset())
		}
		positioned, err := batch.Position(b, c.written)
		if err != nil {
			return err
		} else if positioned != nil {
			c.written = positioned.NextOffset()
			c.emit(positioned)
		}
	}
	c.read = next
	return nil
}

// skipTo covers offsets that have no event, or none any more.
func (c *converter) skipTo(offset int64) {
	for c.written < offset {
		from := c.written
		c.written = min(offset, from+batch.MaxSpan)
		c.emit(batch.Spacer(from, c.written, noTimestamp))
	}
	c.read = max(c.read, offset)
}

// All of Kafka's formats begin with an offset and a length, and have their number in the same place.
const lengthAt, lengthEnd, magicAt = 8, 12, 16

// firstEntry returns nil if the first is cut short, as an answer's last may be.
func firstEntry(data []byte) []byte {
	if len(data) <= magicAt {
		return nil
	}
	size := lengthEnd + int64(binary.BigEndian.Uint32(data[lengthAt:]))
	if size <= magicAt || size > int64(len(data)) {
		return nil
	}
	return data[:size]
}

// takeOldFormat is for a message from before Kafka 0.11, which may wrap many. Each becomes a batch of its own.
func (c *converter) takeOldFormat(entry []byte) error {
	records, _, err := decode(&fetched{RecordBatches: entry}, c.read)
	for _, r := range records {
		b := batch.OfOne(r.Key, r.Value, r.Timestamp.UnixMilli())
		if b.Place(r.Offset, 0); r.Attrs.TimestampType() == 1 {
			b.AskForAppendTime()
		}
		err = cmp.Or(err, c.takeBatch(b, false))
	}
	return err
}

var decompressor = kgo.DefaultDecompressor()

// decode returns the events that a read_committed consumer gets from an offset on, and where it would fetch next.
func decode(answer *fetched, from int64) (records []*kgo.Record, next int64, err error) {
	read, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: from, IsolationLevel: kgo.ReadCommitted()}, answer, decompressor, nil)
	return read.Records, next, read.Err
}

type abort = kmsg.FetchResponseTopicPartitionAbortedTransaction

// aborts follows one answer's aborted transactions, as a consumer does.
type aborts struct {
	ahead []abort
	open  map[int64]bool
}

func newAborts(listed []abort) *aborts {
	slices.SortFunc(listed, func(a, b abort) int { return cmp.Compare(a.FirstOffset, b.FirstOffset) })
	return &aborts{listed, map[int64]bool{}}
}

// hide is asked of each batch in turn.
func (a *aborts) hide(b batch.Batch) bool {
	for ; len(a.ahead) > 0 && a.ahead[0].FirstOffset < b.NextOffset(); a.ahead = a.ahead[1:] {
		a.open[a.ahead[0].ProducerID] = true
	}
	if b.Control() && b.Count() > 0 && isAbortMarker(b) {
		delete(a.open, b.ProducerID())
	}
	return b.Transactional() && a.open[b.ProducerID()]
}

func isAbortMarker(b batch.Batch) (is bool) {
	_ = b.Each(b.BaseOffset(), func(r *batch.Record) bool { // its checksum is right, and what cannot be read is no abort
		is = len(r.Key) >= 4 && binary.BigEndian.Uint16(r.Key[2:]) == 0
		return false
	})
	return is
}
