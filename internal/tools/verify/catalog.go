package verify

import (
	"bytes"
	"maps"
	"slices"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// listCatalog lists the slots that have not been read. A listing is not of one moment, so it may have a
// slot and lack an earlier one. A second, which begins when both are there, cannot.
func (a *audit) listCatalog() []store.Object {
	after := ""
	if a.catalogSlots > 0 {
		after = format.CatalogKey(a.catalogSlots - 1)
	}
	slots := a.listAfter(format.CatalogPrefix, after)
	if n := int64(len(slots)); n > 0 && slots[n-1].Key != format.CatalogKey(a.catalogSlots+n-1) {
		return slices.DeleteFunc(a.listAfter(format.CatalogPrefix, after), func(o store.Object) bool { return o.Key > slots[n-1].Key })
	}
	return slots
}

// checkCatalog folds the slots up to the first of which there is no sound copy, and checks the rest alone.
// It compares each checkpoint with the fold as that passes it.
func (a *audit) checkCatalog(slots, copies, checkpoints []store.Object) {
	unmatched := a.readCatalogCheckpoints(checkpoints)
	next, limit := a.catalogSlots, a.catalogSlots+int64(len(slots)+len(copies))+maxMissingNamed
	for key, data := range a.readWithCopies(slots, copies, format.KindCatalog) {
		for ; format.CatalogKey(next) < key && next < limit; next++ {
			a.problem(format.CatalogKey(next), errMissing)
		}
		slot, err := format.DecodeCatalogSlot(data)
		if err == nil && a.catalog.Slots() == next {
			var folded *catalog.Snapshot
			if folded, err = a.catalog.With(slot); err == nil {
				a.catalog = folded
				a.matchCatalogCheckpoint(unmatched)
			}
		}
		a.problem(key, err)
		next++
	}
	if a.catalogSlots = next; a.catalog.Slots() == next && !a.isUnserved(format.CatalogKey(next)) { // or else the fold stopped at a slot that has been named
		for _, key := range slices.Sorted(maps.Keys(unmatched)) {
			a.problem(key, format.Damaged("is past the end of the catalog, whose slot %d may be lost", next))
		}
	}
}

// readCatalogCheckpoints returns those that decode, by key.
func (a *audit) readCatalogCheckpoints(objects []store.Object) map[string][]byte {
	sound := map[string][]byte{}
	for key, data := range a.read(objects) {
		_, err := format.DecodeCatalogCheckpoint(data)
		if a.problem(key, err); err == nil {
			sound[key] = data
		}
	}
	return sound
}

func (a *audit) matchCatalogCheckpoint(unmatched map[string][]byte) {
	key := format.CatalogCheckpointKey(a.catalog.Slots())
	if stored, found := unmatched[key]; found && !bytes.Equal(stored, a.catalog.Checkpoint().Encode()) {
		a.problem(key, format.Damaged("is not what the catalog's slots fold to: delete it"))
	}
	delete(unmatched, key)
}
