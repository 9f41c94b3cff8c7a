package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A pass cleans one partition. It maps each key in a range of the log to its last offset. Then it copies the base and that
// range, less what the map supersedes, and commits a new version of the base for each pack. It may stop for good at any step:
//
//   - It replaces the oldest first, so no older value ever lies before a tombstone in the base, and the tombstone can go later.
//   - What it drops has a later event that is committed, in the base or in the log, so each key's last value stays.
//   - It keeps the record at the range's last offset, even a marker or a spent tombstone. Some clients only get as far as they see records.
//
// journal/compaction.md has all the rules.

const (
	// maxBasePackBytes is what a takeover or a move can waste, and how long a pass keeps the turn to pack.
	maxBasePackBytes = 32 << 20
	// maxBaseRefs keeps a base far within a notice and a parcel. It is a terabyte or more.
	maxBaseRefs = 1 << 16
	// maxMapReads is how many times over a pass fills its room for reading before it commits anything, unless the base is larger.
	// A long log of few keys never fills the map, and owners that come and go might each read it in vain.
	// It also bounds how long one backlog keeps the node's other partitions waiting for their passes.
	maxMapReads = 16
)

// ErrOvertaken ends a pass whose partition has left the lane, or has been given another base or other settings. It is no failure.
var ErrOvertaken = errors.New("the partition has changed under a pass")

// Room is the memory of a pass.
type Room struct{ MapBytes, PackBytes, ReadBytes int64 }

// RoomOf divides so many bytes. The map gets half, and all that the others have no use for.
func RoomOf(bytes int64) Room {
	quarter := min(bytes/4, maxBasePackBytes)
	return Room{MapBytes: bytes - 2*quarter, PackBytes: quarter, ReadBytes: quarter}
}

// Work is what passes have done.
type Work struct{ Passes, ReadBytes, WrittenBytes, DroppedEvents int64 }

// A Pass is for one call of Run.
type Pass struct {
	Index     Index
	Partition format.Partition
	Room      Room
	Secret    format.Nonce
	Work      *Work
	// Look returns the committed state, or ErrOvertaken.
	Look func() (Subject, error)
	// Commit returns nil once the next version of the base, with the replacement, is committed.
	Commit func(Replacement) error
	// Afresh runs a step, and again on a later state if an object is missing.
	Afresh func(step func() error) error
	// GiveWay is called before each chunk, and may wait.
	GiveWay func()

	plan      Plan
	retention Retention
	version   int64
	keys      *keyMap
	// out is the next pack, and dated the ages of its events. The last of its tombstones that
	// come from the log is before tombstonesTo. spent says that it ends with one which could otherwise go.
	out          batch.Gatherer
	dated        dating
	tombstonesTo int64
	spent        bool
}

// A Replacement is one pack of a base.
type Replacement struct {
	Partition format.Partition
	// Version is that of the base which it is for.
	Version int64

	batches               []batch.Batch
	dated                 dating
	tombstonesTo, horizon int64
	spent                 bool
}

// Run carries out a plan that was made for the subject. If part of the log cannot be read, it cleans what is before that.
func (p *Pass) Run(ctx context.Context, s Subject, plan Plan) error {
	p.plan, p.retention, p.version = plan, s.Retention, s.Root.Base.Version
	var unread error
	refs := after(s.Root.Base.Refs, s.Start)
	if plan.sheds {
		refs = nil // none may be kept
	} else if unread = p.mapKeys(ctx, max(maxMapReads*p.Room.ReadBytes, BaseBytes(s.Root, s.Start))); p.plan.to == p.plan.from && (unread != nil || plan.horizon <= s.Start) {
		return unread
	}
	from := s.Start
	p.out.Next, p.out.MaxBytes, p.out.CleanTo = from, s.Retention.Cleaning.MaxBatchBytes, s.Root.CleanTo()
	for i, ref := range refs {
		if keep, err := p.mayKeep(ctx, refs, i); err != nil {
			return err
		} else if !keep {
			continue
		}
		if err := p.filter(ctx, from, ref.Base); err != nil {
			return err
		}
		// If there is a gap before it, it is copied all the same, to cover that.
		if from = max(from, ref.Base); p.out.Next == from {
			if err := p.flush(); err != nil {
				return err
			}
			from, p.out.Next = ref.End, ref.End
		}
	}
	if err := p.filter(ctx, from, p.plan.to); err != nil {
		return err
	}
	if err := p.flush(); err != nil {
		return err
	}
	p.Work.Passes++
	return unread
}

func (p *Pass) look() (Subject, error) {
	s, err := p.Look()
	if err == nil && (s.Root == nil || s.Root.Base.Version != p.version) {
		err = ErrOvertaken
	}
	return s, err
}

// mapKeys ends the plan's range after about so many bytes, or where the map is full or the log cannot be read, and never with an aborted event.
func (p *Pass) mapKeys(ctx context.Context, bytes int64) error {
	p.keys = newKeyMap(p.Secret, p.Room.MapBytes, p.plan.to-p.plan.from)
	mapped := p.plan.from
	err := p.scan(ctx, p.plan.from, p.plan.to, p.Room.ReadBytes, func(b shown) (bool, error) {
		end := b.to
		err := b.each(func(r *batch.Record) bool {
			if r.Key != nil && !p.keys.put(r.Key, r.Offset) {
				end = r.Offset
			}
			return end == b.to
		})
		if err == nil && end > b.from && (!b.void || b.Control()) {
			mapped = end
		}
		bytes -= min(int64(len(b.Batch)), p.Room.ReadBytes)
		return end == b.to && (bytes > 0 || mapped == p.plan.from), err
	})
	p.plan.to = mapped
	return err
}

// drops reports whether an event has no place in the base. One with no key is from before the topic was compacted, and stays.
func (p *Pass) drops(r *batch.Record) bool {
	return !p.plan.sheds && r.Key != nil && r.Offset+1 < p.plan.to && (r.Tombstone && r.Offset < p.plan.horizon || p.keys.supersedes(r.Key, r.Offset))
}

// mayKeep reports whether one of the base's packs loses nothing, and has nothing to gain from being joined with another.
func (p *Pass) mayKeep(ctx context.Context, refs []format.Ref, i int) (keep bool, err error) {
	ref, last := refs[i], i+1 == len(refs)
	// The last is copied if nothing follows it, so that a notice forgets the notes that have had their time.
	if i > 0 && ref.Base < refs[i-1].End || ref.Bytes < p.Room.PackBytes/2 || last && p.plan.to == p.plan.from {
		return false, nil
	}
	keep = true
	err = p.scan(ctx, ref.Base, ref.End, 1, func(b shown) (bool, error) {
		if keep = !b.void && !p.out.Splits(b.Batch); !keep {
			return false, nil
		}
		err := b.each(func(r *batch.Record) bool {
			keep = !p.drops(r)
			return keep
		})
		return keep, err
	})
	return keep, err
}

// filter copies the survivors. A pack is cut just after one, so a gap is always at the beginning of a batch.
func (p *Pass) filter(ctx context.Context, from, to int64) error {
	return p.scan(ctx, from, to, p.Room.ReadBytes, func(b shown) (bool, error) {
		if b.void = b.void && !(b.Control() && b.to == p.plan.to); b.void && b.from == b.BaseOffset() {
			p.Work.DroppedEvents += int64(b.Count())
		}
		for {
			full := false
			err := b.each(func(r *batch.Record) bool {
				if p.drops(r) {
					p.Work.DroppedEvents++
					return true
				}
				if full = p.out.Events > 0 && p.out.Bytes >= p.Room.PackBytes; full {
					b.from = r.Offset
					return false
				}
				p.out.Add(b.Batch, r)
				p.dated.add(p.Partition, format.Age{End: r.Offset + 1, Stamp: agesAfter(b.ages, r.Offset)[0].Stamp})
				if r.Tombstone && r.Offset >= p.plan.from {
					p.tombstonesTo = r.Offset + 1
				}
				p.spent = r.Tombstone && r.Offset < p.plan.horizon
				return true
			})
			if err != nil || !full {
				return true, err
			}
			if err := p.flush(); err != nil {
				return false, err
			}
		}
	})
}

// flush commits what has been gathered.
func (p *Pass) flush() error {
	batches := p.out.Finish()
	if len(batches) == 0 {
		return nil
	}
	r := Replacement{p.Partition, p.version, batches, p.dated, p.tombstonesTo, p.plan.horizon, p.spent}
	if err := p.Commit(r); err != nil {
		return err
	}
	for _, b := range batches {
		p.Work.WrittenBytes += int64(len(b))
	}
	p.version, p.dated, p.tombstonesTo = p.version+1, dating{}, 0
	return nil
}

// Replace stores a pack of a base, and returns the records that commit it. The root is as it is in this turn to pack.
func (p *Packer) Replace(ctx context.Context, root *format.Root, r Replacement) (format.Upkeep, error) {
	base, first := root.Base, r.batches[0].BaseOffset()
	if base.Version != r.Version {
		return format.Upkeep{}, ErrOvertaken
	}
	if len(base.Refs) >= maxBaseRefs && first >= base.End {
		return format.Upkeep{}, fmt.Errorf("%w: a base may have %d packs", format.ErrTooLarge, maxBaseRefs)
	}
	runs := make([]Run, len(r.batches))
	for i, b := range r.batches {
		runs[i] = Run{Partition: r.Partition, Batches: b}
	}
	notice, put := p.start(ctx, runs, r.dated, func(pack *format.Pack, head []byte) (format.PackNotice, [][]byte) {
		return index(pack, head, maxMerges, func(_ *pageWriter, _ format.Partition, ref format.Ref) format.Ref { return ref })
	})
	ref := notice.Entries[0].Ref
	base.Version, base.End, base.Refs = base.Version+1, max(base.End, ref.End), replace(base.Refs, ref)
	base.Notes = slices.DeleteFunc(slices.Clone(base.Notes), func(n format.Note) bool {
		return n.End <= max(root.KeptFrom, min(r.horizon, ref.End))
	})
	if r.tombstonesTo > 0 {
		base.Notes = noted(base.Notes, r.tombstonesTo)
	} else if r.spent {
		base.Notes = append(base.Notes, format.Note{End: ref.End, Stamp: format.Spent})
	}
	upkeep := format.Upkeep{Bases: []format.BaseNotice{{Partition: r.Partition, Base: base}}, Packs: []format.PackNotice{{Pack: notice.Pack}}}
	return upkeep, put.Wait().Err
}

// Dropped returns some of the packs that one root leads to, and that a later one may not. It is to be asked while the earlier can still be read.
func (k Keeper) Dropped(ctx context.Context, earlier, later *format.Root) (packs []format.PackID) {
	for _, ref := range earlier.Base.Refs {
		if !inBase(later, ref.Pack, ref.End) {
			packs = append(packs, ref.Pack)
		}
	}
	var sections []format.Ref
	_ = k.Index.run(ctx, store.Collect, func(w *walk) { // a sweep finds what is below a page that cannot be read
		sections = nil
		w.visitLog(earlier, 0, func(ref format.Ref) step {
			switch {
			case max(ref.Base, earlier.LogFrom()) >= later.LogFrom() || len(sections) == MaxFreedPacks:
				return stop
			case ref.Level > format.SectionLevel:
				return enter
			case ref.End <= later.LogFrom():
				sections = append(sections, ref)
			}
			return pass
		})
	})
	for _, ref := range sections {
		packs = append(packs, ref.Pack)
	}
	return packs
}
