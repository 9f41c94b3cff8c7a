package archive

import (
	"context"
	"iter"
	"math"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An abort is in the head of its marker's pack, which may be an hour later than the events that it hides.
// Each ref says how far back the aborts below it reach, so a reader opens only the heads that concern it.

// An abortSearch gathers the packed aborts that concern the offsets from one up to another. It keeps what it
// has found between walks, so it ends however many heads it needs, and however small the cache is.
type abortSearch struct {
	from, to int64
	// found has all those whose markers are before searched.
	found    []format.Abort
	searched int64
	// For a [Reader], loads are the pages and heads that it waits for, and loaded those that it has and still needs.
	loads  map[place]*pieceLoad
	loaded map[place]*piece
}

// search looks at the markers before an offset, and wants up to headsAhead heads at a time.
func (w *walk) search(s *abortSearch, root *format.Root, before int64) (done bool) {
	lacking := 0
	done = w.visit(root, max(s.from, s.searched), func(ref format.Ref) step {
		switch {
		case ref.Base >= before || lacking == headsAhead:
			return stop
		case ref.AbortReach == 0 || ref.End-ref.AbortReach >= s.to:
			return pass
		case ref.Level > format.SectionLevel:
			return enter
		}
		if head := w.open(ref); head == nil || lacking > 0 {
			lacking++
		} else {
			aborts := format.AbortsIn(head.aborts[root.Partition], s.searched, before)
			s.found, s.searched = format.AppendAborts(s.found, aborts, s.from, s.to), min(ref.End, before)
			delete(s.loaded, placeOf(ref))
		}
		return pass
	})
	return done && lacking == 0
}

// Aborts returns, in the order of their markers, all the aborts that concern a partition's offsets from one up to another.
// The root and the parts must be of one moment, at which those offsets were stable.
func (x Index) Aborts(ctx context.Context, class store.Class, root *format.Root, parts format.Parts, from, to int64) ([]format.Abort, error) {
	s := abortSearch{from: from, to: to}
	if from < parts.AbortsFrom {
		if err := x.run(ctx, class, func(w *walk) { w.search(&s, root, parts.AbortsFrom) }); err != nil {
			return nil, err
		}
	}
	return format.AppendAborts(s.found, parts.Aborts, from, to), nil
}

// findAborts completes a read that has been given batches. If that takes a head which is not at hand, it takes them back.
func (r *Reader) findAborts(c *cursor, read *Read, next int64) (complete bool) {
	s := &c.aborts
	if s.from != read.Offset || s.to < next {
		*s = abortSearch{from: read.Offset, to: next, loads: map[place]*pieceLoad{}, loaded: map[place]*piece{}}
	}
	for at, load := range s.loads { // in any order
		if delete(s.loads, at); load.piece != nil {
			s.loaded[at] = load.piece
		}
	}
	w := walk{cache: r.index.Cache, loaded: s.loaded}
	if w.search(s, read.Root, read.AbortsBefore) {
		read.Aborts, *s = format.AppendAborts(read.Aborts, s.found, read.Offset, next), abortSearch{}
		return true
	}
	for _, ref := range w.missing {
		if err := r.loadPiece(c.replay, ref); err != nil {
			w.err = err
		}
		s.loads[placeOf(ref)] = r.pieces[placeOf(ref)]
	}
	if c.replay.lacksAborts = true; w.err != nil {
		r.report(c, read, w.err)
	}
	return false
}

// abortsOf are those of the runs, by partition.
func abortsOf(runs []Run) (aborts map[format.Partition][]format.Abort) {
	for _, run := range runs {
		if len(run.Aborts) > 0 {
			if aborts == nil {
				aborts = map[format.Partition][]format.Abort{}
			}
			aborts[run.Partition] = append(aborts[run.Partition], run.Aborts...)
		}
	}
	return aborts
}

// ReachOf is the [format.Ref.AbortReach] of a section that ends at an offset.
func ReachOf(aborts []format.Abort, end int64) int64 {
	first := int64(math.MaxInt64)
	for _, abort := range aborts {
		first = min(first, abort.First)
	}
	return max(0, end-first)
}

// Hidden yields batches, and whether each is a marker or is in one of the aborts, which are in the order of their markers.
func Hidden(batches [][]byte, all []format.Abort) iter.Seq2[batch.Batch, bool] {
	return func(yield func(batch.Batch, bool) bool) {
		aborts := map[int64][]format.Abort{}
		for _, abort := range all {
			aborts[abort.Producer] = append(aborts[abort.Producer], abort)
		}
		for _, data := range batches {
			for b := range batch.All(data) {
				own := aborts[b.ProducerID()]
				for len(own) > 0 && own[0].Marker < b.BaseOffset() {
					own = own[1:]
					aborts[b.ProducerID()] = own
				}
				if !yield(b, b.Control() || b.Transactional() && len(own) > 0 && own[0].First <= b.BaseOffset()) {
					return
				}
			}
		}
	}
}
