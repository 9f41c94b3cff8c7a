package tail

import (
	"context"
	"log/slog"
	"testing"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

// A silentBucket answers no get until the test is over.
type silentBucket struct {
	store.Bucket
	over <-chan struct{}
}

func (b silentBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	<-b.over
	return b.Bucket.Get(ctx, key, r)
}

func TestSegmentsOnTheirWayFromTheStoreTakeTheirRoomInTheTail(t *testing.T) {
	const maxBytes = 64 << 20
	for segmentBytes, want := range map[int64]int{1 << 10: maxLoads, 4 << 20: 4, 24 << 20: minLoads} {
		driver := storeio.NewDriver(silentBucket{storeio.NewMemory(), t.Context().Done()}, storeio.DriverOptions{})
		tail, body := New(driver, maxBytes, slog.New(slog.DiscardHandler)), make([]byte, 1<<20)
		for slot := range format.Slot(maxBytes / len(body)) {
			tail.Keep(format.LaneSlot{At: format.Position{Slot: slot}}, body)
		}
		for slot := range format.Slot(2 * maxLoads) {
			_ = tail.Load(fold.Load{Segment: format.LaneSlot{Lane: 1, At: format.Position{Slot: slot}}, Class: store.Live, Bytes: segmentBytes})
		}
		if loads := len(tail.loads); loads != want || tail.Bytes()+int64(loads)*segmentBytes > maxBytes {
			t.Errorf("%d segments of %d bytes are being read, not %d, beside %d bytes", loads, segmentBytes, want, tail.Bytes())
		}
	}
}
