package batch_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

// placed returns a batch of keyed events with values of some sizes, of which -1 is null.
func placed(offset int64, codec batch.Codec, valueBytes ...int) batch.Batch {
	events := batchtest.Events(make([][]byte, len(valueBytes))...)
	for i, size := range valueBytes {
		events[i].Key, events[i].Headers = fmt.Append(nil, offset+int64(i)), []kmsg.Header{{Key: "h", Value: []byte{byte(i)}}}
		if size >= 0 {
			events[i].Value = bytes.Repeat([]byte{byte(i)}, size)
		}
	}
	draft := batchtest.Draft(events...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
	b := batchtest.Seal(batchtest.Compress(draft, codec))
	b.Place(offset, int32(offset%100))
	return b
}

// consumed is what franz-go gives an application, less what a base does not keep.
func consumed(t *testing.T, batches ...batch.Batch) (events []string, next int64) {
	var reply kmsg.FetchResponseTopicPartition
	for _, b := range batches {
		reply.RecordBatches = append(reply.RecordBatches, b...)
	}
	fetched, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, &reply, kgo.DefaultDecompressor(), nil)
	if fetched.Err != nil {
		t.Fatal(fetched.Err)
	}
	for _, r := range fetched.Records {
		events = append(events, fmt.Sprint(r.Offset, r.Timestamp.UnixMilli(), r.Attrs.TimestampType(), r.Attrs.CompressionType(), r.Key, r.Value == nil, string(r.Value), r.Headers))
	}
	return events, next
}

func TestGatheredEventsReadAsTheyDidInBatchesThatMeetEndToEnd(t *testing.T) {
	var sources []batch.Batch
	for codec := range batch.Zstd + 1 {
		sources = append(sources, placed(int64(codec)*20, codec, 10, -1, 0, 40_000, 5), placed(int64(codec)*20+10, codec, 300_000, 1, 100_000, 200_000, 3))
	}
	for i, at := range []int64{5, 5, 6} {
		b := placed(200+int64(i)*5, batch.Uncompressed, 1, 2, 3)
		b.AskForAppendTime()
		b.SetMaxTimestamp(at)
		sources = append(sources, b)
	}
	sources = append(sources, placed(3*math.MaxInt32, batch.Gzip, 1, 2, 3))

	var g batch.Gatherer
	var want []string
	for _, b := range sources {
		all, _ := consumed(t, b)
		err := b.Each(b.BaseOffset(), func(r *batch.Record) bool {
			if i := r.Offset - b.BaseOffset(); i != 2 {
				g.Add(b, r)
				want = append(want, all[i])
			}
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	const end = 3*math.MaxInt32 + 1000
	marker := batch.Marker(7, 1, true, 5)
	marker.Place(end-1, 99)
	_ = marker.Each(0, func(r *batch.Record) bool { g.Add(marker, r); return true })
	gathered := g.Finish()
	if last := gathered[len(gathered)-1]; !last.Control() || !last.Commits() || last.ProducerID() != 7 {
		t.Fatalf("the marker has become %x", last)
	}
	if got, next := consumed(t, gathered...); !slices.Equal(got, want) || next != end {
		t.Fatalf("%d events of %d are given, up to offset %d", len(got), len(want), next)
	}
	var next int64
	for _, b := range gathered {
		if b.BaseOffset() != next || b.Idempotent() != b.Control() || b.Count() == 0 && next < 200 {
			t.Fatalf("a batch of %d events from producer %d begins at %d, after one up to %d", b.Count(), b.ProducerID(), b.BaseOffset(), next)
		}
		next = b.NextOffset()
	}
}

func TestSearchesAndPreviewsGoByOffsetsAndNotByCounts(t *testing.T) {
	source := placed(10, batch.LZ4, 1, 1, -1, 1, 1)
	var g batch.Gatherer
	var tombstones []int64
	_ = source.Each(11, func(r *batch.Record) bool {
		if r.Tombstone {
			tombstones = append(tombstones, r.Offset)
		}
		if r.Offset%2 == 1 {
			g.Add(source, r)
		}
		return true
	})
	b := g.Finish()[0]
	event, _, _ := batch.Search(b, 12, 0)
	previews := batch.Previews(nil, b, 12, 10, 100)
	got := []any{tombstones, event, len(previews), previews[0].Offset, batch.MaxTimestampFrom(b, 14)}
	if want := []any{[]int64{12}, batch.Event{Offset: 13, Timestamp: batchtest.FirstTimestamp + 3, LeaderEpoch: 10}, 1, int64(13), int64(math.MinInt64)}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// wantNoneLarger gathers the events that are kept, in a topic whose limit the largest source just meets.
func wantNoneLarger(t *testing.T, sources []batch.Batch, kept func(offset int64) bool) []batch.Batch {
	t.Helper()
	var g batch.Gatherer
	for _, b := range sources {
		g.MaxBytes = max(g.MaxBytes, len(b))
	}
	var want []string
	for _, b := range sources {
		all, _ := consumed(t, b)
		_ = b.Each(0, func(r *batch.Record) bool {
			if kept(r.Offset) {
				g.Add(b, r)
				want = append(want, all[r.Offset-b.BaseOffset()])
			}
			return true
		})
	}
	gathered, next := g.Finish(), int64(0)
	for _, b := range gathered {
		if len(b) > g.MaxBytes || b.BaseOffset() != next || b.Idempotent() {
			t.Fatalf("in codec %d, a batch from %d after one up to %d has %d bytes, and the limit is %d", b.Codec(), b.BaseOffset(), next, len(b), g.MaxBytes)
		}
		next = b.NextOffset()
	}
	if got, _ := consumed(t, gathered...); !slices.Equal(got, want) {
		t.Fatalf("%d events of %d are given", len(got), len(want))
	}
	return gathered
}

func TestNoGatheredBatchOutgrowsTheTopicsLimit(t *testing.T) {
	for codec := range batch.Zstd + 1 {
		for _, sizes := range [][]int{{10}, {3000}, {100, 100, 100}, slices.Repeat([]int{20}, 200)} {
			for _, apart := range []int64{int64(len(sizes)), 100_000} {
				var sources []batch.Batch
				for i := range int64(20) {
					sources = append(sources, placed(i*apart, codec, sizes...))
				}
				wantNoneLarger(t, sources, func(int64) bool { return true })
				wantNoneLarger(t, sources, func(offset int64) bool { return offset%apart != 1 })
			}
		}
	}
}

func TestGatheringJoinsOnlyTinyBatches(t *testing.T) {
	g := batch.Gatherer{MaxBytes: 1 << 20}
	for offset := range int64(1000) {
		b := placed(offset, batch.Uncompressed, 50)
		_ = b.Each(0, func(r *batch.Record) bool { g.Add(b, r); return true })
	}
	if gathered := g.Finish(); len(gathered) > 100 || slices.ContainsFunc(gathered, func(b batch.Batch) bool { return len(b) > 1000 }) {
		t.Errorf("there are %d batches, of which the first has %d bytes", len(gathered), len(gathered[0]))
	}
}

func TestAnEventThatWasCompressedHarderThanNodesDoStaysAsSmall(t *testing.T) {
	value := make([]byte, 2<<20)
	rand.NewChaCha8([32]byte{}).Read(value[:100_000])
	draft := batchtest.Draft(batchtest.Events(slices.Concat(value, value[:100_000]))...)
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(4<<20), zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	draft.Attributes, draft.Records = int16(batch.Zstd), encoder.EncodeAll(draft.Records, nil)
	b := batchtest.Seal(draft)
	b.Place(1000, 0)
	wantNoneLarger(t, []batch.Batch{b}, func(int64) bool { return true })
}

func TestAGatheredZstdFrameStatesItsSize(t *testing.T) {
	var frame zstd.Header
	gathered := wantNoneLarger(t, []batch.Batch{placed(0, batch.Zstd, 2<<20, 1, 2, 3, 4, 5)}, func(offset int64) bool { return offset == 0 })
	if err := frame.Decode(gathered[0][batch.HeaderBytes:]); err != nil || !frame.HasFCS {
		t.Errorf("its header is %+v: %v", frame, err)
	}
}
