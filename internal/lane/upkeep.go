package lane

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"driftlog/internal/archive"
	"driftlog/internal/format"
)

// packedSlots is for how long an owner remembers where packed runs were in their segments,
// if their bodies stay in the tail: at least 45 seconds.
const packedSlots = 2048

// History is the way to the lane's packs. The caller must not change it.
func (s *State) History() *archive.History { return &s.history }

// OldestUnpacked is the first slot whose body may be the only copy of some event.
func (s *State) OldestUnpacked() format.Position {
	oldest := s.Next
	for _, p := range s.partitions {
		if len(p.Runs) > 0 && p.Runs[0].Segment.Before(oldest) {
			oldest = p.Runs[0].Segment
		}
	}
	return oldest
}

// newestUnpacked is the first of the last so many segments that hold unpacked runs.
func (s *State) newestUnpacked(segments int) format.Position {
	seen := map[format.Position]bool{s.Next: true}
	for _, p := range s.partitions {
		for _, run := range p.Runs[max(0, len(p.Runs)-segments):] {
			seen[run.Segment] = true
		}
	}
	return slices.SortedFunc(maps.Keys(seen), format.Position.Compare)[max(0, len(seen)-1-segments)]
}

// applyUpkeep skips partitions that are gone: chores work from a state that is a moment old.
func (s *State) applyUpkeep(u format.Upkeep) error {
	for _, notice := range u.Packs {
		if err := s.applyPack(notice); err != nil {
			return err
		}
	}
	for _, at := range u.SetAside {
		if !slices.Contains(s.setAside, at) {
			s.setAside = append(s.setAside, at)
		}
	}
	for _, trim := range u.Trims {
		p := s.partitions[trim.Partition]
		if p == nil {
			continue
		}
		if trim.Start > p.End {
			return format.Damaged("trims partition %v to %d, past its end at %d", trim.Partition, trim.Start, p.End)
		}
		p.Start = max(p.Start, trim.Start)
		s.dropRuns(p, p.Start)
		s.history.Release(trim.Partition, trim.Released)
	}
	s.applySpills(u.Spills)
	if u.Swept {
		s.sweptTo = u.SweptTo
	}
	return nil
}

func (s *State) applyPack(notice format.PackNotice) error {
	for _, entry := range notice.Entries {
		p := s.partitions[entry.Partition]
		if p == nil {
			continue
		}
		root, ref := s.history.Root(entry.Partition), entry.Ref
		packed := root.End()
		rewrites := ref.End < packed && slices.ContainsFunc(root.Refs, func(old format.Ref) bool { return old.Base == ref.Base && old.End == ref.End })
		if ref.Base > max(packed, p.Start) || ref.End > p.End || ref.End < packed && ref.End > p.Start && !rewrites {
			return format.Damaged("packs offsets %d to %d of partition %v, which is packed up to %d of %d",
				ref.Base, ref.End-1, entry.Partition, packed, p.End)
		}
		s.dropRuns(p, entry.Ref.End)
	}
	s.history.AddPack(notice, func(p format.Partition) bool { return s.partitions[p] != nil })
	return nil
}

// dropRuns forgets the runs that end by an offset.
func (s *State) dropRuns(p *partition, offset int64) {
	kept := runsFrom(p.Runs, offset)
	if dropped := p.Runs[:len(p.Runs)-len(kept)]; len(dropped) > 0 {
		s.unpackedBytes -= bytesOf(dropped)
		p.Runs = append([]format.StoredRun(nil), kept...) // so that the old array can be freed
	}
}

func bytesOf(runs []format.StoredRun) (bytes int64) {
	for i := range runs {
		bytes += int64(runs[i].Bytes)
	}
	return bytes
}

// Keep commits upkeep, over several segments if one cannot hold it. A new owner may then find only
// the first of its records. It writes a segment even if there are none.
func (o *Owner) Keep(u format.Upkeep, done func(error)) {
	if o.phase != owning {
		o.answer(Outcome{done: done, err: ErrNotOwner})
		return
	}
	shares, err := u.Divide(o.limits.Bounds.HeadRoom())
	if err != nil {
		o.answer(Outcome{done: done, err: err})
		return
	}
	for _, share := range shares {
		o.keep(share)
	}
	o.draft.wait(Outcome{done: done})
}

func (o *Owner) keep(u format.Upkeep) {
	headBytes := u.HeadBytes()
	_ = o.makeRoom(headBytes, 0) // Divide has seen that it fits
	if o.draft.headBytes += headBytes; o.draft.upkeep == nil {
		o.draft.upkeep = &format.Upkeep{}
	}
	draft := o.draft.upkeep
	draft.Packs, draft.SetAside = append(draft.Packs, u.Packs...), append(draft.SetAside, u.SetAside...)
	for _, trim := range u.Trims {
		if !o.frozen[trim.Partition] { // or its release would carry a start that is out of date
			draft.Trims = append(draft.Trims, trim)
		}
	}
	for _, notice := range u.Spills {
		if c := o.cursor(notice.Partition); c != nil { // nor may its spills change
			draft.Spills, c.spilling = append(draft.Spills, notice), max(c.spilling, notice.Below())
		}
	}
	draft.LetGo, draft.Adoptions = append(draft.LetGo, u.LetGo...), append(draft.Adoptions, u.Adoptions...)
	draft.Finished, draft.Release = cmp.Or(u.Finished, draft.Finished), cmp.Or(u.Release, draft.Release)
	if u.Swept {
		draft.Swept, draft.SweptTo = true, u.SweptTo
	}
}

// rememberPacked keeps the runs that a segment's notices are about to take out of the state.
func (o *Owner) rememberPacked(segment *format.Segment) {
	if len(segment.Upkeep.Packs) == 0 {
		return
	}
	ends := map[format.Partition]int64{}
	for _, notice := range segment.Upkeep.Packs {
		for _, entry := range notice.Entries {
			ends[entry.Partition] = entry.Ref.End
		}
	}
	for partition, end := range ends {
		if p := o.state.partitions[partition]; p != nil {
			o.packed[partition] = slices.Concat(o.packed[partition], p.Runs[:len(p.Runs)-len(runsFrom(p.Runs, end))])
		}
	}
	if segment.At.Slot >= packedSlots { // or else those of the epoch before are recent too
		o.forgetPacked(format.Position{Epoch: segment.At.Epoch, Slot: segment.At.Slot - packedSlots})
	}
}

// forgetPacked drops the packed runs of the segments before one. With small batches in thousands of
// partitions, the runs take nearly as much memory as the bodies did.
func (o *Owner) forgetPacked(oldest format.Position) {
	for partition, runs := range o.packed {
		if gone := sort.Search(len(runs), func(i int) bool { return !runs[i].Segment.Before(oldest) }); gone > 0 {
			o.packed[partition] = slices.Clone(runs[gone:]) // so that the old array can be freed
		}
	}
	maps.DeleteFunc(o.packed, func(_ format.Partition, runs []format.StoredRun) bool { return len(runs) == 0 })
}
