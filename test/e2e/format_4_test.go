package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

// From format 4 on, the fixtures' cluster has compression.type=zstd, and a topic with so many events, each sent as a batch of its own.
const fixtureMergedTopic, fixtureMergedEvents = "merged", 120

func fixtureMergedEvent(offset int64) *kgo.Record {
	return &kgo.Record{
		Topic: fixtureMergedTopic, Offset: offset, Timestamp: time.UnixMilli(1_800_000_000_000 - offset%7),
		Key: fmt.Append(nil, offset), Value: bytes.Repeat(fmt.Appendf(nil, "payment %03d ", offset), 50),
	}
}

// produceToBeMerged sends half of them, with several batches in flight.
func produceToBeMerged(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, from int64) {
	producer := connect(t, cluster.Brokers(), kgo.ProducerBatchMaxBytes(1024))
	defer producer.Close()
	var events []*kgo.Record
	for offset := range int64(fixtureMergedEvents / 2) {
		events = append(events, fixtureMergedEvent(from+offset))
	}
	must(t, producer.ProduceSync(ctx, events...).FirstErr())
}

func TestWhatWasMergedInFormat4IsStillReadAndTakenApart(t *testing.T) {
	ctx, dir := begin(t), unpack(t, "testdata/format-4.zip")
	wantEveryFieldOfFormat4(t, dir)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + dir})
	reader := connect(t, cluster.Brokers(), kgo.ConsumeTopics(fixtureMergedTopic))
	for next := int64(0); next < fixtureMergedEvents; {
		for _, got := range receive(ctx, t, reader) {
			want := fixtureMergedEvent(next)
			if next++; got.Offset != want.Offset || !got.Timestamp.Equal(want.Timestamp) || !bytes.Equal(got.Key, want.Key) || !bytes.Equal(got.Value, want.Value) {
				t.Fatalf("offset %d is read as %+v", want.Offset, got)
			}
		}
	}
}

// wantEveryFieldOfFormat4 looks for compressed batches with rows, in a pack and in a segment. Verify holds those rows to their events.
func wantEveryFieldOfFormat4(t *testing.T, dir string) {
	hasMerged := func(stored []byte) (has bool) {
		for b, rows := range batch.All(stored) {
			has = has || rows != nil && b.Codec() == batch.Zstd
		}
		return has
	}
	var inPack, inSegment bool
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		object, _ := os.ReadFile(path) // a folder is neither
		if p, err := format.DecodePack(object); err == nil && p.Merged {
			inPack = inPack || slices.ContainsFunc(p.Sections, func(s format.Section) bool { return hasMerged(object[s.Refs[0].At:][:s.Refs[0].Length]) })
		} else if s, err := format.DecodeSegment(object); err == nil && slices.ContainsFunc(s.Runs, func(r format.Run) bool { return r.SavedBytes > 0 }) {
			_, headBytes, _ := format.Peek(object)
			inSegment = inSegment || hasMerged(object[headBytes:])
		}
		return nil
	}))
	if !inPack || !inSegment {
		t.Fatalf("the fixture has merged batches in a pack: %t; in a segment: %t", inPack, inSegment)
	}
}
