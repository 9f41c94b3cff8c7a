package recovery

import (
	"cmp"
	"context"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A lane that has written nothing looks just like one whose objects have not arrived. So silence proves nothing here, unless it
// is older than the lag. Every time is a bound, and is named for its side: `at` has surely passed, and `by` is surely no earlier.

const (
	// clockSkew is how far a node's view of the store's clock, which stamps packs, may be out.
	clockSkew = 2_000
	// markerSpread is the longest that a marker is taken to follow a commit whose record is not in the copy.
	markerSpread = 120_000
	// replacedWithin allows for an object from before the lag that has been deleted, and whose replacement is from within it.
	replacedWithin = 60_000
	// historyMargin is how long before the lag a lane's fold begins, so that its first state is from before any doubt.
	historyMargin = 2*replacedWithin + markerSpread
)

// A reach says how far a log, or an era of a shard, is proven to lack nothing.
type reach struct {
	wholeAt int64
	// endsWith is a lane whose whole fold it has, or nil. What one lane has committed is in order, and needs no clock.
	endsWith *lane
}

// has reports whether it is whole as of something that is in a lane's fold or before it, and had happened by a time. The lane may be nil.
func (r reach) has(within *lane, by int64) bool {
	return by <= r.wholeAt || within != nil && within == r.endsWith
}

// A horizon is the least reach of the logs and groups that end with each lane, and under nil that of the others.
type horizon map[*lane]int64

func (h horizon) add(r reach) {
	if at, known := h[r.endsWith]; !known || r.wholeAt < at {
		h[r.endsWith] = r.wholeAt
	}
}

// has is [reach.has] for the whole cluster.
func (h horizon) has(within *lane, by int64) bool {
	for endsWith, wholeAt := range h {
		if !(reach{wholeAt, endsWith}).has(within, by) {
			return false
		}
	}
	return true
}

func (h horizon) earliest() int64 {
	at := int64(forever)
	for _, wholeAt := range h {
		at = min(at, wholeAt)
	}
	return at
}

// beforeLag is a time as of which the copy has everything, on the operator's word.
func (p *Plan) beforeLag() int64 { return p.newest - p.MaxLag.Milliseconds() - replacedWithin }

// promised is that time for a log or a shard of which nothing later is known.
func (p *Plan) promised() int64 {
	if p.MaxLag == 0 {
		return forever
	}
	return p.beforeLag()
}

func (p *Plan) reachOf(l *log) (r reach) {
	for _, run := range l.runs {
		if run.End <= l.whole {
			r.wholeAt = max(r.wholeAt, run.at)
		}
	}
	for _, s := range l.states {
		if s.End <= l.whole {
			r.wholeAt = max(r.wholeAt, s.at)
		}
	}
	if l.latest.last && l.latest.End <= l.whole {
		r.endsWith = p.lanes[l.latest.lane]
	}
	if l.whole == l.known {
		r.wholeAt = max(r.wholeAt, p.promised())
	} else if l.losesOnlyRecent(l.whole) {
		r.wholeAt = max(r.wholeAt, p.beforeLag())
	}
	return r
}

// losesOnlyRecent reports whether all that is past an offset was written after the folds began.
func (l *log) losesOnlyRecent(end int64) bool {
	return len(l.states) > 0 && (l.states[0].End <= end || !l.states[0].initial && l.states[0].AdoptedAt == 0)
}

// settledBefore is the epoch of the last recovery if the copy has all that it kept, whose transactions were whole, and otherwise 0.
func (p *Plan) settledBefore() format.Epoch {
	if p.catalogShort || slices.ContainsFunc(p.order, func(l *log) bool { return !l.losesOnlyRecent(l.whole) }) {
		return 0
	}
	return p.packs.firstEpoch
}

// A bound says that a lane had drafted all its slots before some position by a time.
type bound struct {
	next format.Position
	by   int64
}

// storedBy is a bound whether the copy keeps the original's dates or has its own, which are later.
func storedBy(object store.Object) int64 {
	if object.Modified.IsZero() {
		return forever
	}
	return object.Modified.Add(store.DateGrain).UnixMilli()
}

func slotAfter(at format.Position) format.Position {
	return format.Position{Epoch: at.Epoch, Slot: at.Slot + 1}
}

// sortBounds leaves each with the earliest time of any that is as far on.
func (l *lane) sortBounds() {
	slices.SortFunc(l.bounds, func(a, b bound) int { return a.next.Compare(b.next) })
	for i := len(l.bounds) - 2; i >= 0; i-- {
		l.bounds[i].by = min(l.bounds[i].by, l.bounds[i+1].by)
	}
}

// draftedBy is a time by which the lane had drafted all its slots before a position.
func (l *lane) draftedBy(next format.Position) int64 {
	if i, _ := slices.BinarySearchFunc(l.bounds, next, func(b bound, next format.Position) int { return b.next.Compare(next) }); i < len(l.bounds) {
		return l.bounds[i].by
	}
	return forever
}

// boundByPacks dates the lanes of a copy whose objects' dates are of no use. A run is in the log before any pack has it, or what follows it.
func (p *Plan) boundByPacks() {
	for _, l := range p.order {
		for _, section := range p.packs.sections[l.name] {
			after, _ := slices.BinarySearchFunc(l.runs, section.End, func(run piece, end int64) int { return cmp.Compare(run.Base, end) })
			if after > 0 {
				in := l.runs[after-1].segment
				p.lanes[in.Lane].bounds = append(p.lanes[in.Lane].bounds, bound{slotAfter(in.At), packedBy(section)})
			}
		}
	}
	for _, l := range p.lanes {
		l.sortBounds()
	}
}

// packedBy is a time by which a section's events were in their log.
func packedBy(section format.Ref) int64 { return section.Stamp + clockSkew }

// markerDates takes the markers of one log in order. They have no timestamps, so it goes by what holds them.
type markerDates struct {
	*Plan
	log *log
	// runs begin after the last marker, and pieces end after it. It was written after passed.
	runs, pieces []piece
	passed       int64
}

// of returns the times between which a marker was written: after each state that lacks it, and before anything that has it.
func (d *markerDates) of(marker int64) (at, by int64) {
	for ; len(d.runs) > 0 && d.runs[0].Base <= marker; d.runs = d.runs[1:] {
		d.passed = max(d.passed, d.runs[0].at)
	}
	for d.pieces[0].End <= marker {
		d.pieces = d.pieces[1:]
	}
	at, by = d.passed, forever
	if d.pieces[0].segment == nil {
		by = packedBy(d.pieces[0].Ref)
	}
	if in, known := d.log.markers[marker]; known {
		by = min(by, d.lanes[in.Lane].draftedBy(slotAfter(in.At)))
	}
	for _, s := range d.log.states {
		if s.End <= marker {
			at = max(at, s.at)
		} else {
			by = min(by, d.lanes[s.lane].draftedBy(s.next))
		}
	}
	return at, by
}

// cleanedBy is a time by which every transaction in a log's base had committed.
func (p *Plan) cleanedBy(ctx context.Context, l *log) (by int64, err error) {
	by = forever
	for _, s := range l.states {
		if s.root.CleanTo() >= l.root.CleanTo() {
			by = min(by, p.lanes[s.lane].draftedBy(s.next))
		}
	}
	if refs := l.root.Base.Refs; len(refs) > 0 {
		var listed []store.Object
		if listed, err = listPage(ctx, p.source, refs[len(refs)-1].Pack.Key(), "", 1); len(listed) > 0 {
			by = min(by, storedBy(listed[0]))
		}
	}
	return by, err
}
