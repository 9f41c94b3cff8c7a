package format

import (
	"cmp"
	"slices"
)

const (
	// FewRoots is how many a lane can have before their memory matters more than the time to decode them.
	FewRoots = 1024
	// maxCompactRefs take a few microseconds to decode.
	maxCompactRefs = 32
)

// A KeptRoot is a [Root] as a lane keeps it in memory. That is either the root itself or, in a
// third of the memory, its refs as a checkpoint has them. It never changes, and a nil one is no root.
type KeptRoot struct {
	Partition Partition
	KeptFrom  int64

	// section has the refs, unless it is empty. rest has all else, and is nil if that is only the two fields above.
	section string
	rest    *Root
	refs    int32
	needs   Version // to read the section
}

// Keep is for one of so many roots of a lane.
func (r *Root) Keep(among int) *KeptRoot {
	kept := &KeptRoot{Partition: r.Partition, KeptFrom: r.KeptFrom, rest: r, refs: int32(len(r.Refs))}
	if among <= FewRoots || len(r.Refs) > maxCompactRefs {
		return kept
	}
	e := Encoder{Buf: make([]byte, 0, 48*len(r.Refs))}
	e.Section(Section{r.Partition, r.Refs})
	if d := NewDecoder(e.Buf); slices.Equal(d.Section().Refs, r.Refs) && d.Finish() == nil { // as it is unless the root is damaged
		kept.rest, kept.section, kept.needs = nil, string(e.Buf), e.needs
		if r.Rewrites > 0 || !r.Base.equal(Base{}) {
			kept.rest = &Root{Base: r.Base, Rewrites: r.Rewrites}
		}
	}
	return kept
}

// Root may make a new one at each call, so compare them with [Root.Equal].
func (k *KeptRoot) Root() *Root {
	if k == nil {
		return nil
	} else if k.section == "" {
		return k.rest
	}
	root := &Root{Partition: k.Partition, KeptFrom: k.KeptFrom, Refs: NewDecoder([]byte(k.section)).Section().Refs}
	if k.rest != nil {
		root.Base, root.Rewrites = k.rest.Base, k.rest.Rewrites
	}
	return root
}

// Refs counts those of the log.
func (k *KeptRoot) Refs() int {
	if k == nil {
		return 0
	}
	return int(k.refs)
}

// MemoryBytes is what its refs take.
func (k *KeptRoot) MemoryBytes() int64 {
	if k == nil {
		return 0
	}
	bytes := int64(len(k.section))
	if k.rest != nil {
		bytes += RefBytes * int64(cap(k.rest.Refs)+cap(k.rest.Base.Refs))
	}
	return bytes
}

// Equal takes nil roots too.
func (r *Root) Equal(other *Root) bool {
	return r == other || r != nil && other != nil && r.Partition == other.Partition && r.KeptFrom == other.KeptFrom &&
		r.Rewrites == other.Rewrites && slices.Equal(r.Refs, other.Refs) && r.Base.equal(other.Base)
}

func (b Base) equal(other Base) bool {
	return b.Version == other.Version && b.End == other.End && slices.Equal(b.Refs, other.Refs) && slices.Equal(b.Notes, other.Notes)
}

func (e *Encoder) keptRoot(k *KeptRoot) {
	if k.section == "" {
		e.Root(k.rest)
		return
	}
	e.Buf, e.needs = append(e.Buf, k.section...), max(e.needs, k.needs)
	e.Uint(uint64(k.KeptFrom))
}

func (d *Decoder) keptRoots() []*KeptRoot {
	count := NewDecoder(d.rest).Len()
	return DecodeList(d, func(d *Decoder) *KeptRoot { return d.Root().Keep(count) })
}

// taggedKeptRoots is [taggedRoots] for a checkpoint.
func taggedKeptRoots(tag uint64, roots []*KeptRoot) tagged {
	return taggedBases(tag, len(roots), func(i int) *Root { return roots[i].rest }, func(i int) *Root {
		roots[i].rest = cmp.Or(roots[i].rest, new(Root))
		return roots[i].rest
	})
}
