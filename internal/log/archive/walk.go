package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// maxWalkBytes is about what one procedure holds of pages and heads, however many partitions it walks.
	maxWalkBytes = 4 << 20
	// few partitions or pieces are not worth saving requests on.
	few = 32
)

// decodedBytes is about the memory of a page or a head that is stored in so many bytes.
func decodedBytes(stored int64) int64 { return entryBytes + 6*stored }

// loadedBytes is about the memory of what a ref points at.
func loadedBytes(ref format.Ref) int64 {
	if ref.Level == format.ChunkLevel {
		return entryBytes + ref.Length
	}
	return decodedBytes(ref.Length)
}

// A walk goes through indexes as far as it can without waiting, and notes the pieces that it
// lacked. Its driver loads those together and walks again. So one piece of code serves the
// Reader, which must not block, and procedures, which may not start goroutines; and walking a
// hundred partitions takes no more round trips than walking one.
//
// Whatever a method returns with done == false is incomplete.
type walk struct {
	cache *IndexCache
	// loaded keeps what was loaded for this walk, so that it ends however small the cache is.
	loaded map[place]*piece
	// bytes is about what loaded takes, once it has the missing pieces too. Of earlier, only what is opened again is kept.
	bytes   int64
	earlier map[place]*piece
	missing []format.Ref
	err     error
	// departed may be nil. See [Keeper.Departed].
	departed func(format.Partition) bool
}

// open returns what ref points at, or nil.
func (w *walk) open(ref format.Ref) *piece {
	p, counted := w.loaded[placeOf(ref)]
	if p == nil {
		p = w.earlier[placeOf(ref)]
	}
	if p == nil {
		p = w.cache.get(placeOf(ref))
	}
	if w.loaded != nil {
		if w.loaded[placeOf(ref)] = p; !counted {
			w.bytes += loadedBytes(ref)
		}
	}
	switch {
	case p == nil:
		w.missing = append(w.missing, ref)
	case p.err != nil:
		w.err = p.err
		return nil
	}
	return p
}

// children returns the refs below ref.
func (w *walk) children(p format.Partition, ref format.Ref) (refs []format.Ref, done bool) {
	earlier := w.err
	piece := w.open(ref)
	if piece == nil {
		if w.departed != nil && w.departed(p) && errors.Is(w.err, ErrMissing) {
			w.err = earlier
		}
		return nil, false
	}
	refs, err := piece.below(p, ref)
	w.err = cmp.Or(err, w.err)
	return refs, err == nil
}

// unreadable reports whether the walk has tried to load what ref points at, and failed.
func (w *walk) unreadable(p format.Partition, ref format.Ref) bool {
	lacked := len(w.missing)
	_, done := w.children(p, ref)
	return !done && len(w.missing) == lacked
}

// A step is what a visitor wants done with a ref.
type step uint8

const (
	pass  step = iota // go on to the next ref
	enter             // visit its children first
	stop              // end the visit
	wait              // end the visit, which lacks a piece
)

// visit shows a visitor, in offset order, the refs that hold offset or later ones: the base's, and then the log's.
func (w *walk) visit(root *format.Root, offset int64, visitor func(format.Ref) step) (done bool) {
	if offset < root.CleanTo() {
		offset = max(offset, root.KeptFrom)
		for refs := after(root.Base.Refs, offset); len(refs) > 0; offset, refs = refs[0].End, refs[1:] {
			if next := w.visitRefs(root.Partition, refs[:1], offset, visitor); next != pass {
				return next != wait
			}
		}
	}
	return w.visitLog(root, offset, visitor)
}

// visitLog leaves out the base.
func (w *walk) visitLog(root *format.Root, offset int64, visitor func(format.Ref) step) (done bool) {
	return root == nil || w.visitRefs(root.Partition, root.Refs, max(offset, root.LogFrom()), visitor) != wait
}

func (w *walk) visitRefs(p format.Partition, refs []format.Ref, offset int64, visitor func(format.Ref) step) step {
	for _, ref := range after(refs, offset) {
		next := visitor(ref)
		if next == enter {
			children, done := w.children(p, ref)
			if !done {
				return wait
			}
			next = w.visitRefs(p, children, offset, visitor)
		}
		if next != pass {
			return next
		}
	}
	return pass
}

// sections returns up to limit sections, from the one that holds offset.
func (w *walk) sections(root *format.Root, offset int64, limit int) (sections []format.Ref, done bool) {
	done = w.visit(root, offset, func(ref format.Ref) step {
		if ref.Level > format.SectionLevel {
			return enter
		}
		if sections = append(sections, ref); len(sections) == limit {
			return stop
		}
		return pass
	})
	return sections, done
}

// An Index reads the indexes of any lane, for procedures that can wait for the store.
type Index struct {
	Client store.Client
	Cache  *IndexCache
	// Chunks may be nil.
	Chunks Memory
}

// run repeats a walk until it lacks nothing, at one round trip a repeat. An error means that
// parts of the last attempt were cut short by something that could not be read.
func (x Index) run(ctx context.Context, class store.Class, attempt func(*walk)) error {
	return x.runEach(ctx, class, 1, func(w *walk, _ int) { attempt(w) })
}

// runEach is run for so many walks. As many go side by side as maxWalkBytes allows, and one that lacked nothing is not repeated.
func (x Index) runEach(ctx context.Context, class store.Class, walks int, attempt func(w *walk, i int)) (err error) {
	w, resolver := &walk{cache: x.Cache, loaded: map[place]*piece{}}, NewResolver(x.Client, class)
	var begun []int
	for next := 0; next < walks || len(begun) > 0; {
		if walks > 1 && w.bytes > maxWalkBytes/2 {
			w.earlier, w.loaded, w.bytes = w.loaded, map[place]*piece{}, 0
		}
		var lacking []int
		for (next < walks || len(begun) > 0) && (len(lacking) == 0 || w.bytes < maxWalkBytes) {
			if len(begun) == 0 {
				begun, next = append(begun, next), next+1
			}
			lacked := len(w.missing)
			w.err = nil
			if attempt(w, begun[0]); len(w.missing) > lacked {
				lacking = append(lacking, begun[0])
			} else if w.err != nil {
				err = w.err
			}
			begun = begun[1:]
		}
		begun, w.earlier = append(lacking, begun...), nil
		x.load(ctx, class, resolver, w)
	}
	return err
}

// load gives a walk what it has lacked.
func (x Index) load(ctx context.Context, class store.Class, resolver *Resolver, w *walk) {
	var wanted []format.Ref
	for _, refs := range groupBy(w.missing, placeOf) {
		wanted = append(wanted, refs[0])
	}
	w.missing = nil
	spans := spansOf(wanted)
	gets := make([]store.Pending, len(spans))
	for i, refs := range spans {
		gets[i] = x.Client.Start(ctx, getRequest(spanOf(refs), class))
	}
	for i, refs := range spans {
		got := gets[i].Wait()
		for _, ref := range refs {
			own := got
			if len(refs) > 1 {
				own = got.Cut(ref.At-refs[0].At, ref.Length)
			}
			w.loaded[placeOf(ref)] = x.open(ctx, resolver, ref, own)
		}
	}
}

// spanOf is the first of some refs into one pack, with the length of them all.
func spanOf(refs []format.Ref) format.Ref {
	span, last := refs[0], refs[len(refs)-1]
	span.Length = last.At + last.Length - span.At
	return span
}

// spansOf has the refs for each get. Partitions that are written together have their pages side by side, and their small chunks, so many take few gets.
func spansOf(wanted []format.Ref) (spans [][]format.Ref) {
	const maxGapBytes = 4 << 10
	if len(wanted) <= few {
		return slices.Collect(slices.Chunk(wanted, 1))
	}
	slices.SortFunc(wanted, func(a, b format.Ref) int { return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.At, b.At)) })
	for i, ref := range wanted {
		if last := wanted[max(i-1, 0)]; i > 0 && last.Level != format.SectionLevel && ref.Level != format.SectionLevel && last.Pack == ref.Pack && ref.At-last.At-last.Length <= maxGapBytes {
			spans[len(spans)-1] = append(spans[len(spans)-1], ref)
		} else {
			spans = append(spans, []format.Ref{ref})
		}
	}
	return spans
}

// open caches all but chunks and failures.
func (x Index) open(ctx context.Context, resolver *Resolver, ref format.Ref, got store.Result) *piece {
	if ref.Level == format.ChunkLevel {
		batches, err := resolver.open(ctx, ref, got)
		return &piece{batches: batches, err: err}
	}
	p, err := openPiece(ref, got)
	if err != nil {
		return &piece{err: err}
	}
	x.Cache.add(placeOf(ref), p)
	return p
}

// LoadPages puts up to bytesEach of each root's pages in the cache, a level at a time. It leaves failures for a later walk to find.
func (x Index) LoadPages(ctx context.Context, roots []*format.Root, bytesEach int64) {
	_ = x.runEach(ctx, store.CatchUp, len(roots), func(w *walk, i int) {
		root, bytes := roots[i], int64(0)
		if root == nil {
			return
		}
		for refs := slices.Clone(root.Refs); len(refs) > 0; refs = refs[1:] {
			if ref := refs[0]; ref.Level > format.SectionLevel && ref.End > root.LogFrom() {
				if bytes += decodedBytes(ref.Length); bytes > bytesEach {
					return
				}
				children, _ := w.children(root.Partition, ref)
				refs = append(refs, children...)
			}
		}
	})
}

// EachSection shows a visitor every section that a root keeps alive, in order, for an audit.
// Before the sections below a page it shows the page, and in place of them if it is missing or wrong.
func (x Index) EachSection(ctx context.Context, root *format.Root, visitor func(format.Ref, error)) {
	for _, ref := range root.Base.Refs {
		visitor(ref, nil)
	}
	x.eachSection(ctx, root, root.Refs, visitor)
}

func (x Index) eachSection(ctx context.Context, root *format.Root, refs []format.Ref, visitor func(format.Ref, error)) {
	refs = after(refs, root.LogFrom())
	children, failures := make([][]format.Ref, len(refs)), make([]error, len(refs))
	_ = x.run(ctx, store.CatchUp, func(w *walk) { // each page has its own error
		for i, ref := range refs {
			if ref.Level > format.SectionLevel {
				children[i], _ = w.children(root.Partition, ref)
				failures[i], w.err = w.err, nil
			}
		}
	})
	for i, ref := range refs {
		if children[i] == nil {
			visitor(ref, failures[i])
		} else if sum := summarize(children[i]); sum.Bytes != ref.Bytes || sum.MaxTimestamp != ref.MaxTimestamp || sum.Stamp != ref.Stamp || sum.AbortReach != ref.AbortReach {
			visitor(ref, format.InObject(ref.Pack.Key(), format.Damaged("a page does not add up to its ref")))
		} else {
			visitor(ref, nil)
			x.eachSection(ctx, root, children[i], visitor)
		}
	}
}
