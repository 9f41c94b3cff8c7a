package catalog

import (
	"context"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Source returns a slot as the store has it, by a read that begins after the call, or nothing if the slot is empty.
type Source func(ctx context.Context, slot int64) ([]byte, error)

// ReadSlot is the Source that asks the store.
func (c *Catalog) ReadSlot(ctx context.Context, slot int64) ([]byte, error) {
	stored, err := startRead(ctx, c.client, store.Flush, slot, store.Range{}).wait()
	if stored == nil {
		return nil, err
	}
	return stored.object, nil
}

// Confirm reads on from a source until it finds the end, and returns a moment at which the store had no slot that the snapshot lacks.
// Unlike Refresh it waits for no earlier read, which may be stuck.
func (c *Catalog) Confirm(ctx context.Context, read Source, now func() time.Duration) (asOf time.Duration, err error) {
	for {
		base, expected, asked := c.Snapshot(), c.expected.Load(), now()
		object, err := read(ctx, base.Slots())
		if err != nil {
			return 0, err
		}
		if len(object) == 0 {
			return asked, c.checkEnd(base.Slots(), expected)
		}
		slot, err := format.DecodeCatalogSlot(object)
		if err == nil {
			_, err = c.advance(base, slot)
		}
		if err != nil {
			return 0, format.InObject(format.CatalogKey(base.Slots()), err)
		}
	}
}
