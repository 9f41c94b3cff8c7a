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
//
// A pack is read in chunks. Index pages ride inside the packs, and a partition's whole history hangs from one small root in the
// lane's state. Retention goes by the store's clock, and a pack that is mostly dead is rewritten. If a segment cannot be read
// back, the pack has a stand-in for its batches, and the segment is kept for as long as its events are
// (journal/lost-segments.md). Reads of old data give way to live traffic when the store throttles or the network is full.
//
// A compacted partition has a base before its log: a flat list of packs with each key's last event. A pass maps the keys of the
// log, and then replaces the base one pack at a time, oldest first, so it can stop anywhere and no deleted key comes back. Each
// step is a record in the chain, with a version. A lane that the partition has left copies a higher version, and so learns
// which of its packs are dead (journal/compaction.md).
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
	// refs and memoryBytes are sums over those.
	refs, memoryBytes int64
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

// MemoryBytes is about what h takes.
func (h *History) MemoryBytes() int64 {
	const entryBytes = 96
	return h.memoryBytes + entryBytes*int64(len(h.roots))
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
	h.count(h.roots[p], -1)
	delete(h.roots, p)
}

// Adopt makes root its partition's.
func (h *History) Adopt(root *format.Root) { h.put(root.Keep(len(h.roots))) }

func (h *History) put(root *format.KeptRoot) {
	if h.roots == nil {
		h.roots = map[format.Partition]*format.KeptRoot{}
	}
	h.count(h.roots[root.Partition], -1)
	h.count(root, +1)
	h.roots[root.Partition] = root
}

func (h *History) count(root *format.KeptRoot, times int64) {
	h.refs, h.memoryBytes = h.refs+times*int64(root.Refs()), h.memoryBytes+times*root.MemoryBytes()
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
