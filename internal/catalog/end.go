package catalog

import (
	"context"
	"errors"
	"sync/atomic"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An empty slot is the catalog's end only if nothing speaks against that: not its copy, a later slot, a peer or a lane.

// ErrLost is said of a slot that is known to have been written, and of which the store has nothing.
var ErrLost = errors.New(`missing, although the catalog is known to have had this slot: put the object back, and run "driftlog verify"`)

// Expect is told that the catalog has had so many slots. Until the snapshot has them too, no read finds the end, and nothing is changed.
func (c *Catalog) Expect(slots int64) { raise(&c.expected, slots) }

// Short reports whether the snapshot lacks slots that are expected.
func (c *Catalog) Short() bool { return c.Snapshot().Slots() < c.expected.Load() }

// Lost returns [ErrLost] for as long as the snapshot ends at a slot that a read has found lost.
func (c *Catalog) Lost() error {
	if lostBy, slots := c.lostBy.Load(), c.Snapshot().Slots(); slots < lostBy {
		return format.InObject(format.CatalogKey(slots), ErrLost)
	}
	return nil
}

// checkEnd is for a slot that was found empty, by a read that began when so many were expected.
func (c *Catalog) checkEnd(empty, expected int64) error {
	if empty >= expected {
		return nil
	}
	raise(&c.lostBy, empty+1)
	return format.InObject(format.CatalogKey(empty), ErrLost)
}

// readAndList is readForward, but lists past the end too. The listing runs beside the reads, and so adds no trip.
func (c *Catalog) readAndList(ctx context.Context, width int) error {
	request := store.Request{Op: store.List, Class: store.Flush, Key: format.CatalogPrefix, Limit: store.MaxListKeys}
	for {
		request.After = max(request.After, format.CatalogKey(c.Snapshot().Slots()))
		pending := c.client.Start(ctx, request)
		if err := c.readForward(ctx, width); err != nil {
			return err
		}
		listing, err := pending.Wait().Listing()
		for _, object := range listing {
			if slot, stray := format.ParseCatalogKey(object.Key); stray == nil {
				c.Expect(slot + 1)
			}
			request.After = object.Key
		}
		if err != nil || len(listing) < request.Limit && !c.Short() {
			return err
		}
	}
}

func raise(n *atomic.Int64, to int64) {
	for was := n.Load(); was < to && !n.CompareAndSwap(was, to); {
		was = n.Load()
	}
}
