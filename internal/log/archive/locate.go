package archive

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// A replay may need more pages and heads than the cache holds. So none that it waits for has to stay there: a cursor takes its ref
// from a page as that arrives, and a replay keeps the head that it is to read from next. It keeps those that it loads early
// too, within a share. A head also shows where the other partitions in its pack are, which spares their pages.

// A lookahead is the pages and heads that one replay has asked for.
type lookahead struct {
	// head is the one at headAt, and wanted the one that is to take its place.
	head           *piece
	headAt, wanted place
	// early are the heads that have been asked for and not read from yet. They take earlyBytes.
	early      []earlyHead
	earlyBytes int64
	// guide is the last page that a cursor went through, which says what heads are next even if the cache keeps none.
	guide map[place]*piece
	// pageBytes is what the pages that are on their way will take. Arrivals counts their gets since the last plan.
	pageBytes int64
	arrivals  int
}

type earlyHead struct {
	section format.Ref
	load    *pieceLoad
	ofLog   bool
	askedAt time.Time
}

func (c *cursor) wantsMore() bool {
	return c.err == nil && c.frontier < c.root.End() && c.heldBytes <= maxAheadBytes-maxGetBytes
}

func (c *cursor) located() bool {
	return c.section.Level == format.SectionLevel && c.frontier < c.section.End
}

// indexShare is how much a replay may have of early heads, and again of pages on their way.
func (r *Reader) indexShare(p *replay) int64 { return max(r.cacheShare(), r.getBytes(p)/2) }

func (r *Reader) cacheShare() int64 { return r.index.Cache.maxBytes / int64(3*len(r.replays)) }

// allFit reports whether the cache would keep such a page for each of a replay's cursors, so that it is worth loading early.
func (r *Reader) allFit(p *replay, page format.Ref) bool {
	return decodedBytes(page.Length)*int64(len(p.order)) <= r.cacheShare()
}

// locateAll finds the sections of a replay's cursors, or starts to load pages that lead to them.
func (r *Reader) locateAll(p *replay, now time.Time) {
	var lost []*cursor
	var busy bool
	for _, c := range p.order {
		if !c.wantsMore() {
			continue
		}
		if !r.locate(c) && c.err == nil && !r.locateByHeads(c) {
			lost = append(lost, c)
		}
		if c.located() {
			r.lookAhead(c, now)
			busy = true
		}
	}
	busy = busy || slices.ContainsFunc(p.early, func(h earlyHead) bool { return h.load.piece == nil && h.load.err == nil })
	var asking []*cursor
	for _, c := range lost {
		bytes := decodedBytes(c.section.Length)
		due := !busy || r.allFit(p, c.section) || r.isUnfed(c, now)
		if c.page == nil && due && (p.pageBytes == 0 || p.pageBytes+bytes <= r.indexShare(p)) {
			asking, p.pageBytes = append(asking, c), p.pageBytes+bytes
		}
	}
	r.loadPages(asking)
}

// locate reports whether the section at a cursor's frontier is known. It goes down as far as the cache has the pages.
func (r *Reader) locate(c *cursor) bool {
	if c.frontier >= c.section.End {
		r.descend(c, c.rootRefs())
	}
	for c.section.Level > format.SectionLevel && c.page == nil {
		page := r.index.Cache.get(placeOf(c.section))
		if page == nil {
			break
		}
		r.enter(c, page)
	}
	return c.located()
}

// enter takes a cursor down through the page that its ref points at.
func (r *Reader) enter(c *cursor, page *piece) {
	if refs, err := page.below(c.partition, c.section); err != nil {
		r.fail(c, err)
	} else {
		clear(c.replay.guide)
		c.replay.guide[placeOf(c.section)] = page
		r.descend(c, refs)
	}
}

// descend gives a cursor the one of some refs that has its frontier.
func (r *Reader) descend(c *cursor, refs []format.Ref) {
	if refs = after(refs, max(c.frontier, c.root.KeptFrom)); len(refs) == 0 {
		r.fail(c, format.Damaged("partition %v has no pack for offset %d", c.partition, c.frontier))
		return
	}
	switch c.section, c.chunks, c.lookedAhead = refs[0], nil, false; {
	case !c.located():
	case c.weight == 0:
		r.weigh(c, c.section.Bytes)
	default:
		r.weigh(c, (c.section.Bytes-c.weight)/weighedSections)
	}
}

// locateByHeads looks for a cursor's section in other cursors' heads. After a failure it trusts only its own root.
func (r *Reader) locateByHeads(c *cursor) bool {
	if c.failedWith == c.root {
		return false
	}
	for _, h := range c.replay.early[:min(len(c.replay.early), 2*headsAhead)] {
		if h.load.piece == nil {
			continue
		}
		chunks := h.load.piece.of(c.partition)
		if len(chunks) > 0 && chunks[0].Base <= c.frontier && c.frontier < chunks[len(chunks)-1].End && c.leadsTo(offerOf(chunks, h.ofLog)) {
			section, sum := h.section, summarize(chunks)
			section.Base, section.End, section.Bytes = sum.Base, sum.End, sum.Bytes
			r.descend(c, []format.Ref{section})
			return c.located()
		}
	}
	return false
}

// lookAhead asks for the heads of a cursor's section and of the next ones, as far as the replay's share of the cache goes.
func (r *Reader) lookAhead(c *cursor, now time.Time) {
	p := c.replay
	if c.lookedAhead || p.earlyBytes > r.indexShare(p) {
		return
	}
	c.lookedAhead = true
	w := walk{cache: r.index.Cache, earlier: p.guide}
	later, _ := w.sections(c.root, c.section.End, headsAhead-1) // trouble is reported when the cursor gets there
	for _, section := range slices.Insert(later, 0, c.section) {
		if p.earlyBytes > r.indexShare(p) {
			return
		}
		if !slices.ContainsFunc(p.early, func(h earlyHead) bool { return h.section.Pack == section.Pack }) {
			load := &pieceLoad{piece: r.index.Cache.get(placeOf(section))}
			if load.piece == nil {
				_ = r.loadPiece(p, section)
				load = r.pieces[placeOf(section)]
			}
			p.early = append(p.early, earlyHead{section, load, !inBase(c.root, section.Pack, section.End), now})
			p.earlyBytes += decodedBytes(section.Length)
		}
	}
	for _, page := range w.missing {
		if r.allFit(p, page) {
			_ = r.loadPiece(p, page)
		}
	}
}

// forgetEarly gives back the share of some heads.
func (l *lookahead) forgetEarly(gone func(earlyHead) bool) {
	l.early = slices.DeleteFunc(l.early, func(h earlyHead) bool {
		if !gone(h) {
			return false
		}
		l.earlyBytes -= decodedBytes(h.section.Length)
		return true
	})
}

// open gives a located cursor its chunks and its replay their head, or else starts to load that.
func (r *Reader) open(c *cursor) bool {
	p, at := c.replay, placeOf(c.section)
	if p.head == nil || p.headAt != at {
		head := r.index.Cache.get(at)
		if i := slices.IndexFunc(p.early, func(h earlyHead) bool { return h.section.Pack == at.pack }); head == nil && i >= 0 {
			head = p.early[i].load.piece
		}
		if head == nil {
			p.wanted = at
			r.fail(c, r.loadPiece(p, c.section))
			return false
		}
		p.turnTo(at, head)
	}
	chunks, err := p.head.below(c.partition, c.section)
	c.chunks = after(chunks, c.frontier)
	r.fail(c, err)
	return err == nil
}

func (l *lookahead) turnTo(at place, head *piece) {
	if l.head != nil {
		l.forgetEarly(func(h earlyHead) bool { return placeOf(h.section) == l.headAt })
	}
	l.head, l.headAt = head, at
}

// fail does nothing without an error.
func (r *Reader) fail(c *cursor, err error) {
	if err == nil {
		return
	}
	c.err, c.section, c.chunks = err, format.Ref{}, nil
	if len(c.blocks) == 0 {
		r.wake(c.replay)
	}
}

// A pieceLoad is a page or a head that is on its way, or has just come or failed.
type pieceLoad struct {
	waiting []*replay
	// cursors are those that go down through a page.
	cursors []*cursor
	piece   *piece
	err     error
}

// loadPiece gets a page or a head, once for all who want it, and returns its failure if it has one.
func (r *Reader) loadPiece(p *replay, ref format.Ref) error {
	r.loadPieces([]format.Ref{ref})
	load := r.pieces[placeOf(ref)]
	if load.err == nil && !slices.Contains(load.waiting, p) {
		load.waiting = append(load.waiting, p)
	}
	return load.err
}

// loadPages is for cursors whose pages have been added to their replay's pageBytes.
func (r *Reader) loadPages(cursors []*cursor) {
	var pages []format.Ref
	for _, c := range cursors {
		pages = append(pages, c.section)
	}
	r.loadPieces(pages)
	for _, c := range cursors {
		if err := r.loadPiece(c.replay, c.section); err != nil {
			c.replay.pageBytes -= decodedBytes(c.section.Length)
			r.fail(c, err)
		} else {
			c.page = r.pieces[placeOf(c.section)]
			c.page.cursors = append(c.page.cursors, c)
		}
	}
}
