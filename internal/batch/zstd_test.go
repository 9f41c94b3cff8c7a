package batch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

// streamed compresses as Java does: the frame states a window of 2^windowLog bytes, and no size.
func streamed(t *testing.T, data []byte, windowLog byte) []byte {
	var frame bytes.Buffer
	w, err := zstd.NewWriter(&frame, zstd.WithWindowSize(1<<min(windowLog, 24)), zstd.WithEncoderConcurrency(1))
	if err != nil {
		t.Fatal(err)
	}
	w.Write(data)
	w.Flush()
	w.Close()
	frame.Bytes()[5] = (windowLog - 10) << 3
	return frame.Bytes()
}

func zstdBatch(compress func(records []byte) []byte, values ...[]byte) batch.Batch {
	draft := batchtest.Draft(batchtest.Events(values...)...)
	draft.Records, draft.Attributes = compress(draft.Records), int16(batch.Zstd)
	return batchtest.Seal(draft)
}

func TestEveryZstdWindowThatJavaReadsIsTakenWithoutBeingAllocated(t *testing.T) {
	const skippable = "\x50\x2a\x4d\x18\x02\x00\x00\x00hi"
	for windowLog, want := range map[byte]error{23: nil, 25: nil, 26: nil, 27: nil, 28: batch.ErrInflatesTooFar} {
		b := zstdBatch(func(records []byte) []byte {
			return slices.Concat(streamed(t, records[:5], windowLog), []byte(skippable), streamed(t, records[5:], windowLog))
		}, []byte("hello"))
		sent := bytes.Clone(b)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := batch.Validate(b, noLimit)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, want) || allocated > 24<<20 || !bytes.Equal(b, sent) {
			t.Errorf("a window of 2^%d: error %v, want %v; %d bytes allocated; unchanged: %t", windowLog, err, want, allocated, bytes.Equal(b, sent))
		}
	}
}

func TestAZstdMatchMayReachBackOverAllOfALargeBatch(t *testing.T) {
	noise := make([]byte, 4096)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, between := range []int{8<<20 - 4150, 8<<20 - 4120, 8<<20 - 4100, 9 << 20} {
		b := zstdBatch(func(records []byte) []byte { return streamed(t, records, 27) }, noise, make([]byte, between), make([]byte, 100), noise)
		if _, _, err := batch.Validate(b, noLimit); err != nil || len(b) > 2*len(noise) {
			t.Errorf("with %d bytes between two equal events, a batch of %d bytes gets %v", between, len(b), err)
		}
	}
}
