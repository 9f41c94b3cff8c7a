package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A log is as much of one partition as is whole: an index of old packs that stay where they are, and a tail that is packed anew.
//
//	| root ............ | tail: sections and runs .. | missing | .. |
//	start               packed                  cut  whole          known
type log struct {
	name  format.Partition
	topic *catalog.Topic
	// lane is its new lane, and keepers the ones whose packs it may have.
	lane    format.LaneID
	keepers map[format.LaneID]bool
	// latest is the last state of it that is known.
	latest sighting
	states []sighting

	// runs, terms, markers and gaps are those of all lanes' [sightings].
	runs    pieces
	terms   map[int64]int32
	markers map[int64]format.LaneSlot
	gaps    map[int64]format.Gap

	// Its extent is one of the candidates.
	extent
	candidates []extent
	// trimmedTo is the last start that the old cluster is known to have had.
	trimmedTo, known int64
	reach

	// cut is where its old events end, and end where new ones begin: see skip.go.
	cut, end int64
	// kept is the part of root that is before the cut, and sections are all of any root that are there.
	kept     *format.Root
	sections []format.Ref
	// parts are those that were found from the offset scanned on, in order.
	parts     []*txnPart
	scanned   int64
	producers format.ProducerTable
	// transactional says that a header or a state speaks of parts in it.
	transactional bool
}

type extent struct {
	root                 *format.Root
	tail                 []piece
	start, packed, whole int64
}

// pieces are what a partition's events can be read from.
type pieces []piece

var errIncomplete = errors.New("--max-lag 0 is for a bucket that is complete, and this one lacks objects")

func (p *Plan) findLogs(ctx context.Context) error {
	dropped := map[format.TopicID]bool{}
	for _, l := range p.lanes {
		if err := p.packs.listRecent(ctx, l.id, l.firstPack, !p.TrustOldPacks, func(id format.PackID) (bool, error) { return p.trusts(ctx, id) }); err != nil {
			return err
		}
		for _, topic := range l.dropped {
			dropped[topic] = true
		}
	}
	for id, entries := range p.packs.recent {
		p.newest = max(p.newest, entries[0].Ref.Stamp)
		p.lanes[id.Lane].lastEpoch = max(p.lanes[id.Lane].lastEpoch, id.Epoch)
	}
	p.logs = map[format.Partition]*log{}
	for _, topic := range p.catalog.AllKept() {
		for index, first := range topic.Lanes {
			if name := (format.Partition{Topic: topic.ID, Index: int32(index)}); !dropped[topic.ID] {
				p.logs[name] = &log{name: name, topic: topic, lane: first, keepers: map[format.LaneID]bool{}}
				p.order = append(p.order, p.logs[name])
			}
		}
	}
	if err := each(p.order, logsAtOnce, func(_ int, l *log) error { return p.findLog(ctx, l) }); err != nil {
		return err
	}
	if p.MaxLag == 0 && p.lacksObjects() {
		return errIncomplete
	}
	for _, l := range p.order {
		for lane := range l.keepers {
			p.addLanes(int(lane) + 1)
		}
	}
	return nil
}

// trusts reports whether to take a pack's own word for what it holds. An index that leads to one has its checksum.
func (p *Plan) trusts(ctx context.Context, id format.PackID) (bool, error) {
	l := p.lanes[id.Lane]
	switch {
	case id.Epoch > p.packs.firstEpoch && id.Epoch%format.RecoveryEpochs == 0, id.Epoch >= max(l.lastEpoch, p.packs.firstEpoch)+format.RecoveryEpochs:
		return false, nil // a recovery that was stopped or undone has left it, with markers where the old cluster had events
	case p.Versions == nil || l.announced[id] || !l.started || l.gaps > 0:
		return true, nil
	}
	// One that a whole chain does not speak of, and that has been deleted, may be another history's.
	got := get(ctx, p.current, id.Key(), store.Range{Length: 1})
	return !got.Absent(), got.Err
}

func (p *Plan) lacksObjects() bool {
	return p.catalogShort || slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.short }) ||
		slices.ContainsFunc(p.order, func(l *log) bool { return l.whole < l.known })
}

// findLog takes the root that leads furthest, with the pieces that follow it. The latest state may lead to packs that
// have not arrived, and an earlier one to packs that have been merged and deleted.
func (p *Plan) findLog(ctx context.Context, l *log) error {
	p.gather(l)
	all, err := p.recentSections(ctx, l)
	if err != nil {
		return err
	}
	var candidates []extent
	for i, s := range slices.Backward(l.states) {
		if s.root != nil && !slices.ContainsFunc(l.states[i+1:], func(later sighting) bool { return later.root.Equal(s.root) }) {
			extents, sections, err := p.check(ctx, l, s.root)
			if err != nil {
				return err
			}
			candidates, all = append(candidates, extents...), append(all, sections...)
		}
	}
	all = append(all, l.runs...)
	slices.SortStableFunc(all, func(a, b piece) int { return cmp.Compare(a.Base, b.Base) })
	candidates = append(candidates, extent{start: l.start, packed: l.start}, p.afterSizeLimit(l, all), p.afterUndatedLoss(l, all))
	for i, c := range candidates {
		c.tail, c.whole = all.from(c.packed)
		l.candidates = append(l.candidates, c)
		// A base has no markers, so what has been cleaned cannot be cut. An earlier root leaves more that can.
		if i == 0 || c.whole > l.whole || c.whole == l.whole && c.root != nil && c.root.CleanTo() < l.root.CleanTo() {
			l.extent = c
		}
	}
	l.cut, l.known = l.whole, max(l.known, l.whole)
	return nil
}

// gather collects what the lanes say of a partition.
func (p *Plan) gather(l *log) {
	l.terms, l.markers, l.gaps = map[int64]int32{}, map[int64]format.LaneSlot{}, map[int64]format.Gap{}
	for _, lane := range p.lanes {
		seen := lane.partitions[l.name]
		if seen != nil {
			l.transactional = l.transactional || seen.transactional
			l.states, l.runs, l.start, l.known = append(l.states, seen.states...), append(l.runs, seen.runs...), max(l.start, seen.start), max(l.known, seen.end)
			maps.Copy(l.terms, seen.terms)
			maps.Copy(l.markers, seen.markers)
			maps.Copy(l.gaps, seen.gaps)
		}
		// A lane that was not folded from before the lag may have got and passed on any partition unseen.
		if seen != nil && seen.rooted || !lane.started {
			l.keepers[lane.id] = true
		}
	}
	slices.SortStableFunc(l.runs, func(a, b piece) int { return cmp.Compare(a.Base, b.Base) })
	slices.SortStableFunc(l.states, func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.leaderEpoch, b.leaderEpoch), cmp.Compare(a.End, b.End))
	})
	if l.trimmedTo = l.start; len(l.states) > 0 {
		l.latest = l.states[len(l.states)-1]
		l.lane = l.latest.lane
	}
}

// recentSections leaves out any that may be a base's, which has gaps and cannot follow a log.
func (p *Plan) recentSections(ctx context.Context, l *log) (sections pieces, err error) {
	for _, ref := range p.packs.sections[l.name] {
		l.known = max(l.known, ref.End)
		mayBeBase := len(p.packs.recent[ref.Pack]) == 1 && !p.lanes[ref.Pack.Lane].announced[ref.Pack] && (l.topic.EverCompacted || p.catalogShort)
		if ref.End <= l.start || mayBeBase {
			continue
		}
		if lane := p.lanes[ref.Pack.Lane]; lane.setAside || lane.gaps > 0 || !lane.announced[ref.Pack] {
			if _, ref.End, err = p.packs.standIns(ctx, l.name, ref, l.start); err != nil {
				return nil, err
			}
		}
		sections = append(sections, piece{Ref: ref})
	}
	return sections, nil
}

// check finds how far a root is whole from the start, and from the last expired pack that is missing. It returns the sections that are there too.
func (p *Plan) check(ctx context.Context, l *log, root *format.Root) (extents []extent, sections pieces, err error) {
	e := extent{root: root, start: l.start, packed: l.start}
	// A stand-in leads to a segment, which the new cluster does not have. So from the first on all is packed anew.
	standIns := slices.ContainsFunc(p.lanes, func(lane *lane) bool { return lane.setAside })
	broken := false
	enter := func(page format.Ref) bool {
		return broken || standIns || page.Base < l.start || p.doubts(page)
	}
	visit := func(ref format.Ref) error {
		l.keepers[ref.Pack.Lane] = true
		there, err := p.packs.exists(ctx, ref.Pack)
		if there = there && (ref.Level == format.SectionLevel || !enter(ref)); err != nil {
			return err
		}
		stays := there
		if there {
			l.sections = append(l.sections, ref)
		}
		if inLog := ref.End > root.CleanTo(); there && inLog && ref.Level == format.SectionLevel {
			if standIns {
				var found bool
				found, ref.End, err = p.packs.standIns(ctx, l.name, ref, l.start)
				stays = !found
			}
			sections = append(sections, piece{Ref: ref})
		}
		switch {
		case !there && p.expired(l, ref.Stamp): // a lifecycle rule takes packs in any order
			if len(extents) == 0 && e.packed > e.start {
				extents = append(extents, e)
			}
			e.start, e.packed, broken = ref.End, ref.End, false
		case broken:
		case stays && ref.Base <= e.packed:
			e.packed = ref.End
		default:
			broken = true
		}
		return err
	}
	if err = p.packs.leaves(ctx, root.Base.Refs, l.start, enter, visit); err == nil {
		err = p.packs.leaves(ctx, root.Refs, max(l.start, root.LogFrom()), enter, visit)
	}
	return append(extents, e), sections, err
}

// doubts reports whether a page may lead to a pack that is missing.
func (p *Plan) doubts(page format.Ref) bool {
	return !p.TrustOldPacks || page.Stamp >= p.newest-p.MaxLag.Milliseconds() || p.packs.recent[page.Pack] != nil
}

// from returns pieces that cover as much as can be from an offset on, and where that ends. They must be in the order of their bases.
func (all pieces) from(offset int64) (tail []piece, end int64) {
	for end = offset; ; {
		best := piece{Ref: format.Ref{End: end}}
		for ; len(all) > 0 && all[0].Base <= end; all = all[1:] {
			if all[0].End > best.End {
				best = all[0]
			}
		}
		if best.End == end {
			return tail, end
		}
		tail, end = append(tail, best), best.End
	}
}

// cutRoots finds what stays of the old indexes.
func (p *Plan) cutRoots(ctx context.Context) error {
	return each(p.order, logsAtOnce, func(_ int, l *log) (err error) {
		l.kept, err = p.before(ctx, l, l.cut)
		return err
	})
}

// before returns the root's part that ends by an offset.
func (p *Plan) before(ctx context.Context, l *log, offset int64) (root *format.Root, err error) {
	root = &format.Root{Partition: l.name, KeptFrom: l.start}
	if l.root == nil {
		return root, nil
	}
	offset, root.Rewrites = min(offset, l.packed), l.root.Rewrites
	if root.Base = l.root.Base; offset < root.Base.End {
		root.Base = baseBefore(root.Base, offset)
	}
	root.Base.Refs = slices.DeleteFunc(slices.Clone(root.Base.Refs), func(ref format.Ref) bool { return ref.End <= l.start })
	straddles := func(page format.Ref) bool { return page.Base < offset && page.End > offset }
	err = p.packs.leaves(ctx, l.root.Refs, max(l.start, l.root.LogFrom()), straddles, func(ref format.Ref) error {
		if ref.End <= offset {
			root.Refs = append(root.Refs, ref)
		}
		return nil
	})
	return root, err
}

// baseBefore takes an offset at which one of the base's packs ends, or that is before them all.
func baseBefore(old format.Base, end int64) format.Base {
	base := format.Base{Version: old.Version, End: end}
	base.Refs = slices.DeleteFunc(slices.Clone(old.Refs), func(ref format.Ref) bool { return ref.End > end })
	for _, note := range old.Notes {
		if base.Notes = append(base.Notes, format.Note{End: min(note.End, end), Stamp: note.Stamp}); note.End >= end {
			break
		}
	}
	return base
}

// piecesFrom returns those of the log that hold an offset or later ones, leaving out its base.
func (p *Plan) piecesFrom(ctx context.Context, l *log, offset int64) (all []piece, err error) {
	if l.root != nil && offset < l.packed {
		err = p.packs.leaves(ctx, l.root.Refs, max(offset, l.root.LogFrom()), func(page format.Ref) bool { return page.Base < l.packed }, func(ref format.Ref) error {
			if ref.End <= l.packed && ref.Level > format.SectionLevel {
				return format.InObject(ref.Pack.Key(), format.Damaged("is missing, and older than --max-lag: do not pass --whole-log=false"))
			} else if ref.End <= l.packed {
				all = append(all, piece{Ref: ref})
			}
			return nil
		})
	}
	return append(all, l.tail...), err
}

// logFrom is the first offset that is neither given up nor in the base.
func (l *log) logFrom() int64 { return max(l.start, min(l.root.CleanTo(), l.packed)) }
