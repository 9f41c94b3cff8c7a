package archive

import (
	"context"
	"math"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// liveFor is how long an event is safe from cleaning by default, so that a reader who keeps up sees every one.
	liveFor = time.Minute
	// maxUncleaned is when even a quiet partition is cleaned, so that it pins no pack that it shares.
	maxUncleaned = 24 * time.Hour
	// leastDirtyBytes is the least that is worth a pass before then.
	leastDirtyBytes = 1 << 20
	// maxNotes bounds a base's. With fewer than it has had passes, tombstones stay somewhat longer than they must.
	maxNotes = 16
)

// Cleaning is a compacted topic's settings. The zero value is any other topic's.
type Cleaning struct {
	On                                          bool
	MinLagMillis, MaxLagMillis, TombstoneMillis int64
	DirtyRatio                                  float64
	// MaxBatchBytes is the topic's max.message.bytes.
	MaxBatchBytes int
}

// Overdue is the age at which an event is cleaned however few there are.
func (c Cleaning) Overdue() time.Duration {
	return time.Duration(min(c.MaxLagMillis, maxUncleaned.Milliseconds())) * time.Millisecond
}

// Safe is an age before which no event is cleaned, even if min.compaction.lag.ms is lowered.
func (c Cleaning) Safe() time.Duration {
	return time.Duration(min(liveFor.Milliseconds(), c.MaxLagMillis)) * time.Millisecond
}

// safeMillis is the age before which none is under these settings.
func (c Cleaning) safeMillis() int64 { return max(c.MinLagMillis, c.Safe().Milliseconds()) }

// dueMillis is Overdue, with its day counted from when an event may first be cleaned. Or after a long min.compaction.lag.ms each pack would have its own pass.
func (c Cleaning) dueMillis() int64 {
	return c.MinLagMillis + min(c.MaxLagMillis-c.MinLagMillis, maxUncleaned.Milliseconds())
}

// A Subject is one moment of a compacted partition's committed state.
type Subject struct {
	Root          *format.Root
	Start, Stable int64
	Parts         format.Parts
	Retention     Retention
}

// A Plan is what a pass would do.
type Plan struct {
	// The log from from up to to may be cleaned. It has about DirtyBytes, of which the first were stamped at oldest.
	from, to, oldest int64
	DirtyBytes       int64
	// Tombstones before horizon may go.
	horizon int64
	Due     bool
	// sheds says that the pass is only to copy the base's first pack, which the start has mostly passed.
	sheds bool
}

// Plan judges partitions by the store's clock as last seen, which is never ahead. One whose index cannot be read
// is cleaned less than it might be, so the plans hold even with an error.
func (x Index) Plan(ctx context.Context, subjects []Subject, now time.Time) (plans []Plan, err error) {
	plans = make([]Plan, len(subjects))
	err = x.runEach(ctx, store.Collect, len(subjects), func(w *walk, i int) { plans[i] = w.plan(subjects[i], now.UnixMilli()) })
	return plans, err
}

func (w *walk) plan(s Subject, now int64) (p Plan) {
	cleaning := s.Retention.Cleaning
	if s.Root == nil || !cleaning.On {
		return p
	}
	p.from = max(s.Start, s.Root.LogFrom())
	p.to, p.oldest = p.from, now
	overdue := cleaning.Overdue().Milliseconds()
	young := func(stamp int64) bool { return now-stamp < cleaning.safeMillis() }
	w.visitLog(s.Root, p.from, func(ref format.Ref) step {
		by := ref.Stamp
		switch {
		case p.to >= s.Stable:
			return stop
		case ref.Level > format.SectionLevel && (young(ref.Stamp) || p.to == p.from || ref.End > s.Stable):
			return enter
		case young(ref.Stamp):
			by = now - min(now, cleaning.safeMillis())
		case p.to == p.from:
			by = now - min(now, cleaning.dueMillis())
		}
		ages, _ := w.ages(s.Root, ref, p.to, by)
		for _, age := range ages {
			if young(age.Stamp) {
				return stop
			}
			end := min(age.End, s.Stable)
			p.to, p.oldest, p.DirtyBytes = end, min(p.oldest, age.Stamp), p.DirtyBytes+bytesIn(ref, p.to, end)
		}
		return pass
	})
	for _, note := range s.Root.Base.Notes {
		if note.Stamp == 0 || now-note.Stamp < cleaning.TombstoneMillis {
			break
		}
		p.horizon, p.Due = note.End, p.Due || note.Stamp != format.Spent && note.End > s.Start && now-note.Stamp-cleaning.TombstoneMillis >= overdue
	}
	// What is too young counts too, or a busy partition would be larger by its last minute. But the base is not written for a sliver.
	clean := BaseBytes(s.Root, s.Start)
	log := min(2*p.DirtyBytes, PackedBytes(s.Root, s.Start)-clean)
	p.Due = p.Due || p.to > p.from && now-p.oldest >= cleaning.dueMillis() ||
		p.DirtyBytes >= leastDirtyBytes && float64(log) >= cleaning.DirtyRatio*float64(clean+log)
	if refs := after(s.Root.Base.Refs, s.Start); !p.Due && len(refs) > 0 && bytesIn(refs[0], 0, s.Start) >= max(chunkBytes, refs[0].Bytes/2) {
		return Plan{from: p.from, to: refs[0].End, Due: true, sheds: true}
	}
	return p
}

// bytesIn estimates the share of a ref's bytes that some of its offsets have.
func bytesIn(ref format.Ref, from, to int64) int64 {
	return int64(float64(ref.Bytes) * (float64(min(to, ref.End)-max(from, ref.Base)) / float64(ref.End-ref.Base)))
}

// BaseBytes is about the size of a root's base, in the packs that hold an offset or later ones.
func BaseBytes(root *format.Root, offset int64) (bytes int64) {
	var from int64
	for _, ref := range after(root.Base.Refs, offset) {
		bytes, from = bytes+bytesIn(ref, from, ref.End), ref.End
	}
	return bytes
}

// PackedBytes errs on the high side, by what is before the start in the first ref.
func PackedBytes(root *format.Root, start int64) int64 {
	if root == nil {
		return 0
	}
	bytes := BaseBytes(root, start)
	for _, ref := range after(root.Refs, start) {
		bytes += bytesIn(ref, root.CleanTo(), ref.End)
	}
	return bytes
}

// Timed returns the next version of a base whose last note has no time yet. The base must have been committed before now was read.
func Timed(base format.Base, now time.Time) (_ format.Base, changed bool) {
	n := len(base.Notes)
	if n == 0 || base.Notes[n-1].Stamp != 0 {
		return base, false
	}
	base.Version, base.Notes = base.Version+1, slices.Clone(base.Notes)
	base.Notes[n-1].Stamp = now.Add(store.DateGrain).UnixMilli()
	return base, true
}

// noted returns notes that also cover the tombstones before an offset. To drop one only gives its tombstones
// the next one's time. The first always stays, or a busy partition's tombstones could be put off for ever.
func noted(notes []format.Note, end int64) []format.Note {
	notes = slices.DeleteFunc(slices.Clone(notes), func(n format.Note) bool { return n.Stamp == 0 })
	if len(notes) >= maxNotes {
		closest, least := 0, int64(math.MaxInt64)
		for i := 1; i < len(notes)-1; i++ {
			if span := notes[i+1].Stamp - notes[i-1].Stamp; span < least {
				closest, least = i, span
			}
		}
		notes = slices.Delete(notes, closest, closest+1)
	}
	return append(notes, format.Note{End: end})
}

// Rebase folds a notice, unless it is not for the version that h has.
func (h *History) Rebase(notice format.BaseNotice) {
	if root := h.edit(notice.Partition); notice.Base.Version == root.Base.Version+1 {
		root.Base = notice.Base
		h.keep(root)
	}
}

// Rewritten counts a change to what a partition had when it came to this lane.
func (h *History) Rewritten(p format.Partition) {
	root := h.edit(p)
	root.Rewrites++
	h.Adopt(root)
}

// Copy folds a departed partition's root as another lane has it, if that is of a higher version.
//
// It keeps only the refs that can lead to packs which its own root leads to. That is all that this lane needs, and all that the
// lanes before it need, so the root empties in the end. The chore cannot choose them: the partition may have been back since it looked.
func (h *History) Copy(theirs *format.Root) {
	ours := h.Root(theirs.Partition)
	if ours == nil || !theirs.NewerThan(ours) {
		return
	}
	var end int64
	if n := len(ours.Refs); n > 0 {
		end = ours.Refs[n-1].End
	}
	root := *theirs
	root.KeptFrom, root.Base.Notes = max(root.KeptFrom, ours.KeptFrom), nil
	root.Refs = slices.DeleteFunc(slices.Clone(root.Refs), func(ref format.Ref) bool { return ref.Base >= end })
	root.Base.Refs = slices.DeleteFunc(slices.Clone(root.Base.Refs), func(ref format.Ref) bool { return !inBase(ours, ref.Pack, ref.End) })
	h.keep(&root)
}

// inBase reports whether a root's base names a pack, which ends at an offset.
func inBase(root *format.Root, pack format.PackID, end int64) bool {
	if root == nil {
		return false
	}
	refs := after(root.Base.Refs, end-1)
	return len(refs) > 0 && refs[0].Pack == pack
}

// A stretch is some of a root's refs as a root of their own, with no base. Only its first has offsets that do not count.
type stretch struct {
	root *format.Root
	from int64
}

// stretches divides a root for a search, which trusts a ref's greatest timestamp unless its start is inside that ref.
func stretches(root *format.Root, start int64) (all []stretch) {
	add := func(refs []format.Ref, from int64) {
		if from = max(from, start); len(after(refs, from)) > 0 {
			all = append(all, stretch{&format.Root{Partition: root.Partition, KeptFrom: root.KeptFrom, Refs: refs}, from})
		}
	}
	refs, first, from := root.Base.Refs, 0, start
	for i := range refs {
		if i+1 == len(refs) || refs[i+1].Base < refs[i].End {
			add(refs[first:i+1], from)
			first, from = i+1, refs[i].End
		}
	}
	add(root.Refs, root.CleanTo())
	return all
}
