package format

import (
	"math"
	"unsafe"
)

// A Level is a ref's height in a partition's index.
type Level uint8

const (
	// ChunkLevel refs point at batches.
	ChunkLevel Level = 0
	// SectionLevel refs point at a pack's head, which lists the partition's chunks there.
	SectionLevel Level = 1
	// Higher refs point at a page, which lists refs of the level below. Its last may be lower still.
	maxLevel Level = 15
)

// A Ref is an edge of a partition's index: it says where some bytes are, and sums up the events
// that they lead to.
//
//	root:  [ page² page² | page page page | section section ]     in the checkpoint
//	page:  [ up to 128 refs of the level below ]                  at the end of a pack
//	head:  [ chunk chunk chunk ]                                  at the start of a pack
//
// A page lies in the same pack as a section below it: the last, unless the pack is a rewrite. So a
// pack is needed exactly as long as something on the way down to one of its sections is in it.
// With pages as objects of their own, each partition would add objects, puts and orphans.
//
// A ref names its pack's lane, so a root means the same on whichever lane it is.
type Ref struct {
	Level Level
	// Merges is how many times a section has been copied into a larger pack.
	Merges uint8
	// Checksum covers the Length bytes that start At that far into Pack.
	Checksum   uint32
	Pack       PackID
	At, Length int64

	// The events have offsets from Base up to, but not including, End.
	Base, End int64
	// Bytes is the size of their batches.
	Bytes int64
	// MaxTimestamp is the greatest that their producers gave them.
	MaxTimestamp int64
	// Stamp is the greatest [Pack.Stamp] among them.
	Stamp int64
	// AbortReach is how far before End the earliest of the aborts begins whose markers are among them. It is 0 if there are none.
	AbortReach int64
}

// RefBytes is what a Ref takes in memory.
const RefBytes = int64(unsafe.Sizeof(Ref{}))

// reachFlag says that a stored ref has an AbortReach. It takes a bit that Merges never needs.
const reachFlag = 0x8

// Check returns an error unless data is what r points at.
func (r Ref) Check(data []byte) error {
	if int64(len(data)) != r.Length || Checksum(data) != r.Checksum {
		return InObject(r.Pack.Key(), Damaged("wrong checksum in bytes %d to %d, for offsets %d to %d", r.At, r.At+r.Length, r.Base, r.End-1))
	}
	return nil
}

// ref writes most fields as a difference from the ref before, which halves a checkpoint.
// Differences may overflow; so do the sums that undo them.
func (e *Encoder) ref(r, before Ref) {
	if nibbles := byte(r.Level)<<4 | r.Merges; r.AbortReach == 0 {
		e.Raw([]byte{nibbles})
	} else {
		e.uses(Transactions)
		e.Raw([]byte{nibbles | reachFlag})
		e.Uint(uint64(r.AbortReach))
	}
	e.Checksum(r.Checksum)
	e.Lane(r.Pack.Lane)
	e.Uint(uint64(r.Pack.Epoch))
	e.Int(r.Pack.Number - before.Pack.Number)
	e.Uint(uint64(r.At))
	e.Uint(uint64(r.Length))
	e.Int(r.Base - before.End)
	e.Uint(uint64(r.End - r.Base))
	e.Uint(uint64(r.Bytes))
	e.Int(r.MaxTimestamp - before.MaxTimestamp)
	e.Int(r.Stamp - before.Stamp)
}

func (d *Decoder) ref(before Ref) (r Ref) {
	nibbles := d.Raw(1)[0]
	if r.Level, r.Merges = Level(nibbles>>4), nibbles&(reachFlag-1); nibbles&reachFlag != 0 {
		r.AbortReach = d.Uint62()
	}
	r.Checksum = d.Checksum()
	r.Pack = PackID{d.Lane(), d.Epoch(), before.Pack.Number + d.Int()}
	r.At, r.Length = d.Uint62(), int64(d.Uint31())
	r.Base = before.End + d.Int()
	r.End = r.Base + d.Uint62()
	r.Bytes = d.Uint62()
	r.MaxTimestamp = before.MaxTimestamp + d.Int()
	r.Stamp = before.Stamp + d.Int()
	if r.Level == ChunkLevel || r.Level == maxLevel || r.Pack.Number < 0 || r.Length == 0 ||
		r.Base < 0 || r.End <= r.Base || r.End > math.MaxInt64/2 {
		d.Fail("an impossible ref, of level %d, to offsets %d to %d", r.Level, r.Base, r.End)
	}
	return r
}

// Section writes refs to sections and pages.
func (e *Encoder) Section(s Section) {
	e.Partition(s.Partition)
	var before Ref
	EncodeList(e, s.Refs, func(e *Encoder, r Ref) {
		e.ref(r, before)
		before = r
	})
}

func (d *Decoder) Section() Section {
	var before Ref
	return Section{d.Partition(), DecodeList(d, func(d *Decoder) Ref {
		r := d.ref(before)
		if r.Base < before.End {
			d.Fail("offset %d follows %d", r.Base, before.End)
		}
		before = r
		return r
	})}
}

// EncodePage returns an index page, which has an envelope of its own although it is in a pack.
func EncodePage(s Section) []byte {
	e := Begin(KindIndexPage, 32*len(s.Refs))
	e.Section(s)
	return e.Object()
}

func DecodePage(page []byte) (Section, error) {
	d, err := Unwrap(page, KindIndexPage)
	if err != nil {
		return Section{}, err
	}
	s := d.Section()
	if len(s.Refs) == 0 {
		d.Fail("an empty page")
	}
	return s, d.Finish()
}

// A Root is the top of one partition's index, and all that is needed to read its packs.
// It never changes. A nil Root is an empty one.
type Root struct {
	Partition Partition
	// KeptFrom is the first offset that keeps its pack alive. Whatever ends at or before it may
	// have been deleted, although pages still point there.
	KeptFrom int64
	// Refs are in offset order, the tallest first. They have gaps only before the log's start.
	Refs []Ref
	// Base is empty unless the partition has been compacted. Refs are then only the log after it.
	Base Base
	// Rewrites counts the times that a lane has replaced refs which the partition had when it came there.
	Rewrites int64
}

// End is the offset after the last packed event, or KeptFrom if that is later.
func (r *Root) End() int64 {
	switch {
	case r == nil:
		return 0
	case len(r.Refs) == 0:
		return r.LogFrom()
	}
	return r.Refs[len(r.Refs)-1].End
}

// A History is the part of a checkpoint that leads to a lane's packs.
type History struct {
	Roots []*KeptRoot
	// NextPack is after every pack that has been announced.
	NextPack PackID
}

func (e *Encoder) Root(r *Root) {
	e.Section(Section{r.Partition, r.Refs})
	e.Uint(uint64(r.KeptFrom))
}

func (d *Decoder) Root() *Root {
	s := d.Section()
	return &Root{Partition: s.Partition, Refs: s.Refs, KeptFrom: d.Uint62()}
}

func (e *Encoder) History(h History) {
	EncodeList(e, h.Roots, (*Encoder).keptRoot)
	e.PackID(h.NextPack)
}

func (d *Decoder) History() History { return History{d.keptRoots(), d.PackID()} }
