package archive

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
)

// MaxFreedPacks bounds the packs that one round of trims may free.
const MaxFreedPacks = 256

// A freeing is the packs that one round of trims frees. Of a backlog it takes the oldest, whichever partitions they are met in.
// A pack dies only once all its partitions have passed it, so one that ran ahead of the others would have heads read in vain.
type freeing struct {
	room  int
	packs []agedPack // the oldest first
	has   map[format.PackID]bool
	// ousted says that a pack has given way to an older one, after some partition had passed it.
	ousted bool
	// final says that no more will.
	final bool
}

// An agedPack sorts after those that a partition has before it, even if clocks disagreed. So some partition can always pass the first.
type agedPack struct {
	stamp int64
	id    format.PackID
}

func (p agedPack) compare(q agedPack) int {
	return cmp.Or(cmp.Compare(p.stamp, q.stamp), p.id.Compare(q.id))
}

// then is the pack of a partition's next section.
func (p agedPack) then(section format.Ref) agedPack {
	next := agedPack{max(p.stamp, section.Stamp), section.Pack}
	if next.compare(p) < 0 {
		next.stamp++
	}
	return next
}

// take reports whether a pack is among those freed.
func (f *freeing) take(pack agedPack) bool {
	if f.has[pack.id] {
		return true
	}
	place, _ := slices.BinarySearchFunc(f.packs, pack, agedPack.compare)
	if len(f.packs) == f.room {
		if place == f.room || f.final {
			return false
		}
		delete(f.has, f.packs[f.room-1].id)
		f.packs, f.ousted = f.packs[:f.room-1], true
	}
	f.packs, f.has[pack.id] = slices.Insert(f.packs, place, pack), true
	return true
}

// free passes the sections that end by start, for as long as their packs are freed.
// A page that cannot be read is passed whole, which leaves the packs below it to a sweep.
// With none left it goes on to start itself, which the lanes that a partition has left learn in no other way.
func (w *walk) free(root *format.Root, start int64, freed *freeing) (keptFrom int64) {
	keptFrom = root.KeptFrom
	var last agedPack
	full := false
	done := w.visit(root, keptFrom, func(ref format.Ref) step {
		switch {
		case max(ref.Base, keptFrom) >= start:
			return stop
		case ref.Level > format.SectionLevel && ref.End <= start && w.unreadable(root.Partition, ref):
			keptFrom = ref.End
			return pass
		case ref.Level > format.SectionLevel:
			return enter
		case ref.End > start:
			return stop
		}
		if last = last.then(ref); !freed.take(last) {
			full = true
			return stop
		}
		keptFrom = ref.End
		return pass
	})
	if done && !full {
		keptFrom = max(keptFrom, min(start, root.End()))
	}
	return keptFrom
}
