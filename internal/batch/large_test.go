package batch_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
)

// gatherBut leaves out the event at one offset.
func gatherBut(t *testing.T, g batch.Gatherer, b batch.Batch, dropped int64) []batch.Batch {
	t.Helper()
	err := b.Each(0, func(r *batch.Record) bool {
		if r.Offset != dropped {
			g.Add(b, r)
		}
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	return g.Finish()
}

func TestALargeEventIsGatheredWithoutBeingHeld(t *testing.T) {
	const valueBytes = 48 << 20
	b := placed(5, batch.Gzip, 10, valueBytes, 10)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	gathered := gatherBut(t, batch.Gatherer{}, b, 5)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > valueBytes/2 || gathered[len(gathered)-1].NextOffset() != 8 {
		t.Errorf("it took %d MiB to make %d batches", (after.TotalAlloc-before.TotalAlloc)>>20, len(gathered))
	}
}

func TestLargeEventsReadAsTheyDid(t *testing.T) {
	for codec := range batch.Zstd + 1 {
		events := batchtest.Events(make([][]byte, 6)...)
		for i, size := range []int{10, 3 << 20, 10, 2 << 20, 10, 4 << 20} {
			events[i].Key, events[i].Value = []byte{byte(i)}, bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, byte(i)}, size/7)
		}
		events[3].Key, events[3].Value = append(events[3].Value, "a key that is large itself"...), nil
		b := batchtest.Seal(batchtest.Compress(batchtest.Draft(events...), codec))
		b.Place(100, 0)
		want, _ := consumed(t, b)
		if got, next := consumed(t, gatherBut(t, batch.Gatherer{}, b, 100)...); !slices.Equal(got, want[1:]) || next != 106 {
			t.Errorf("codec %d: %d events up to offset %d are not as they were", codec, len(got), next)
		}
	}
}

// repeatedAt is a value whose end has a match so far back.
func repeatedAt(distance int) []byte {
	value := make([]byte, distance)
	rand.NewChaCha8([32]byte{}).Read(value[:100_000])
	return append(value, value[:100_000]...)
}

// outgrowth is how much larger than its batch a survivor gets.
func outgrowth(t *testing.T, value []byte, level zstd.EncoderLevel) int {
	draft := batchtest.Draft(batchtest.Events(value, nil)...)
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(32<<20), zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1))
	draft.Attributes, draft.Records = int16(batch.Zstd), encoder.EncodeAll(draft.Records, nil)
	b := batchtest.Seal(draft)
	return len(gatherBut(t, batch.Gatherer{MaxBytes: len(b)}, b, 1)[0]) - len(b)
}

func TestASurvivorIsCompressedWithAsWideAWindowAsStockClientsHave(t *testing.T) {
	if grown := outgrowth(t, repeatedAt(4<<20), zstd.SpeedBetterCompression); grown > 100 {
		t.Errorf("it has grown by %d bytes", grown)
	}
}

func TestASurvivorIsCompressedWithAWindowAsWideAsItself(t *testing.T) {
	if grown := outgrowth(t, repeatedAt(16<<20), zstd.SpeedBetterCompression); grown > 100 {
		t.Errorf("it has grown by %d bytes", grown)
	}
}

func TestNoSurvivorOutgrowsItsBatch(t *testing.T) {
	var text []byte
	for draw := rand.New(rand.NewPCG(0, 0)); len(text) < 500_000; {
		text = fmt.Appendf(text, `{"account":%d,"amount":%d,"state":"%c"}`, draw.IntN(3000), draw.IntN(500), 'a'+draw.IntN(4))
	}
	if grown := outgrowth(t, text, zstd.SpeedBestCompression); grown > 100 {
		known.Shows(t, "survivor-outgrows", "it has grown by %d bytes", grown)
	}
}

func TestAnOversizedBatchOfABaseIsSplit(t *testing.T) {
	const limit = 32 << 10
	b := placed(0, batch.Uncompressed, slices.Repeat([]int{1000}, 250)...)
	gathered := gatherBut(t, batch.Gatherer{MaxBytes: limit, CleanTo: b.NextOffset()}, b, -1)
	want, _ := consumed(t, b)
	if got, _ := consumed(t, gathered...); !slices.Equal(got, want) || slices.ContainsFunc(gathered, func(b batch.Batch) bool { return len(b) > limit }) {
		t.Errorf("%d events are in %d batches, and the first has %d bytes", len(got), len(gathered), len(gathered[0]))
	}
}
