package catalog

import (
	"cmp"
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Each slot is stored twice. Its own key decides who wins it, and the winner then claims the copy. So a copy is always
// of a slot's first winner. If the store loses the slot, readers have the copy, and a writer that wins the
// empty key loses the copy. See journal/catalog-copies.md.

// A storedSlot is a slot as it was read.
type storedSlot struct {
	*format.CatalogSlot
	object []byte
	copied bool
}

// readAheadBytes is how much is asked for of each slot when many are read side by side. Nearly all are smaller.
const readAheadBytes = 32 << 10

// A slotRead asks for a slot and its copy side by side.
type slotRead struct {
	number         int64
	original, copy store.Pending
}

func startRead(ctx context.Context, client store.Client, class store.Class, number int64, part store.Range) slotRead {
	get := func(key string) store.Pending {
		return client.Start(ctx, store.Request{Op: store.Get, Class: class, Key: key, Range: part})
	}
	return slotRead{number, get(format.CatalogKey(number)), get(format.CatalogCopyKey(number))}
}

// mayBeCut reports whether the slot may be longer than the part that was asked for.
func (r slotRead) mayBeCut(part store.Range) bool {
	original, _ := r.original.Wait().Bytes() // wait has the errors
	copy, _ := r.copy.Wait().Bytes()
	return part.Length > 0 && int64(max(len(original), len(copy))) >= part.Length
}

// wait returns nil only if the store has said that it has neither.
func (r slotRead) wait() (*storedSlot, error) {
	original, copy := r.original.Wait(), r.copy.Wait()
	if err := cmp.Or(original.Err, copy.Err); err != nil || original.Absent() && copy.Absent() {
		return nil, err
	}
	slot, err := decodeSlot(copy, r.number)
	if err == nil {
		slot.copied = true
		return slot, nil
	}
	if original.Absent() {
		return nil, format.InObject(format.CatalogCopyKey(r.number), err)
	}
	slot, err = decodeSlot(original, r.number)
	return slot, format.InObject(format.CatalogKey(r.number), err)
}

func decodeSlot(got store.Result, number int64) (*storedSlot, error) {
	slot, err := store.Decode(got, format.CatalogSlotDecoder(number))
	if err != nil {
		return nil, err
	}
	object, _ := got.Bytes()
	return &storedSlot{CatalogSlot: slot, object: object}, nil
}

// readSlots reads up to count slots side by side, and stops at the first that is empty. It returns how many it has
// given to take. That is called after each large slot too, so that only one of those is in memory at a time.
func (c *Catalog) readSlots(ctx context.Context, class store.Class, from int64, count int, take func([]*format.CatalogSlot) error) (taken int, err error) {
	var part store.Range
	if count > 1 {
		part.Length = readAheadBytes
	}
	var reads []slotRead
	for i := range int64(count) {
		reads = append(reads, startRead(ctx, c.client, class, from+i, part))
	}
	var slots []*format.CatalogSlot
	for i, read := range reads {
		large := read.mayBeCut(part)
		if large {
			read = startRead(ctx, c.client, class, read.number, store.Range{})
		}
		slot, err := read.wait()
		if err != nil {
			return taken, err
		}
		if slot != nil {
			if slots = append(slots, slot.CatalogSlot); !slot.copied {
				c.metUncopied.Store(true)
			}
		}
		if len(slots) > 0 && (slot == nil || large || i == count-1) {
			taken, slots, err = taken+len(slots), nil, take(slots)
		}
		if slot == nil || err != nil {
			return taken, err
		}
	}
	return taken, nil
}

// writeSlot reports whether a slot is now part of the chain. After an error it may be.
func (c *Catalog) writeSlot(ctx context.Context, slot *format.CatalogSlot) (won bool, err error) {
	write := func(op store.Op, key string, object []byte) store.Result {
		return store.Do(ctx, c.client, store.Request{Op: op, Class: store.Flush, Key: key, Body: [][]byte{object}})
	}
	key, copyKey, object := format.CatalogKey(slot.Slot), format.CatalogCopyKey(slot.Slot), slot.Encode()
	if original := write(store.Claim, key, object); !original.Won {
		return false, original.Err
	}
	copy := write(store.Claim, copyKey, object)
	if copy.Won || copy.Err != nil {
		return copy.Won, copy.Err
	}
	// The key was empty because the store had lost its object, which is put back.
	first, err := decodeSlot(copy, slot.Slot)
	if err != nil {
		return false, errors.Join(format.InObject(key, ErrLost), format.InObject(copyKey, err))
	}
	return false, write(store.Put, key, first.object).Err
}
