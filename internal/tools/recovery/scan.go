package recovery

import (
	"cmp"
	"context"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// firstPackedSince is where the first piece begins that was packed after a time, or else the log's tail.
func (p *Plan) firstPackedSince(ctx context.Context, l *log, since int64) (first int64, err error) {
	if first = l.packed; l.root != nil {
		err = p.packs.leaves(ctx, l.root.Refs, l.logFrom(), func(page format.Ref) bool { return page.Stamp >= since }, func(ref format.Ref) error {
			if ref.Stamp >= since {
				first = min(first, ref.Base)
			}
			return nil
		})
	}
	return first, err
}

// scan finds a log's parts, from the first piece that was packed after a time.
func (p *Plan) scan(ctx context.Context, l *log, since int64) (err error) {
	l.parts = nil
	if l.scanned, err = p.firstPackedSince(ctx, l, since); err != nil {
		return err
	}
	known := map[int64]bool{}
	for _, s := range l.states {
		for _, part := range s.Parts.Open {
			if known[part.First] = true; s.End == l.latest.End || s.at >= since {
				l.scanned = min(l.scanned, part.First)
			}
		}
	}
	l.scanned = max(l.scanned, l.logFrom())
	pieces, err := p.piecesFrom(ctx, l, l.scanned)
	if err != nil {
		return err
	}
	last, dates := map[int64]*txnPart{}, markerDates{Plan: p, log: l, runs: l.runs, pieces: pieces}
	return p.packs.read(ctx, l.name, pieces, l.scanned, l.whole, func(data []byte) error {
		for b := range batch.All(data) {
			if b.Transactional() && !b.Imported() {
				seen := l.see(b, last[b.ProducerID()], known[b.BaseOffset()])
				if last[b.ProducerID()] = seen; b.Control() {
					seen.at, seen.by = dates.of(seen.marker)
				}
			}
		}
		return nil
	})
}

// see takes a producer's next batch and its last part, and returns the part that the batch is in.
func (l *log) see(b batch.Batch, p *txnPart, opens bool) *txnPart {
	if p == nil || p.fate != open {
		p = &txnPart{
			place: part.Place{Partition: l.name}, producer: b.ProducerID(), epoch: b.ProducerEpoch(), first: b.BaseOffset(), last: -1, marker: forever, cut: &l.cut,
			begun: !b.Control() && (p != nil || opens || b.BaseOffset() == 0 || b.BaseSequence() == 0),
		}
		l.parts = append(l.parts, p)
	}
	if !b.Control() {
		p.last = b.BaseOffset()
	} else if p.fate, p.marker = aborted, b.BaseOffset(); b.Commits() {
		p.fate = committed
	}
	return p
}

// find returns the part that may have a name, and whether it surely does. Of a producer's parts that begin before the scan, only the last can reach into it.
func (l *log) find(producer int64, name, lastTrimmed part.Name) (_ *txnPart, sure bool) {
	term, sure := l.terms[name.First]
	if sure && part.Term(term) != name.Opened {
		return nil, false
	}
	i, found := slices.BinarySearchFunc(l.parts, name.First, func(p *txnPart, first int64) int { return cmp.Compare(p.first, first) })
	if !found && name.First < l.scanned { // the log may begin inside its first batch
		i = slices.IndexFunc(l.parts, func(p *txnPart) bool { return p.producer == producer })
		found = i >= 0 && (!l.parts[i].begun || l.parts[i].first < l.scanned) && name == lastTrimmed && l.parts[i].marker < l.closedBefore(name)
		sure = slices.ContainsFunc(l.states, func(s sighting) bool { return s.End >= l.scanned && s.hasOpen(name) })
	}
	if !found || l.parts[i].producer != producer || l.parts[i].fate == aborted {
		return nil, false
	}
	return l.parts[i], sure
}

func (s sighting) hasOpen(name part.Name) bool {
	return slices.ContainsFunc(s.Parts.Open, func(open format.OpenPart) bool {
		return open.First == name.First && part.Term(open.LeaderEpoch) == name.Opened
	})
}

// closedBefore is an offset that a state shows to be past all of a part. If none does, it is past any part's marker.
func (l *log) closedBefore(name part.Name) int64 {
	end := int64(forever + 1)
	for _, s := range l.states {
		if s.End > name.First && !s.hasOpen(name) {
			end = min(end, s.End)
		}
	}
	return end
}

func (l *log) partlyScanned() bool { return l.scanned > l.logFrom() }

// needsBeginning reports whether a part's first offset is unknown, and may have to be in an abort that is written anew.
func (l *log) needsBeginning(p *txnPart) bool {
	return !p.begun && !p.commits() && p.first < l.cut && p.marker >= l.kept.End()
}

// openAtCut are the parts that need a marker.
func (l *log) openAtCut() (parts []*txnPart) {
	for _, p := range l.parts {
		if p.first < l.cut && p.marker >= l.cut {
			parts = append(parts, p)
		}
	}
	return parts
}
