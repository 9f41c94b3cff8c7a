package batch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/klauspost/compress/zstd"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
)

// onASmallNode leaves a batch 10 MiB until the test ends.
func onASmallNode(t *testing.T) {
	batch.LimitInflation(5 << 20)
	t.Cleanup(func() { batch.LimitInflation(1 << 40) })
}

// inWideZstd has a window of 32 MiB.
func inWideZstd(values ...[]byte) batch.Batch {
	draft := batchtest.Draft(batchtest.Events(values...)...)
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(32<<20), zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	draft.Attributes, draft.Records = int16(batch.Zstd), encoder.EncodeAll(draft.Records, nil)
	return batchtest.Seal(draft)
}

func TestASmallNodeSeeksInAndCleansALongBatchThatItWouldNotTake(t *testing.T) {
	for _, codec := range []batch.Codec{batch.Gzip, batch.LZ4, batch.Zstd} {
		b := placed(0, codec, 6<<20, 6<<20, 6<<20, 10)
		want, _ := consumed(t, b)
		t.Run(strconv.Itoa(int(codec)), func(t *testing.T) {
			onASmallNode(t)
			if _, _, err := batch.Validate(b, len(b)); !errors.Is(err, batch.ErrInflatesTooFar) {
				t.Errorf("codec %d: an append got %v", codec, err)
			}
			if event, found, err := batch.Search(b, 0, b.MaxTimestamp()); err != nil || !found || event.Offset != 3 {
				t.Errorf("codec %d: a seek for the last event found %+v, %v, %v", codec, event, found, err)
			}
			if got, _ := consumed(t, gatherBut(t, batch.Gatherer{}, b, 0)...); len(got) != 3 || got[1] != want[2] || got[2] != want[3] {
				t.Errorf("codec %d: %d events survive, and not as they were", codec, len(got))
			}
		})
	}
}

func TestASmallNodeOpensABatchWithAMatchBeyondItsMemory(t *testing.T) {
	b := inWideZstd(repeatedAt(16<<20), nil)
	onASmallNode(t)
	switch event, found, err := batch.Search(b, 1, 0); {
	case errors.Is(err, batch.ErrInflatesTooFar):
		known.Shows(t, "batch-of-a-larger-node", "%v", err)
	case err != nil || !found || event.Offset != 1:
		t.Errorf("a seek for the second event found %+v, %v, %v", event, found, err)
	}
}

func TestASurvivorIsNotHeldAtALevelThatLeavesItTooLarge(t *testing.T) {
	const blockBytes = 3 << 20
	block := make([]byte, blockBytes)
	rand.NewChaCha8([32]byte{}).Read(block)
	b := inWideZstd(bytes.Repeat(block, 15), nil)
	gatherBut(t, batch.Gatherer{}, b, 1) // so that the decoder is at hand
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	gathered := gatherBut(t, batch.Gatherer{}, b, 1)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 200<<20 || len(gathered[0]) > len(b)+100 {
		t.Errorf("it took %d MiB to make a batch of %d bytes from one of %d", (after.TotalAlloc-before.TotalAlloc)>>20, len(gathered[0]), len(b))
	}
}
