package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestManyLargeChangesAtOnceMakeNoLargeSlot(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	if err := errors.Join(c.Commit(t.Context(), slices.Repeat([]Plan{pad(1, 128<<10)}, 30))...); err != nil {
		t.Fatal(err)
	}
	for _, key := range keysOf(t, c.client, format.CatalogPrefix) {
		if object, _ := get(t, c.client, key).Bytes(); len(object) > 2<<20 {
			t.Errorf("%s has %d bytes", key, len(object))
		}
	}
}

// A weighed bucket knows the most bytes that it has served between two folds.
type weighed struct {
	*driver.Memory
	mu             sync.Mutex
	unfolded, most int
}

func (b *weighed) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	object, err := b.Memory.Get(ctx, key, r)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unfolded += len(object)
	b.most = max(b.most, b.unfolded)
	return object, err
}

func (b *weighed) folded() (most int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unfolded = 0
	return b.most
}

func TestANewNodeReadsLargeSlotsOneAtATime(t *testing.T) {
	const slots, slotBytes = 20, 1 << 20
	bucket := &weighed{Memory: driver.NewMemory()}
	writer := open(driver.NewDriver(bucket.Memory, driver.DriverOptions{}), 1)
	mustChange(t, writer, create("payments", 1, 0))
	for range slots - 1 {
		mustChange(t, writer, pad(1, slotBytes))
	}
	c := New(driver.NewDriver(bucket, driver.DriverOptions{}), nil, func() { bucket.folded() })
	if err := c.Refresh(t.Context()); err != nil || c.Snapshot().Slots() != slots || bucket.folded() > 6*slotBytes {
		t.Errorf("it has %d slots, and held %d bytes of them at once: %v", c.Snapshot().Slots(), bucket.folded(), err)
	}
}
