package history

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

// soon are the settings of a compacted topic that is cleaned within seconds.
var soon = []string{"cleanup.policy", "compact", "max.compaction.lag.ms", "1000"}

// A table is a compacted partition, and every event that has been acknowledged in it. It reads with franz-go's decoder.
type table struct {
	*rig
	p      format.Partition
	random *rand.Rand
	codec  batch.Codec
	events map[int64]*event
	// open has the events of each producer's transaction, and epochs how many it has ended.
	open   map[int64][]*event
	epochs map[int64]int16
}

type event struct {
	key, value []byte
	timestamp  int64
	committed  bool
}

func (r *rig) table(p format.Partition) *table {
	return &table{rig: r, p: p, random: rand.New(rand.NewPCG(uint64(p.Topic), uint64(p.Index))),
		events: map[int64]*event{}, open: map[int64][]*event{}, epochs: map[int64]int16{}}
}

func (t *table) value(key int) kmsg.Record {
	return kmsg.Record{Key: fmt.Append(nil, key), Value: fmt.Appendf(nil, "%x%x%x", t.random.Uint64(), t.random.Uint64(), t.random.Uint64())}
}

func tombstone(key int) kmsg.Record { return kmsg.Record{Key: fmt.Append(nil, key)} }

// values are for the keys from one up to another.
func (t *table) values(from, to int) (records []kmsg.Record) {
	for key := from; key < to; key++ {
		records = append(records, t.value(key))
	}
	return records
}

// changes are so many values and tombstones, of keys below some number.
func (t *table) changes(count, keys int) (records []kmsg.Record) {
	for range count {
		if key := t.random.IntN(keys); t.random.IntN(5) == 0 {
			records = append(records, tombstone(key))
		} else {
			records = append(records, t.value(key))
		}
	}
	return records
}

const noProducer = -1

func (t *table) put(o *owner, records ...kmsg.Record) { t.putAs(o, noProducer, records...) }

// putAs adds to a producer's transaction.
func (t *table) putAs(o *owner, producer int64, records ...kmsg.Record) {
	t.Helper()
	for i := range records {
		records[i].OffsetDelta, records[i].TimestampDelta64 = int32(i), t.random.Int64N(1e6)
		records[i].Headers = []kmsg.Header{{Key: "of", Value: records[i].Key}}
	}
	draft, done := batchtest.Draft(records...), make(chan struct{})
	a := &lane.Append{Partition: t.p, Waiter: waiter(func() { close(done) })}
	if producer != noProducer {
		const transactional = 0x10
		draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = transactional, producer, t.epochs[producer], int32(len(t.open[producer]))
		a.TransactionalID, a.RaisesEpochs = fmt.Sprint(producer), true
	}
	var err error
	a.Batch, a.Digest, err = batch.Validate(batchtest.Seal(batchtest.Compress(draft, t.codec)), math.MaxInt32)
	t.must(err)
	o.Append([]*lane.Append{a})
	<-done
	t.must(a.Err)
	for i, r := range records {
		e := &event{r.Key, r.Value, batchtest.FirstTimestamp + r.TimestampDelta64, producer == noProducer}
		if t.events[a.Offset+int64(i)] = e; !e.committed {
			t.open[producer] = append(t.open[producer], e)
		}
	}
}

// enlist is a shard that agrees to everything.
func (o *owner) enlist(messages []part.Message) {
	for _, m := range messages {
		if m.Kind == part.Enlist {
			o.enlisted.Store(m.Producer.ID, m)
			go o.Hear([]part.Message{m.Answer(part.Enlisted, m.Term)})
		}
	}
}

// end gives a producer's transaction its outcome, and waits for the marker.
func (t *table) end(o *owner, producer int64, outcome part.Kind) {
	stored, _ := o.enlisted.Load(producer)
	enlist := stored.(part.Message)
	o.Hear([]part.Message{enlist.Answer(outcome, enlist.Term)})
	o.Lookup(t.Context(), nil)
	for _, e := range t.open[producer] {
		e.committed = outcome == part.Commit
	}
	t.open[producer], t.epochs[producer] = nil, t.epochs[producer]+1
}

func (t *table) root(o *owner) (root *format.Root) {
	o.Inspect(func(s *fold.State) { root = s.History().Root(t.p) })
	return root
}

// fetch returns what a read_committed consumer makes of one reply, and its position after that.
func (t *table) fetch(o *owner, consumer uint64, offset int64, maxBytes int) (records []*kgo.Record, next int64) {
	t.Helper()
	for {
		changed := o.tail.ChangedOrLoaded.Next()
		reads := []lane.Read{{Partition: t.p, LeaderEpoch: lane.AnyLeaderEpoch, Offset: offset, MaxBytes: maxBytes, Consumer: consumer, Committed: true}}
		read := &reads[0]
		if o.Read(t.Context(), reads, maxBytes, true); read.Cold() {
			o.config.ReadCold(o.ID, []*lane.Read{read}, maxBytes, true)
		}
		if t.must(read.Err); read.Bytes == 0 {
			<-changed
			continue
		}
		reply := kmsg.FetchResponseTopicPartition{RecordBatches: bytes.Join(read.Batches, nil)}
		for _, abort := range read.Aborts {
			reply.AbortedTransactions = append(reply.AbortedTransactions, kmsg.FetchResponseTopicPartitionAbortedTransaction{ProducerID: abort.Producer, FirstOffset: abort.First})
		}
		t.wantEndToEnd(o, offset, reply.RecordBatches)
		fetched, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset, IsolationLevel: kgo.ReadCommitted()}, &reply, kgo.DefaultDecompressor(), nil)
		if t.must(fetched.Err); next <= offset {
			t.Fatalf("a reader does not get past offset %d", offset)
		}
		return fetched.Records, next
	}
}

// wantEndToEnd also checks that a consumer which has read a batch would not take the log for truncated.
func (t *table) wantEndToEnd(o *owner, offset int64, data []byte) {
	t.Helper()
	for b, first := batch.First(data), true; b != nil; b, first = batch.First(data), false {
		if b.BaseOffset() > offset || b.BaseOffset() < offset && !first || b.NextOffset() <= offset {
			t.Fatalf("offsets %d to %d are given in place of %d", b.BaseOffset(), b.NextOffset()-1, offset)
		}
		q := lane.Lookup{Partition: t.p, LeaderEpoch: lane.AnyLeaderEpoch, Question: lane.EndOfEpoch, Argument: int64(b.LeaderEpoch())}
		if lane.Finder(o.Sight).LookBack(&q) && q.Offset < b.NextOffset() {
			t.Fatalf("a batch up to offset %d has leader epoch %d, which ended at %d", b.NextOffset(), b.LeaderEpoch(), q.Offset)
		}
		data, offset = data[len(b):], b.NextOffset()
	}
}

// read returns the offsets of the events from one up to the last stable one. Each must be as it was sent, and committed.
func (t *table) read(o *owner, consumer uint64, offset int64) (offsets []int64) {
	t.Helper()
	p, err := o.Sight(t.p, lane.AnyLeaderEpoch)
	t.must(err)
	for offset = max(offset, p.Start); offset < p.Stable(); {
		var records []*kgo.Record
		records, offset = t.fetch(o, consumer, offset, 1+t.random.IntN(30_000))
		offsets = append(offsets, t.offsetsOf(records)...)
	}
	return offsets
}

func (t *table) offsetsOf(records []*kgo.Record) (offsets []int64) {
	t.Helper()
	for _, r := range records {
		e := t.events[r.Offset]
		if e == nil || !e.committed || !bytes.Equal(r.Key, e.key) || !bytes.Equal(r.Value, e.value) || (r.Value == nil) != (e.value == nil) ||
			r.Timestamp.UnixMilli() != e.timestamp || len(r.Headers) != 1 || !bytes.Equal(r.Headers[0].Value, e.key) {
			t.Fatalf("offset %d has %q=%q, and should have %+v", r.Offset, r.Key, r.Value, e)
		}
		offsets = append(offsets, r.Offset)
	}
	return offsets
}

// apply returns the offset of each key's value, once some events have been applied in order.
func (t *table) apply(offsets []int64) map[string]int64 {
	state := map[string]int64{}
	for _, offset := range offsets {
		switch e := t.events[offset]; {
		case !e.committed:
		case e.key == nil:
			state[fmt.Sprint("@", offset)] = offset
		case e.value == nil:
			delete(state, string(e.key))
		default:
			state[string(e.key)] = offset
		}
	}
	return state
}

// wantState checks that the events give each key its last value.
func (t *table) wantState(o *owner, offsets []int64) {
	t.Helper()
	p, err := o.Sight(t.p, lane.AnyLeaderEpoch)
	t.must(err)
	outside := func(offset int64) bool { return offset < p.Start || offset >= p.Stable() }
	got, want := t.apply(slices.DeleteFunc(slices.Clone(offsets), outside)), t.apply(slices.DeleteFunc(slices.Sorted(maps.Keys(t.events)), outside))
	for key, offset := range want {
		if at, has := got[key]; !has || at != offset {
			t.Fatalf("lost: key %s has its last value at offset %d, and a reader ends with %d (%v)", key, offset, at, has)
		}
	}
	for key, offset := range got {
		if _, has := want[key]; !has {
			t.Fatalf("resurrected: key %s is deleted, and a reader ends with its value at offset %d", key, offset)
		}
	}
}

// restore reads the whole partition, checks it, and returns the offsets that have events.
func (t *table) restore(o *owner) []int64 {
	t.Helper()
	offsets := t.read(o, 1<<60|uint64(t.p.Topic)<<32|uint64(t.p.Index), 0)
	t.wantState(o, offsets)
	return offsets
}

// wantOnlyValues checks that nothing is left but each key's last value, and what is at the last offset.
func (t *table) wantOnlyValues(o *owner) {
	t.Helper()
	offsets := t.restore(o)
	if n := len(offsets); n > 0 && offsets[n-1]+1 == t.root(o).CleanTo() && t.events[offsets[n-1]].value == nil {
		offsets = offsets[:n-1]
	}
	if len(offsets) != len(t.apply(offsets)) {
		t.Fatalf("%d events are left for %d keys", len(offsets), len(t.apply(offsets)))
	}
}

// move takes partitions from one lane to another.
func (r *rig) move(from, to *owner, partitions ...format.Partition) {
	r.Helper()
	_, err := from.Send(to.ID, fold.Cargo{Partitions: partitions}, func() {})
	r.must(err)
	var outgoing format.LaneSlot
	from.Inspect(func(s *fold.State) { outgoing = *s.Moves().Outgoing })
	r.must(to.Adopt(format.LaneSlot{Lane: from.ID, At: outgoing.At}, nil, func() lane.Catalog { return r.catalog.Snapshot() }))
	r.must(from.Finish(outgoing))
}

// wantSound checks a bucket that has several lanes, or that is not idle.
func (r *rig) wantSound() {
	r.Helper()
	if report := r.verify(); len(report.Problems)+report.DeadPacks+len(r.keys(format.SparsePrefix)) > 0 {
		r.Fatalf("%+v in %q", report, r.keys(""))
	}
}

func (r *rig) packBytes() (bytes int64) {
	objects, _ := r.bucket.List(r.Context(), "packs/", "", math.MaxInt)
	for _, object := range objects {
		bytes += object.Size
	}
	return bytes
}
