package fold

import (
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

// History is the way to the lane's packs. The caller must not change it.
func (s *State) History() *archive.History { return &s.history }

// OldestUnpacked is the first slot whose body may be the only copy of some event.
func (s *State) OldestUnpacked() format.Position {
	oldest := s.Next
	for _, p := range s.held {
		if len(p.Runs) > 0 && p.Runs[0].Segment.Before(oldest) {
			oldest = p.Runs[0].Segment
		}
	}
	return oldest
}

// applyUpkeep skips partitions that are gone: chores work from a state that is a moment old.
func (s *State) applyUpkeep(u format.Upkeep) error {
	for _, notice := range u.Bases {
		if s.partitions[notice.Partition] == nil {
			continue
		}
		if packed := s.history.Root(notice.Partition).End(); notice.Base.End > packed {
			return format.Damaged("cleans partition %v up to %d, which is packed up to %d", notice.Partition, notice.Base.End, packed)
		}
		s.history.Rebase(notice)
	}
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
		p := s.edit(trim.Partition)
		if p == nil {
			continue
		}
		if trim.Start > p.End {
			return format.Damaged("trims partition %v to %d, past its end at %d", trim.Partition, trim.Start, p.End)
		}
		p.MoveStart(trim)
		s.dropRuns(p, p.Start)
		s.history.Free(trim.Partition, trim.KeptFrom)
	}
	s.applySpills(u.Spills)
	if u.Swept {
		s.sweptTo = u.SweptTo
	}
	if u.Raise {
		for _, name := range s.order {
			s.edit(name).EpochShift++
		}
	}
	return nil
}

func (s *State) applyPack(notice format.PackNotice) error {
	for _, entry := range notice.Entries {
		p := s.edit(entry.Partition)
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
		// Segments of format 1 must fold to what their checkpoints say, and those count no rewrites.
		if ref.Base < p.AdoptedAt && ref.End <= packed && ref.End > root.LogFrom() && s.Version.Has(format.Compaction) {
			s.history.Rewritten(entry.Partition)
		}
		s.dropRuns(p, entry.Ref.End)
	}
	s.history.AddPack(notice, func(p format.Partition) bool { return s.partitions[p] != nil })
	return nil
}

// dropRuns forgets the runs that end by an offset, and most of their aborts.
func (s *State) dropRuns(p *Partition, offset int64) {
	kept := format.RunsFrom(p.Runs, offset)
	p.Parts = p.Parts.Packed(offset)
	if dropped := p.Runs[:len(p.Runs)-len(kept)]; len(dropped) > 0 {
		s.unpackedBytes -= format.BytesOf(dropped)
		p.Runs = append([]format.StoredRun(nil), kept...) // so that the old array can be freed
	}
}

// applySpills skips a partition that has left, even if it has come back: its spills may have changed.
func (s *State) applySpills(notices []format.SpillNotice) {
	for _, notice := range notices {
		if p := s.edit(notice.Partition); p != nil && s.LeaderEpochOf(p) == notice.LeaderEpoch {
			p.Spills = p.Spills.With(notice)
			s.changeProducers(p, func() { p.Producers.DropSpilled(p.Spills) })
		}
	}
}

// Retains reports whether any of a run's events may still be read, here or on a lane that they have moved to.
func (s *State) Retains(run format.Run) bool {
	root := s.history.Root(run.Partition)
	if p := s.partitions[run.Partition]; p != nil {
		return run.Base+run.Count > max(p.Start, root.CleanTo())
	}
	return max(run.Base, root.LogFrom()) < min(run.Base+run.Count, root.End())
}
