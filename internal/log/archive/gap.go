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

// A GapSearch fills in a trim's [format.Gap]. It goes back from the new start until it meets an event that was not aborted.
// The gap only grows, so one whose search has been cut short is still true.
type GapSearch struct {
	Trim *format.Trim
	// State and Root are the partition's at one moment before the trim.
	State *format.PartitionState
	Root  *format.Root

	metEvent bool
}

// From is where the gap begins so far.
func (s *GapSearch) From() int64 { return s.Trim.Start - s.Trim.Gap.Hidden }

// Over is true at once of a partition that has had no marker since the trim's last offset, so most read nothing.
func (s *GapSearch) Over() bool {
	return s.metEvent || s.Trim.Start > s.State.Parts.MarkedTo || s.From() <= s.State.Start
}

// Take is given batches that have the offset before [GapSearch.From], and the aborts that concern them.
func (s *GapSearch) Take(data []byte, aborts []format.Abort) {
	to := s.From()
	if data = batch.Before(data, to); len(data) == 0 {
		s.metEvent = true
		return
	}
	from := max(batch.First(data).BaseOffset(), s.State.Start)
	for b, hidden := range Hidden([][]byte{data}, aborts) {
		if !hidden && !b.Control() && b.Count() > 0 {
			from, s.metEvent = max(from, min(b.NextOffset(), to)), true
		}
	}
	if from == s.State.Start { // it goes on into the old gap
		from = s.State.ReadableFrom()
	}
	s.Trim.Gap.Hidden = s.Trim.Start - from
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
