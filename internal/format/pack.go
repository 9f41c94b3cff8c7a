package format

import (
	"cmp"
	"fmt"
	"math"
	"strings"
)

// A PackID names a pack. Only the owner of an epoch writes that epoch's packs, and it numbers
// them in the order in which it announces them, so a zombie's pack never replaces another's.
type PackID struct {
	Lane   LaneID
	Epoch  Epoch
	Number int64
}

// PackPrefixes is how many prefixes a lane's packs are spread over. S3 throttles by prefix, and
// a replay reads neighbouring packs at once.
const PackPrefixes = 16

// PacksPrefix begins the key of every pack of a lane.
func PacksPrefix(lane LaneID) string { return fmt.Sprintf("packs/%05d/", lane) }

// Key is packs/LANE/SPREAD/EPOCH-NUMBER.
func (id PackID) Key() string {
	return fmt.Sprintf("%s%x/%010d-%012d", PacksPrefix(id.Lane), id.Number%PackPrefixes, id.Epoch, id.Number)
}

// ParsePackKey is the inverse of [PackID.Key].
func ParsePackKey(key string) (id PackID, ok bool) {
	var spread int
	_, err := fmt.Sscanf(strings.ReplaceAll(key, "/", " "), "packs %d %x %d-%d", &id.Lane, &spread, &id.Epoch, &id.Number)
	return id, err == nil && id.Key() == key
}

// SparseKey is that of the hint that a pack is mostly dead.
func (id PackID) SparseKey() string { return SparsePrefix + id.Key() }

// ParseSparseKey is the inverse of [PackID.SparseKey].
func ParseSparseKey(key string) (id PackID, ok bool) {
	return ParsePackKey(strings.TrimPrefix(key, SparsePrefix))
}

// SparseHint is all that is in one: its key says the rest.
func SparseHint() []byte {
	e := Begin(KindSparse, 0)
	e.uses(Compaction)
	return e.Object()
}

// Compare orders the packs of one lane by age.
func (id PackID) Compare(other PackID) int {
	return cmp.Or(cmp.Compare(id.Lane, other.Lane), cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Number, other.Number))
}

func (e *Encoder) PackID(id PackID) {
	e.Lane(id.Lane)
	e.Uint(uint64(id.Epoch))
	e.Uint(uint64(id.Number))
}

func (d *Decoder) PackID() PackID { return PackID{d.Lane(), d.Epoch(), d.Uint62()} }

// A Pack is the header of a pack:
//
//	+------+-----------------------+-----------+-----+------+------+
//	| head | section               | section   | ... | page | page |
//	|      | chunk | chunk | chunk | chunk     |     |      |      |
//	+------+-----------------------+-----------+-----+------+------+
//
// A section is one partition's consecutive batches, and the sections are in partition order.
// A chunk is the least that can be read alone: whole batches, under one checksum, which unlike
// a batch's own covers the base offsets. The head lists the chunks. One may be a [StandIn].
//
// Index pages ride at the end of the pack whose section filled them. They cost no objects of
// their own, and need no collection of their own: see [Ref].
type Pack struct {
	ID PackID
	// Stamp is a time, in milliseconds by the store's clock, before which every event in the
	// pack had been appended.
	Stamp int64
	// Floor is 0 unless the clocks disagreed when Stamp was given, which may then lie far ahead. It is the earliest of them.
	Floor    int64
	Sections []Section
	// Ages are those of each section's events that are older than Stamp says, in order.
	Ages map[Partition][]Age
	// Aborts are those whose markers are in each section.
	Aborts map[Partition][]Abort
	// Merged says that some chunk has a merged batch, whose rows follow it there.
	Merged bool
}

// A Section is consecutive refs of one partition: chunks in a pack's head, and sections or
// pages in a page.
type Section struct {
	Partition Partition
	Refs      []Ref
}

// Head encodes the pack's head. Of each chunk it keeps the offsets, length, checksum and
// timestamp; the rest follows from its place.
func (p *Pack) Head() []byte {
	e := Begin(KindPack, 64*len(p.Sections))
	e.PackID(p.ID)
	e.Int(p.Stamp)
	EncodeList(e, p.Sections, func(e *Encoder, s Section) {
		e.Partition(s.Partition)
		e.Uint(uint64(s.Refs[0].Base))
		EncodeList(e, s.Refs, func(e *Encoder, chunk Ref) {
			e.Uint(uint64(chunk.End - chunk.Base))
			e.Uint(uint64(chunk.Length))
			e.Checksum(chunk.Checksum)
			e.Int(chunk.MaxTimestamp)
		})
	})
	e.tagged(p.tagged())
	return e.Object()
}

func (p *Pack) tagged() []tagged {
	return []tagged{
		taggedAborts(20, p), taggedAges(41, p), taggedValue(45, Compaction, &p.Floor, (*Encoder).Int, (*Decoder).Int),
		taggedValue(46, MergedBatches, &p.Merged, (*Encoder).Bool, (*Decoder).Bool),
	}
}

// DecodePack reads a pack's head. The body may be missing.
func DecodePack(object []byte) (*Pack, error) {
	d, err := Unwrap(object, KindPack)
	if err != nil {
		return nil, err
	}
	_, headBytes, _ := Peek(object)
	p := &Pack{ID: d.PackID(), Stamp: d.Int()}
	chunk := Ref{Level: ChunkLevel, Pack: p.ID, Stamp: p.Stamp, Length: int64(headBytes)}
	p.Sections = DecodeList(d, func(d *Decoder) Section {
		partition := d.Partition()
		chunk.End = d.Uint62()
		return Section{partition, DecodeList(d, func(d *Decoder) Ref {
			chunk = d.chunkAfter(chunk)
			return chunk
		})}
	})
	d.tagged(p.tagged())
	for i, s := range p.Sections {
		if len(s.Refs) == 0 || i > 0 && p.Sections[i-1].Partition.Compare(s.Partition) >= 0 {
			d.Fail("the section of %v is empty or out of order", s.Partition)
		}
	}
	return p, d.Finish()
}

func (d *Decoder) chunkAfter(before Ref) Ref {
	chunk := before
	chunk.Base, chunk.At = before.End, before.At+before.Length
	chunk.End = chunk.Base + d.Uint62()
	chunk.Length = int64(d.Uint31())
	chunk.Bytes = chunk.Length
	chunk.Checksum = d.Checksum()
	chunk.MaxTimestamp = d.Int()
	if chunk.End <= chunk.Base || chunk.End > math.MaxInt64/2 || chunk.Length == 0 {
		d.Fail("a chunk of %d bytes holds offsets %d to %d", chunk.Length, chunk.Base, chunk.End)
	}
	return chunk
}

// Upkeep is the records in a segment that move events into packs and give them up, and that move
// partitions and shards between lanes.
type Upkeep struct {
	// Bases take effect first. A base's new pack also has a notice in Packs, with no entries.
	Bases []BaseNotice
	Packs []PackNotice
	// SetAside are segments for whose runs the packs have stand-ins. They are never collected.
	SetAside []Position
	Trims    []Trim
	Spills   []SpillNotice
	// SweptTo, if Swept, is the key after which the sweep for dead packs goes on. A sweep of a
	// large lane takes hours, and would never end if each owner began again.
	Swept   bool
	SweptTo string
	// Raise adds one to the leader epoch of every partition on the lane, from the next segment on.
	Raise bool

	// The rest are for moves, and take effect in this order. LetGo releases the roots of departed
	// partitions, and Finished names the outgoing release, once that has been adopted.
	// Copies replace those roots with later versions.
	LetGo     []Trim
	Copies    []*Root
	Finished  *LaneSlot
	Release   *Release
	Adoptions []Adoption
	// Legacies go with a release, an adoption or a hand-over.
	Legacies []Legacy
}

func (e *Encoder) upkeep(u Upkeep) {
	EncodeList(e, u.Packs, (*Encoder).PackNotice)
	EncodeList(e, u.SetAside, (*Encoder).Position)
	EncodeList(e, u.Trims, (*Encoder).Trim)
	e.Bool(u.Swept)
	e.Text(u.SweptTo)
	EncodeList(e, u.LetGo, (*Encoder).Trim)
	encodeOptional(e, u.Finished, (*Encoder).laneSlot)
	encodeOptional(e, u.Release, (*Encoder).release)
	EncodeList(e, u.Adoptions, (*Encoder).adoption)
}

func (d *Decoder) upkeep() Upkeep {
	return Upkeep{
		Packs:     DecodeList(d, (*Decoder).PackNotice),
		SetAside:  DecodeList(d, (*Decoder).Position),
		Trims:     DecodeList(d, (*Decoder).Trim),
		Swept:     d.Bool(),
		SweptTo:   d.Text(),
		LetGo:     DecodeList(d, (*Decoder).Trim),
		Finished:  decodeOptional(d, (*Decoder).laneSlot),
		Release:   decodeOptional(d, (*Decoder).release),
		Adoptions: DecodeList(d, (*Decoder).adoption),
	}
}

// A PackNotice commits a pack that is already in the store.
type PackNotice struct {
	Pack    PackID
	Entries []PackEntry
}

// A PackEntry becomes a ref of a partition's root, in place of any that it overlaps: the newest,
// unless the pack is a rewrite. It is the partition's section, or a page above that section.
type PackEntry struct {
	Partition Partition
	Ref       Ref
}

func (e *Encoder) PackNotice(n PackNotice) {
	e.PackID(n.Pack)
	var before Ref
	EncodeList(e, n.Entries, func(e *Encoder, entry PackEntry) {
		e.Partition(entry.Partition)
		e.ref(entry.Ref, before)
		before = entry.Ref
	})
}

func (d *Decoder) PackNotice() PackNotice {
	var before Ref
	return PackNotice{d.PackID(), DecodeList(d, func(d *Decoder) PackEntry {
		entry := PackEntry{d.Partition(), d.ref(before)}
		before = entry.Ref
		return entry
	})}
}

// A Trim gives up a partition's oldest events. Neither of its
// marks ever moves back.
type Trim struct {
	Partition Partition
	// Start is the first offset that clients may read.
	Start int64
	// KeptFrom is the first offset that keeps its pack alive. It follows Start, in steps small
	// enough that the owner can delete what each one frees.
	KeptFrom int64
	Gap      Gap
	OpenGap  *OpenGap
}

func (e *Encoder) Trim(t Trim) {
	e.Partition(t.Partition)
	e.Uint(uint64(t.Start))
	e.Uint(uint64(t.KeptFrom))
}

func (d *Decoder) Trim() Trim {
	t := Trim{Partition: d.Partition(), Start: d.Uint62()}
	t.KeptFrom = int64(d.UintUpTo(uint64(t.Start)))
	return t
}
