package tail

import (
	"context"
	"log/slog"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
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
		driver := driver.NewDriver(silentBucket{driver.NewMemory(), t.Context().Done()}, driver.DriverOptions{})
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

func TestSegmentsOnTheirWayToTheStoreTakeTheirRoomInTheTail(t *testing.T) {
	const maxBytes, epoch = 64 << 20, 1
	tail, body := New(nil, maxBytes, slog.New(slog.DiscardHandler)), make([]byte, 1<<20)
	tail.Begin(0, epoch, format.Position{Epoch: epoch, Slot: 32})
	for slot := range format.Slot(64) {
		tail.Keep(format.LaneSlot{At: format.Position{Epoch: epoch, Slot: slot}}, body)
	}
	if tail.Expect(0, epoch, 20<<20); tail.Bytes() != 44<<20 || tail.Overflowing(0) {
		t.Errorf("packed bodies did not give way: %d bytes are left", tail.Bytes())
	}
	if tail.Expect(0, epoch, 40<<20); tail.Bytes() != 32<<20 || !tail.Overflowing(0) {
		t.Errorf("appends do not wait, beside %d bytes", tail.Bytes())
	}
	if tail.Begin(0, epoch+1, format.Position{Epoch: epoch}); tail.Overflowing(0) {
		t.Error("the last epoch's segments still have room")
	}
}

func TestAppendsLeaveRoomForPackingWhatAnEarlierOwnerWrote(t *testing.T) {
	const maxBytes, epoch = 60 << 20, 1
	tail := New(nil, maxBytes, slog.New(slog.DiscardHandler))
	tail.Begin(0, epoch, format.Position{Epoch: epoch})
	tail.Begin(1, epoch, format.Position{Epoch: epoch - 1})
	if tail.Expect(0, epoch, 39<<20); tail.Overflowing(0) {
		t.Error("appends wait while over a third is free")
	}
	if tail.Expect(0, epoch, 41<<20); !tail.Overflowing(0) {
		t.Error("appends take the third that the other lane reads back into")
	}
	if tail.NeedFrom(1, format.Position{Epoch: epoch}); tail.Overflowing(0) {
		t.Error("appends still wait when there is nothing to read back")
	}
}
