// Package archive keeps a lane's history: its packs, the index over them, and what reads and
// retires them.
//
// It promises that a packed event stays readable at its offset until a committed trim passes it,
// that finding one takes four round trips at two million packs if the roots have room, and that bytes which are not
// what was written are an error that names their key.
//
// In a compacted topic, a [Pass] may also drop an event that a later one of its key supersedes.
//
// [History] is pure, and part of a lane's state. [Packer], [Keeper] and Pass are sequential procedures
// over a store.Client, which return records for the lane to commit and delete only what a
// committed History calls dead. [Reader] serves old data from memory of its own.
package archive

import (
	"maps"
	"slices"
	"sort"

	"driftlog/internal/format"
)

// after returns the refs that hold offset or later ones.
func after(refs []format.Ref, offset int64) []format.Ref {
	return refs[sort.Search(len(refs), func(i int) bool { return refs[i].End > offset }):]
}

// before returns the refs that hold only earlier offsets.
func before(refs []format.Ref, offset int64) []format.Ref {
	return refs[:len(refs)-len(after(refs, offset))]
}

// replace returns a copy of refs with ref in place of any that it overlaps.
func replace(refs []format.Ref, ref format.Ref) []format.Ref {
	return slices.Concat(before(refs, ref.Base), []format.Ref{ref}, after(refs, ref.End))
}

// A History is the fold of a lane's pack notices and trims. The zero History is empty.
type History struct {
	roots map[format.Partition]*format.Root
	// next is after every pack that has been announced. A pack of this lane that sorts before
	// it is either in the index or never will be.
	next format.PackID
}

// Root returns a partition's root, or nil.
func (h *History) Root(p format.Partition) *format.Root { return h.roots[p] }

// Roots returns every root, in partition order.
func (h *History) Roots() []*format.Root {
	return slices.SortedFunc(maps.Values(h.roots), func(a, b *format.Root) int { return a.Partition.Compare(b.Partition) })
}

// Snapshot returns a History that later folding does not change. It copies a pointer a partition.
func (h *History) Snapshot() *History { return &History{roots: maps.Clone(h.roots), next: h.next} }

// AddPack folds a notice. Entries are skipped unless held says that their partition still exists.
func (h *History) AddPack(notice format.PackNotice, held func(format.Partition) bool) {
	h.next = notice.Pack
	h.next.Number++
	for _, entry := range notice.Entries {
		root := h.edit(entry.Partition)
		if held(entry.Partition) && entry.Ref.End > root.LogFrom() {
			root.Refs = replace(root.Refs, entry.Ref)
			h.Adopt(root)
		}
	}
}

// Free folds a trim's second mark.
func (h *History) Free(p format.Partition, offset int64) {
	if root := h.edit(p); offset > root.KeptFrom {
		root.KeptFrom = offset
		h.keep(root)
	}
}

// keep adopts a root, less the refs that keep nothing alive.
func (h *History) keep(root *format.Root) {
	root.Refs, root.Base.Refs = after(root.Refs, root.LogFrom()), after(root.Base.Refs, root.KeptFrom)
	h.Adopt(root)
}

// Drop forgets a partition. The packs that only it needed are left to the sweep.
func (h *History) Drop(p format.Partition) { delete(h.roots, p) }

// Adopt makes root its partition's.
func (h *History) Adopt(root *format.Root) {
	if h.roots == nil {
		h.roots = map[format.Partition]*format.Root{}
	}
	h.roots[root.Partition] = root
}

// edit returns a copy of a partition's root.
func (h *History) edit(p format.Partition) *format.Root {
	root := format.Root{Partition: p}
	if old := h.roots[p]; old != nil {
		root = *old
	}
	return &root
}

// Save returns what a checkpoint keeps of h.
func (h *History) Save() format.History { return format.History{Roots: h.Roots(), NextPack: h.next} }

// Restore is the inverse of [History.Save].
func Restore(saved format.History) History {
	h := History{next: saved.NextPack}
	for _, root := range saved.Roots {
		h.Adopt(root)
	}
	return h
}
