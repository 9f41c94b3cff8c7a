package chain

import (
	"context"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Horizon is the first slot that may not be collected, given the older of the two newest checkpoints
// and the first slot whose segment the content still needs. A follower that sealed an emptied slot
// finds a checkpoint past it, which is what rule 3 looks for.
func Horizon(older, needed format.Position) format.Position {
	if older.Before(needed) {
		return older
	}
	return needed
}

// ListGarbage shows a visitor, page by page, the slots from an epoch up to the horizon that may be deleted.
// It is rule 4: deleting a slot opens it to a zombie again, so a closing seal is never among them.
// The visitor's error says that some slots of the page have been left out.
func ListGarbage(ctx context.Context, client store.Client, lane format.LaneID, from format.Epoch, horizon format.Position, visit func([]Listed, error)) error {
	l := Lister{client, lane}
	return l.pages(ctx, store.Collect, format.SlotsPrefix(lane), format.EpochSlotsPrefix(lane, from), format.ParseSlotKey, &horizon, func(p page) {
		visit(l.withoutClosingSeals(ctx, p, horizon.Epoch))
	})
}

// A Lister lists a lane's objects that have a position in their keys.
type Lister struct {
	Client store.Client
	Lane   format.LaneID
}

// A KeyParser finds the position in a key.
type KeyParser func(format.LaneID, string) (format.Position, error)

// List shows a visitor, page by page, the objects under a prefix, up to the first that is not before
// a position, if one is given. Keys that are not ours are left out.
func (l Lister) List(ctx context.Context, prefix string, parse KeyParser, before *format.Position, visit func([]Listed)) error {
	return l.pages(ctx, store.Collect, prefix, "", parse, before, func(p page) { visit(p.objects) })
}

// Slots shows a visitor the slots from one position to another, both included.
func (l Lister) Slots(ctx context.Context, class store.Class, first, last format.Position, visit func(Listed)) error {
	after := format.EpochSlotsPrefix(l.Lane, first.Epoch)
	if first.Slot--; first.Slot >= 0 {
		after = format.SlotKey(l.Lane, first)
	}
	last.Slot++
	return l.pages(ctx, class, format.SlotsPrefix(l.Lane), after, format.ParseSlotKey, &last, func(p page) {
		for _, slot := range p.objects {
			visit(slot)
		}
	})
}

// A Listed is a key, the position in it, and the store's time for its object.
type Listed struct {
	Key      string
	At       format.Position
	Modified time.Time
}

// A page is part of a listing.
type page struct {
	objects     []Listed
	first, last bool
}

func (l Lister) pages(ctx context.Context, class store.Class, prefix, after string, parse KeyParser, before *format.Position, visit func(page)) error {
	for first := true; ; first = false {
		objects, err := store.Do(ctx, l.Client, store.Request{Op: store.List, Class: class, Key: prefix, After: after, Limit: store.MaxListKeys}).Listing()
		if err != nil {
			return err
		}
		p := page{first: first, last: len(objects) < store.MaxListKeys}
		for _, object := range objects {
			after = object.Key
			at, stray := parse(l.Lane, object.Key)
			if stray != nil {
				continue
			}
			if before != nil && !at.Before(*before) {
				p.last = true
				break
			}
			p.objects = append(p.objects, Listed{object.Key, at, object.Modified})
		}
		if visit(p); p.last {
			return nil
		}
	}
}

// withoutClosingSeals takes a page of slots. The epochs before the last have ended, and the next open record says
// which slot is the closing seal. One that is alone must be. If that record cannot be read, its epoch is left out.
func (l Lister) withoutClosingSeals(ctx context.Context, p page, last format.Epoch) (rest []Listed, failure error) {
	var epochs [][]Listed
	for first, i := 0, 1; i <= len(p.objects); i++ {
		if i == len(p.objects) || p.objects[i].At.Epoch != p.objects[first].At.Epoch {
			epochs, first = append(epochs, p.objects[first:i]), i
		}
	}
	opens := make([]store.Pending, len(epochs))
	for i, slots := range epochs {
		alone := len(slots) == 1 && (i > 0 || p.first) && (i < len(epochs)-1 || p.last)
		if epoch := slots[0].At.Epoch; epoch != last && !alone {
			opens[i] = l.Client.Start(ctx, store.Request{Op: store.Get, Class: store.Collect, Key: format.OpenKey(l.Lane, epoch+1)})
		}
	}
	for i, slots := range epochs {
		if epoch := slots[0].At.Epoch; epoch == last {
			rest = append(rest, slots...)
		} else if opens[i] != nil {
			open, err := Decode(opens[i].Wait(), format.DecodeOpen)
			if err != nil {
				failure = format.InObject(format.OpenKey(l.Lane, epoch+1), err)
				continue
			}
			rest = append(rest, slices.DeleteFunc(slots, func(s Listed) bool { return s.At.Slot == open.ClosingSeal })...)
		}
	}
	return rest, failure
}
