package format

// A Base is the cleaned beginning of a compacted partition: each key's last event before End. It never changes.
//
//	| pack | pack | pack |  log ...
//	                    End
//
// Its batches cover the gaps between their events, so they meet end to end as the log's do. Its last offset always has a record.
type Base struct {
	// Version rises with every change that a pass makes.
	Version int64
	End     int64
	// Refs are the one section of each pack. A pass may stop inside a pack that it is replacing, so a ref can begin
	// before the last has ended. It counts only from there, as the log's first counts only from End.
	Refs []Ref
	// Notes cover every tombstone in it, in order.
	Notes []Note
}

// A Note says that the tombstones before End were in the base by a time of the store's clock.
// Its Stamp is 0 until a later notice gives one, since no notice knows when it will be committed.
type Note struct{ End, Stamp int64 }

// Spent is the Stamp of a tombstone that has had its time, and stays only because it is the base's last record.
const Spent = 1

// A BaseNotice gives a partition the next version of its base.
type BaseNotice struct {
	Partition Partition
	Base      Base
}

// CleanTo is where the base ends and the log begins. It is 0 unless the partition has been cleaned.
func (r *Root) CleanTo() int64 {
	if r == nil {
		return 0
	}
	return r.Base.End
}

// LogFrom is the first offset that keeps one of the log's packs alive.
func (r *Root) LogFrom() int64 {
	if r == nil {
		return 0
	}
	return max(r.KeptFrom, r.Base.End)
}

// Version rises whenever a pack of a lane that the partition has left may have died before the start passed it.
func (r *Root) Version() int64 {
	if r == nil {
		return 0
	}
	return r.Base.Version + r.Rewrites
}

// NewerThan reports whether a lane that the partition has left should give up its root for this one.
// Offsets cannot tell: a partition may come back, and be cleaned again over the same range.
func (r *Root) NewerThan(other *Root) bool { return r.Version() > other.Version() }

func (e *Encoder) base(b Base) {
	e.Uint(uint64(b.Version))
	e.Uint(uint64(b.End))
	var before Ref
	EncodeList(e, b.Refs, func(e *Encoder, r Ref) {
		e.ref(r, before)
		before = r
	})
	EncodeList(e, b.Notes, func(e *Encoder, n Note) {
		e.Uint(uint64(n.End))
		e.Uint(uint64(n.Stamp))
	})
}

func (d *Decoder) base() Base {
	b := Base{Version: d.Uint62(), End: d.Uint62()}
	var before Ref
	b.Refs = DecodeList(d, func(d *Decoder) Ref {
		r := d.ref(before)
		if r.Level != SectionLevel || r.End <= before.End || r.End > b.End {
			d.Fail("a base that ends at %d has a ref of level %d up to %d, after one up to %d", b.End, r.Level, r.End, before.End)
		}
		before = r
		return r
	})
	b.Notes = DecodeList(d, func(d *Decoder) Note { return Note{int64(d.UintUpTo(uint64(b.End))), d.Uint62()} })
	return b
}

func (e *Encoder) baseNotice(n BaseNotice) {
	e.Partition(n.Partition)
	e.base(n.Base)
}

func (d *Decoder) baseNotice() BaseNotice { return BaseNotice{d.Partition(), d.base()} }

// taggedRoots has what format 1 lacks of each root that an object holds. Some of those may be nil.
func taggedRoots(tag uint64, roots []*Root) tagged {
	root := func(i int) *Root { return roots[i] }
	return taggedBases(tag, len(roots), root, root)
}

// taggedBases is for so many roots. Each may be read, and is changed if the object has more of it.
func taggedBases(tag uint64, roots int, read, change func(i int) *Root) tagged {
	field := taggedSome(tag, roots, func(i int) bool { return read(i).Version() > 0 },
		func(e *Encoder, i int) {
			e.base(read(i).Base)
			e.Uint(uint64(read(i).Rewrites))
		},
		func(d *Decoder, i int) {
			root := change(i)
			if root == nil {
				d.Fail("a base for a partition that has no root")
				return
			}
			root.Base, root.Rewrites = d.base(), d.Uint62()
		})
	field.feature = Compaction
	return field
}

// taggedCopies has whole roots.
func taggedCopies(tag uint64, roots *[]*Root) tagged {
	return taggedList(tag, Compaction, roots, func(e *Encoder, r *Root) {
		e.Root(r)
		e.base(r.Base)
		e.Uint(uint64(r.Rewrites))
	}, func(d *Decoder) *Root {
		r := d.Root()
		r.Base, r.Rewrites = d.base(), d.Uint62()
		return r
	})
}

// movedRoots are those in a segment's parcels.
func (u *Upkeep) movedRoots() (roots []*Root) {
	add := func(parcel Parcel) {
		for _, moved := range parcel.Partitions {
			roots = append(roots, moved.Root)
		}
	}
	if u.Release != nil {
		add(u.Release.Parcel)
	}
	for _, adoption := range u.Adoptions {
		add(adoption.Parcel)
	}
	return roots
}
