package batch_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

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
	event, _ := batch.Search(b, 12, 0)
	previews := batch.Previews(nil, b, 12, 10, 100)
	got := []any{tombstones, event, len(previews), previews[0].Offset, batch.MaxTimestampFrom(b, 14)}
	if want := []any{[]int64{12}, batch.Event{Offset: 13, Timestamp: batchtest.FirstTimestamp + 3, LeaderEpoch: 10}, 1, int64(13), int64(math.MinInt64)}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
