package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

// A sourceLog is a partition as Kafka would keep it, and what a read_committed consumer is to see of it.
type sourceLog struct {
	*rand.Rand
	entries []sourceEntry
	aborts  []sourceAbort
	end     int64
	visible []string
	// open has each producer's transaction: its first offset, and whether it will abort.
	open map[int64]sourceAbort
}

type sourceEntry struct {
	bytes []byte
	next  int64
}

type sourceAbort struct {
	producer, first, marker int64
	aborts                  bool
}

func describe(offset, millis int64, key, value []byte, headers int) string {
	return fmt.Sprintf("%020d at %d: %#v=%#v, %d headers", offset, millis, key, value, headers)
}

func randomLog(random *rand.Rand) *sourceLog {
	l := &sourceLog{Rand: random, open: map[int64]sourceAbort{}}
	for range l.IntN(3) {
		l.addOldMessage()
	}
	for range 40 {
		switch producer := l.Int64N(3); l.IntN(12) {
		case 0:
			l.end += l.Int64N(5) // whole batches that were compacted away
		case 1:
			l.end += l.Int64N(3 << 31)
		case 2, 3, 4:
			l.endTransaction(producer)
		case 5, 6, 7, 8:
			if _, begun := l.open[producer]; !begun {
				l.open[producer] = sourceAbort{producer: producer, first: l.end, aborts: l.IntN(2) == 0}
			}
			l.addBatch(producer, true)
		default:
			l.addBatch(3+producer, false)
		}
	}
	for producer := range int64(3) {
		l.endTransaction(producer)
	}
	l.addBatch(3, false)
	return l
}

func (l *sourceLog) add(entry []byte, span int64) {
	binary.BigEndian.PutUint64(entry, uint64(l.end))
	l.end += span
	l.entries = append(l.entries, sourceEntry{entry, l.end})
}

func (l *sourceLog) addOldMessage() {
	m := kmsg.MessageV1{Magic: 1, Timestamp: 77, Key: []byte("old"), Value: []byte("format")}
	entry := m.AppendTo(nil)
	binary.BigEndian.PutUint32(entry[lengthAt:], uint32(len(entry)-lengthEnd))
	binary.BigEndian.PutUint32(entry[lengthEnd:], crc32.ChecksumIEEE(entry[magicAt:]))
	l.visible = append(l.visible, describe(l.end, m.Timestamp, m.Key, m.Value, 0))
	l.add(entry, 1)
}

// addBatch leaves out some events of some batches, as compaction does, and at times all.
func (l *sourceLog) addBatch(producer int64, transactional bool) {
	const appendTimeFlag, transactionalFlag, appendTime = 0x08, 0x10, batchtest.FirstTimestamp + 1000
	span, cleaned, stamped := 1+l.Int32N(6), l.IntN(3) == 0, l.IntN(4) == 0
	var records []kmsg.Record
	for delta := range span {
		r := kmsg.Record{OffsetDelta: delta, TimestampDelta64: l.Int64N(99), Key: fmt.Append(nil, l.IntN(9)), Headers: make([]kmsg.Header, l.IntN(3))}
		if cleaned && l.IntN(2) == 0 {
			continue
		} else if l.IntN(5) > 0 {
			r.Value = fmt.Append(nil, l.Int())
		}
		millis := batchtest.FirstTimestamp + r.TimestampDelta64
		if stamped {
			millis = appendTime
		}
		if records = append(records, r); !transactional || !l.open[producer].aborts {
			l.visible = append(l.visible, describe(l.end+int64(delta), millis, r.Key, r.Value, len(r.Headers)))
		}
	}
	draft := batchtest.Draft(records...)
	if len(records) > 0 {
		draft = batchtest.Compress(draft, batch.Codec(l.IntN(5)))
	}
	draft.LastOffsetDelta, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = span-1, producer, 1, 5
	if transactional {
		draft.Attributes |= transactionalFlag
	}
	if stamped {
		draft.Attributes, draft.MaxTimestamp = draft.Attributes|appendTimeFlag, appendTime
	}
	l.add(batchtest.Seal(draft), int64(span))
}

func (l *sourceLog) endTransaction(producer int64) {
	if t, begun := l.open[producer]; begun {
		if t.marker = l.end; t.aborts {
			l.aborts = append(l.aborts, t)
		}
		l.add(batch.Marker(producer, 1, !t.aborts, 9), 1)
		delete(l.open, producer)
	}
}

// fetch gives a few entries, and the beginning of the next.
func (l *sourceLog) fetch(offset int64) *fetched {
	answer := &fetched{}
	rest := l.entries[slices.IndexFunc(l.entries, func(e sourceEntry) bool { return e.next > offset }):]
	whole := min(len(rest), 1+l.IntN(8))
	for _, e := range rest[:whole] {
		answer.RecordBatches = append(answer.RecordBatches, e.bytes...)
	}
	if whole < len(rest) {
		answer.RecordBatches = append(answer.RecordBatches, rest[whole].bytes[:l.IntN(len(rest[whole].bytes))]...)
	}
	for _, t := range l.aborts {
		if t.marker >= offset && t.first < rest[whole-1].next {
			answer.AbortedTransactions = append(answer.AbortedTransactions, abort{ProducerID: t.producer, FirstOffset: t.first})
		}
	}
	return answer
}

// The importer is killed again and again, and each time only some of what it has sent is stored.
func TestAnyLogIsCopiedEndToEndWithWhatItsConsumersSee(t *testing.T) {
	for seed := range uint64(300) {
		l := randomLog(rand.New(rand.NewPCG(seed, 0)))
		start := l.Int64N(min(l.end, 12))
		var stored []byte
		for end := int64(0); end < l.end; {
			var sent []batch.Batch
			c := &converter{read: end, written: end, limit: l.end, emit: func(b batch.Batch) { sent = append(sent, b) }}
			c.skipTo(start)
			for fetches := 1 + l.IntN(6); !c.done() && (fetches > 0 || len(sent) == 0); fetches-- {
				if err := c.take(l.fetch(c.read)); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			for _, b := range sent[:1+l.IntN(len(sent))] {
				if _, err := batch.ExaminePositioned(b); err != nil || b.BaseOffset() != end {
					t.Fatalf("seed %d: a batch from offset %d, where %d is due: %v", seed, b.BaseOffset(), end, err)
				}
				if b.Control() && b.MaxTimestamp() != noTimestamp {
					t.Fatalf("seed %d: the spacer at offset %d has a time, and would stop a seek", seed, end)
				}
				b.Settle()
				stored, end = append(stored, b...), b.NextOffset()
			}
		}

		// This consumer is read_uncommitted.
		read, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, &fetched{RecordBatches: stored}, decompressor, nil)
		var got []string
		for _, r := range read.Records {
			if got = append(got, describe(r.Offset, r.Timestamp.UnixMilli(), r.Key, r.Value, len(r.Headers))); r.ProducerID != -1 || r.Attrs.IsTransactional() {
				t.Fatalf("seed %d: offset %d has kept its producer", seed, r.Offset)
			}
		}
		want := slices.DeleteFunc(l.visible, func(event string) bool { return event < fmt.Sprintf("%020d", start) })
		if read.Err != nil || next != l.end || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %v, at offset %d of %d\n got %q\nwant %q", seed, read.Err, next, l.end, got, want)
		}
	}
}

func TestADamagedBatchIsNotGivenANewChecksum(t *testing.T) {
	damaged := batchtest.Of([]byte("payment"))
	damaged[len(damaged)-2]++
	c := &converter{limit: 1, emit: func(batch.Batch) { t.Error("it was sent on") }}
	if err := c.take(&fetched{RecordBatches: damaged}); !errors.Is(err, batch.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
