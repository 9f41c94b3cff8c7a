package recovery

import (
	"cmp"
	"slices"
	"time"
)

// A missing pack ends its log, unless retention has passed it. The old cluster may have given it up without the copy's knowing,
// and a lifecycle rule goes on taking packs between the disaster and the recovery. The log then begins after it.

// expired reports whether retention has passed events of some age by now.
func (p *Plan) expired(l *log, stamp int64) bool {
	millis, now := l.topic.Settings.Retention().Millis, p.bucket.Time()
	if now.IsZero() {
		now = time.Now()
	}
	return millis >= 0 && max(p.newest, now.UnixMilli())+clockSkew-stamp >= millis
}

// afterUndatedLoss is for a log whose index has expired with its lane's checkpoints, so that nothing says how old the missing packs were.
// If what follows them is too old for the lag to explain that, and all that is before them has expired, it begins there.
func (p *Plan) afterUndatedLoss(l *log, all pieces) extent {
	e, end := extent{start: l.start, packed: l.start}, l.start
	if l.topic.Settings.Retention().Millis < 0 || slices.ContainsFunc(l.states, func(s sighting) bool { return s.root.End() > 0 }) {
		return e
	}
	for _, next := range all {
		if next.segment != nil {
			break
		}
		expired := p.expired(l, next.Stamp)
		if next.Base > end && (expired || next.Stamp < p.promised()) {
			e.start, e.packed = next.Base, next.Base
		}
		if end = max(end, next.End); !expired {
			break
		}
	}
	return e
}

// afterSizeLimit begins at the last unbroken stretch of pieces, if retention by size would have given up all that is before it anyway.
func (p *Plan) afterSizeLimit(l *log, all pieces) extent {
	none := extent{start: l.start, packed: l.start}
	for _, first := range all {
		if first.Base <= l.start {
			continue
		}
		tail, end := all.from(first.Base)
		var bytes, at int64 = 0, first.Base
		for _, s := range tail {
			if s.Base == at {
				bytes += cmp.Or(s.Bytes, s.Length)
			}
			at = s.End
		}
		if limit := l.topic.Settings.Retention().Bytes; limit >= 0 && bytes >= limit && end == l.known {
			return extent{start: first.Base, packed: first.Base}
		}
		break
	}
	return none
}
