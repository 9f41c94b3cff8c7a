package archive

import (
	"cmp"
	"context"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// maxGapChunks bounds how far back a search goes through aborted events, at a round trip for each chunk.
const maxGapChunks = 32

// A GapSearch fills in a trim's [format.Gap] and [format.OpenGap]. It goes back from the new start until it meets an event that was committed.
// The gaps only grow, so those of a search that has been cut short are still true.
type GapSearch struct {
	Trim *format.Trim
	// State and Root are the partition's at one moment before the trim.
	State *format.PartitionState
	Root  *format.Root

	metEvent bool
}

// From is where the wider gap begins so far.
func (s *GapSearch) From() int64 {
	if open := s.Trim.OpenGap; open != nil {
		return s.Trim.Start - open.Hidden
	}
	return s.Trim.Start - s.Trim.Gap.Hidden
}

// Over is true at once of a partition that has had no marker since the trim's last offset, and no open part before it. So most read nothing.
func (s *GapSearch) Over() bool {
	parts := &s.State.Parts
	return s.metEvent || s.Trim.Start > parts.MarkedTo && parts.OpenBefore(s.Trim.Start) == 0 || s.From() <= s.State.Start
}

// Take is given batches that have the offset before [GapSearch.From], and the aborts that concern them.
func (s *GapSearch) Take(data []byte, aborts []format.Abort) {
	to, start := s.From(), s.State.Start
	if data = batch.Before(data, to); len(data) == 0 || batch.Next([][]byte{data}, 0) < to {
		s.metEvent = true
		return
	}
	next := batch.First(data).BaseOffset()
	from, sureFrom := next, next // after the last event that was committed, and the last that may yet be
	for b, hidden := range Hidden([][]byte{data}, aborts) {
		if b.BaseOffset() > next { // what is missing may have been events
			from, s.metEvent = b.BaseOffset(), true
		}
		switch next = min(b.NextOffset(), to); {
		case hidden || b.Count() == 0:
		case s.isOpen(b):
			sureFrom = next
		default:
			if after, has := afterLastEvent(b, next); has {
				from, s.metEvent = after, true
			}
		}
	}
	if sureFrom = max(sureFrom, from); sureFrom <= start { // each goes on into the old gap
		sureFrom = s.State.ReadableFrom()
	}
	if old := s.State.Parts.OpenGap; from <= start && old != nil {
		from = start - old.Hidden
	} else if from <= start {
		from = s.State.ReadableFrom()
	}
	s.widenTo(sureFrom, from)
}

// afterLastEvent looks only before an offset. A cleaned or imported batch also covers offsets that have no event, such as those of dropped markers.
func afterLastEvent(b batch.Batch, to int64) (after int64, has bool) {
	if b.Span() == int64(b.Count()) {
		return to, true
	}
	err := b.Each(b.BaseOffset(), func(r *batch.Record) bool {
		if r.Offset < to {
			after, has = r.Offset+1, true
		}
		return r.Offset < to
	})
	if err != nil {
		return to, true
	}
	return after, has
}

func (s *GapSearch) isOpen(b batch.Batch) bool {
	parts := &s.State.Parts
	i := parts.Index(b.ProducerID())
	return b.Transactional() && i >= 0 && parts.Open[i].First <= b.BaseOffset()
}

// widenTo leaves the gap as it is once an open part has been met. The search may have been given a later state since.
func (s *GapSearch) widenTo(sureFrom, from int64) {
	t := s.Trim
	if t.OpenGap != nil {
		t.OpenGap = &format.OpenGap{Hidden: t.Start - from, Parts: t.OpenGap.Parts, AsOf: t.OpenGap.AsOf}
	} else if t.Gap.Hidden = t.Start - sureFrom; from < sureFrom {
		t.OpenGap = &format.OpenGap{Hidden: t.Start - from, Parts: s.State.Parts.OpenBefore(t.Start), AsOf: s.State.End}
	}
}

// FindGaps takes searches through what is packed, sharing their round trips.
func (x Index) FindGaps(ctx context.Context, class store.Class, searches []GapSearch) (err error) {
	x.Client = store.Impatient(x.Client) // a trim may be the way past a pack that the store does not serve
	for range maxGapChunks {
		searches = slices.DeleteFunc(searches, func(s GapSearch) bool { return s.Over() })
		var further []GapSearch
		err = cmp.Or(err, x.runEach(ctx, class, len(searches), func(w *walk, i int) {
			if w.widen(&searches[i]) {
				further = append(further, searches[i])
			}
		}))
		if searches = further; len(searches) == 0 {
			break
		}
	}
	return err
}

// widen gives a search the chunk before its gap, and reports whether it could.
func (w *walk) widen(s *GapSearch) (done bool) {
	to, parts := s.From(), s.State.Parts
	w.visit(s.Root, to-1, func(ref format.Ref) step {
		if ref.Base >= to {
			return stop
		} else if ref.Level > format.ChunkLevel {
			return enter
		}
		chunk, packed := w.open(ref), abortSearch{from: max(ref.Base, s.State.Start), to: to}
		if done = (packed.from >= parts.AbortsFrom || w.search(&packed, s.Root, parts.AbortsFrom)) && chunk != nil; done {
			s.Take(chunk.batches, format.AppendAborts(packed.found, parts.Aborts, packed.from, to))
		}
		return stop
	})
	return done
}
