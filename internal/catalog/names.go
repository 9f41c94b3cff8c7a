package catalog

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A name is free once every lane has committed its last deletion. A snapshot knows only the last deletion
// in the name's class, which is enough while lanes keep up. For when one does not, each deletion names
// its topic and the one before it in the class, so the exact answer is in the store and in no node's memory.

// A NameHistory is what [Catalog.LookBack] has found out about one name. The zero value knows nothing.
type NameHistory struct {
	// In the catalog's first asOf slots, no topic of that name is deleted after the first deletedBy.
	asOf, deletedBy int64
}

// Placed is for [Create], in place of placedSlots. As far as this name goes, lanes that are past
// its last deletion are past all the slots that were looked at.
func (h NameHistory) Placed(placedSlots func(lanes int) int64) func(lanes int) int64 {
	return func(lanes int) int64 {
		placed := placedSlots(lanes)
		if placed < h.deletedBy {
			return placed
		}
		return max(placed, h.asOf)
	}
}

// LookBack finds a name's last deletion, if some lane has yet to commit that. It reads one slot
// for each such deletion in the name's class.
func (c *Catalog) LookBack(ctx context.Context, name string, placedSlots func(lanes int) int64) (NameHistory, error) {
	s, class := c.Snapshot(), format.NameClass(name)
	h, placed := NameHistory{s.Slots(), s.deletedBy[class]}, placedSlots(s.Lanes())
	for h.deletedBy > placed {
		var changes []format.CatalogChange
		err := c.readPast(ctx, h.deletedBy-1, 1, func(slot *format.CatalogSlot) { changes = slot.Changes })
		if err != nil {
			return NameHistory{}, err
		}
		earlier := h.deletedBy
		for _, change := range changes {
			switch {
			case !deletes(change):
			case change.Name == "":
				h.deletedBy, err = c.scanForDeletion(ctx, name, h.deletedBy)
				return h, err
			case change.Name == name:
				return h, nil
			case format.NameClass(change.Name) == class:
				earlier = min(earlier, change.EarlierDeletedBy)
			}
		}
		if earlier == h.deletedBy {
			return NameHistory{}, format.InObject(format.CatalogKey(earlier-1), format.Damaged("lacks a deletion that later slots speak of"))
		}
		h.deletedBy = earlier
	}
	return h, nil
}

func deletes(c format.CatalogChange) bool {
	return c.Action == format.DeleteTopic || c.Action == format.TrashTopic
}

// scanForDeletion is for format 1, whose deletions have no name. It reads the first so many slots.
func (c *Catalog) scanForDeletion(ctx context.Context, name string, count int64) (deletedBy int64, err error) {
	var named format.TopicID // ids begin at 1
	for from := int64(0); from < count; from += maxReadAhead {
		err := c.readPast(ctx, from, int(min(maxReadAhead, count-from)), func(slot *format.CatalogSlot) {
			for _, change := range slot.Changes {
				if change.Action == format.CreateTopic && change.Name == name {
					named = change.Topic
				} else if deletes(change) && change.Topic == named {
					deletedBy = slot.Slot + 1
				}
			}
		})
		if err != nil {
			return count, err
		}
	}
	return deletedBy, nil
}

// readPast reads slots that are known to exist.
func (c *Catalog) readPast(ctx context.Context, from int64, count int, visit func(*format.CatalogSlot)) error {
	read, err := c.readSlots(ctx, store.Live, from, count, func(slots []*format.CatalogSlot) error {
		for _, slot := range slots {
			visit(slot)
		}
		return nil
	})
	if err == nil && read < count {
		err = format.InObject(format.CatalogKey(from+int64(read)), format.Damaged("missing"))
	}
	return err
}

const epochsPerRange, epochRanges = 10_000, 100_000

// OfEarlierNamesake reports whether a client's leader epoch may be that of a deleted topic, given the partition's own.
func OfEarlierNamesake(asked, current int32) bool {
	return asked >= 0 && asked/epochsPerRange < current/epochsPerRange
}

// firstLeaderEpoch keeps a topic's leader epochs apart from those of its deleted namesakes, since a consumer knows a log only by its name
// and epochs. It is 0 if no name of its class has been deleted. The ranges wrap around, so a namesake may have had a higher one.
func (s *Snapshot) firstLeaderEpoch(name string) int32 {
	deletedBy := s.deletedBy[format.NameClass(name)]
	if deletedBy == 0 {
		return 0
	}
	return int32((deletedBy-1)%epochRanges+1) * epochsPerRange
}
