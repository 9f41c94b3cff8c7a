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
	roots map[format.Partition]*format.KeptRoot
	refs  int64 // in those
	// next is after every pack that has been announced. A pack of this lane that sorts before
	// it is either in the index or never will be.
	next format.PackID
}

// Root returns a partition's root, or nil. In a wide lane it decodes one at each call.
func (h *History) Root(p format.Partition) *format.Root { return h.roots[p].Root() }

// Partitions are those that have roots, in order.
func (h *History) Partitions() []format.Partition { return format.SortedPartitions(h.roots) }

// Roots are theirs. A node must not hold all of a wide lane's at once.
func (h *History) Roots() (roots []*format.Root) {
	for _, p := range h.Partitions() {
		roots = append(roots, h.Root(p))
	}
	return roots
}

// Snapshot returns a History that later folding does not change. It shares the roots.
func (h *History) Snapshot() *History {
	snapshot := *h
	snapshot.roots = maps.Clone(h.roots)
	return &snapshot
}

// NextPack is after every pack that has been announced.
func (h *History) NextPack() format.PackID { return h.next }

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
func (h *History) Drop(p format.Partition) {
	h.refs -= int64(h.roots[p].Refs())
	delete(h.roots, p)
}

// Adopt makes root its partition's.
func (h *History) Adopt(root *format.Root) { h.put(root.Keep(len(h.roots))) }

func (h *History) put(root *format.KeptRoot) {
	if h.roots == nil {
		h.roots = map[format.Partition]*format.KeptRoot{}
	}
	h.refs += int64(root.Refs() - h.roots[root.Partition].Refs())
	h.roots[root.Partition] = root
}

// edit returns a copy of a partition's root.
func (h *History) edit(p format.Partition) *format.Root {
	root := format.Root{Partition: p}
	if old := h.Root(p); old != nil {
		root = *old
	}
	return &root
}

// Save returns what a checkpoint keeps of h.
func (h *History) Save() format.History {
	saved := format.History{NextPack: h.next}
	saved.Roots = slices.Grow(saved.Roots, len(h.roots))
	for _, p := range h.Partitions() {
		saved.Roots = append(saved.Roots, h.roots[p])
	}
	return saved
}

// Restore is the inverse of [History.Save].
func Restore(saved format.History) History {
	h := History{next: saved.NextPack}
	if len(saved.Roots) > 0 {
		h.roots = make(map[format.Partition]*format.KeptRoot, len(saved.Roots))
	}
	for _, root := range saved.Roots {
		h.put(root)
	}
	return h
}
