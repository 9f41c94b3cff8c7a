package links

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// This file is when a peer's silence is out of character. A fixed wait would have to suit the most crowded host. So a peer
// gets twice the longest gap that it has lately left, or that this node's own stalls would have: see journal/suspicion.md.

const (
	// usualGap is between the pings of a punctual peer, since times are known only to a tick.
	usualGap = PingInterval + TickInterval
	// mostPatience is for a peer that has been very late, or has been heard for less than probation.
	mostPatience, probation = Silence + 2*usualGap, 2 * WireSilence
	// gapMemory is how long it takes to forget two thirds of a gap.
	gapMemory = 2 * time.Minute
)

// A longest is the longest gap of late.
type longest time.Duration

func (l *longest) note(gap time.Duration) { *l = max(*l, longest(min(gap, mostPatience))) }

func (l *longest) fade(passed time.Duration) {
	*l -= *l * longest(min(passed, timing.Hiccup)) / longest(gapMemory)
}

// A rhythm is how a peer's messages have been coming.
type rhythm struct {
	// heardAt is for its last message, and livedAt for its last sign of life, which may be an offer.
	began, heardAt, livedAt time.Duration
	gap                     longest
	overdue                 bool
}

func (t *Table) noteRhythm(peer format.NodeID) {
	r := t.rhythms[peer]
	if r == nil {
		r = &rhythm{began: t.now, heardAt: t.now}
		t.rhythms[peer] = r
	}
	r.gap.note(t.now - r.heardAt)
	r.heardAt, r.livedAt, r.overdue = t.now, t.now, false
}

// Offered says that a peer has committed a segment. That keeps no link up, but an owner that gets its work done is not overdue.
func (t *Table) Offered(peer format.NodeID) {
	if r := t.rhythms[peer]; r != nil {
		r.livedAt, r.overdue = t.now, false
	}
}

// judgeRhythms takes the time since the last tick, and reports whether some peer has become overdue.
// None does unless another has just been heard, or the fault may be this node's.
func (t *Table) judgeRhythms(passed, echo time.Duration) (changed bool) {
	if passed >= WireSilence { // a pause says nothing of how punctual a node is, but what it knew is out of date
		clear(t.rhythms)
		return false
	}
	t.ownGap.fade(passed)
	t.ownGap.note(PingInterval + passed)
	hearing := false
	for _, r := range t.rhythms {
		hearing = hearing || t.now-r.heardAt <= usualGap
	}
	for peer, r := range t.rhythms {
		if r.gap.fade(passed); passed > timing.Hiccup {
			r.livedAt = t.now
		}
		if t.now-r.heardAt >= WireSilence {
			delete(t.rhythms, peer)
		} else if hearing && !r.overdue && t.now-r.livedAt > t.patience(r)+echoesOfSilence*echo-TickInterval/2 {
			r.overdue, changed = true, true
		}
	}
	return changed
}

func (t *Table) patience(r *rhythm) time.Duration {
	if r.heardAt-r.began < probation {
		return mostPatience
	}
	return min(2*max(usualGap, time.Duration(r.gap), time.Duration(t.ownGap)), mostPatience)
}

// Overdue reports whether a peer has been silent for far longer than it has lately been, while others were heard.
func (t *Table) Overdue(peer format.NodeID) bool {
	return t.rhythms[peer] != nil && t.rhythms[peer].overdue
}

// Quiet is how long ago a peer was heard, with a link or without. It is [WireSilence] if that was longer ago, or never.
func (t *Table) Quiet(peer format.NodeID) time.Duration {
	if r := t.rhythms[peer]; r != nil {
		return t.now - r.heardAt
	}
	return WireSilence
}
