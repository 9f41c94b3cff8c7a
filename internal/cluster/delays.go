package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is how late a node's work is, second by second, and whether that is its own fault.
// slow.go has what follows if it is.

const (
	// delayWindow is what each of the Delays is measured over, not counting pauses.
	delayWindow = time.Second
	// Every pingsPerProbe-th ping asks for an echo.
	pingsPerProbe = 3

	// A delay counts once it is lateFactor times the neighbours', and its own margin more. Each margin
	// costs a client about half of a usual ack, and is above what a crowded machine does to all.
	lateFactor              = 2
	stalledMargin           = 300 * time.Millisecond
	linkMargin              = 50 * time.Millisecond
	putMargin, appendMargin = 100 * time.Millisecond, 100 * time.Millisecond
	unfedMargin             = 300 * time.Millisecond
	// congestedMargin is for a link that is only just too narrow. It doubles the p99 while medians have risen by this.
	congestedMargin = 40 * time.Millisecond
)

// Delays are those of one window. Put and Append are medians, in which a store's stragglers do not show, or zero if there was none.
type Delays struct {
	// Stalled is how much of the window the node's ticks were overdue.
	Stalled time.Duration
	// Link is the mean round trip to whichever peer had the best, so one slow peer does not count against it.
	Link time.Duration
	// Put is of a segment or a trial, and Append is from a client's request to its outcome.
	Put, Append time.Duration
	// Unfed is for how long it served a copy that was stale, under an owner that was there.
	Unfed time.Duration
}

// A window is the Delays so far.
type window struct {
	Delays
	awake time.Duration
	// puts and appends have a sample for each tick in which one ended.
	puts, appends []time.Duration
	// waited is for how much of it some append was waiting.
	waited time.Duration
	// putBytes is the size of the largest slot that was seen undecided.
	putBytes int64
	// began, computed, claims and clientBytes are the time and the counts of [Local] as it began, or at the last tick.
	began, computed     time.Duration
	claims, clientBytes int64
}

// echoes are a link's round trips in this window.
type echoes struct{ sum, count time.Duration }

func (e *echoes) add(roundTrip time.Duration) {
	e.sum, e.count = e.sum+min(max(roundTrip, 1), delayWindow), e.count+1
}

// least ignores zero, which is no sample.
func least(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// observeDelays takes a tick's news, after so much time awake.
func (c *Core) observeDelays(awake time.Duration) {
	h, w, seat := &c.health, &c.health.window, c.self.Seat
	w.awake, w.Stalled = w.awake+awake, w.Stalled+max(0, awake-TickInterval)
	if store := c.local.Store; store.Claims != w.claims {
		w.claims, w.puts = store.Claims, append(w.puts, store.LastClaim)
	}
	if took := c.local.Clients.AppendTook; took > 0 {
		w.appends = append(w.appends, took)
	}
	w.putBytes = max(w.putBytes, h.lagBytes)
	if c.local.Clients.Appending {
		w.waited += awake
	}
	if seat.Serving && !c.seating.fed[seat.Lane] && c.held(c.lane(seat.Lane)) {
		w.Unfed += awake
	}
	if w.awake >= delayWindow {
		c.closeWindow()
		c.weighWindow()
		*w = window{began: c.now, claims: w.claims, clientBytes: c.local.ClientBytes, computed: c.local.Computed}
	}
}

func (c *Core) closeWindow() {
	w, own := &c.health.window, &c.health.signs
	for _, l := range c.links {
		if l.echoes.count > 0 {
			w.Link, l.echoes = least(w.Link, l.echoes.sum/l.echoes.count), echoes{}
		}
	}
	if w.Link == 0 && len(c.links) > 0 && c.local.WriteVersion.Has(format.HealthSigns) {
		w.Link = w.awake // no echo has come back
	}
	if w.Put, w.Append = middle(w.puts), middle(w.appends); w.Append == 0 && w.waited == w.awake {
		w.Append = w.waited
	}
	c.health.slowness.busy = busyShare*(c.local.Computed-w.computed) >= c.now-w.began
	own.Delays, own.Latency = w.Delays, c.local.Store.Latency
	own.Sending = (c.local.ClientBytes - w.clientBytes) * 1000 / (c.now - w.began).Milliseconds()
}

// median is the lower one of the figures that some nodes have, or zero if none has one.
func median[T ~int64](signs []Signs, of func(Signs) T) T {
	var figures []T
	for _, s := range signs {
		if figure := of(s); figure > 0 {
			figures = append(figures, figure)
		}
	}
	return middle(figures)
}

func middle[T ~int64](figures []T) T {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/2]
}

// A lateness says in which ways a node is worse off than its neighbours.
type lateness struct {
	// itself is in whatever it does, and toStore is only in its puts.
	itself, toStore bool
}

func (c *Core) lateness() (late lateness) {
	own, others := c.health.signs, c.fitNeighbours(format.Slow)
	// Zero would be no sample, which for the first two it is not.
	stalled, unfed := func(s Signs) time.Duration { return s.Stalled + 1 }, func(s Signs) time.Duration { return s.Unfed + 1 }
	link, put := func(s Signs) time.Duration { return s.Link }, func(s Signs) time.Duration { return s.Put }
	appends := func(s Signs) time.Duration { return s.Append }
	over := func(by []Signs, factor, margin time.Duration, of func(Signs) time.Duration) bool {
		usual := median(by, of)
		return usual > 0 && of(own) > factor*usual+margin
	}
	// Among nodes with the same work, two small delays that agree count as much as one large one.
	congested := func(alike []Signs, work func(Signs) time.Duration) bool {
		alike = slices.DeleteFunc(slices.Clone(alike), func(s Signs) bool { return work(s) == 0 })
		return over(alike, lateFactor, linkMargin/5, link) && over(alike, 1, congestedMargin, work)
	}
	late.itself = over(others, lateFactor, stalledMargin, stalled) || over(others, lateFactor, linkMargin, link)
	if len(c.claims) > 0 && !c.local.Store.Throttling {
		late.toStore, late.itself = over(others, lateFactor, putMargin, put), late.itself || congested(others, put)
	} else if owner, members, known := c.crewSigns(); known {
		late.itself = late.itself || over(members, lateFactor, unfedMargin, unfed) || congested(members, appends) ||
			over(append(members, owner), lateFactor, appendMargin+owner.Link+owner.Stalled, appends)
	}
	return late
}

// crewSigns are those of the nodes that share this member's owner, and so its delays. They are not known if it is in doubt.
func (c *Core) crewSigns() (owner Signs, members []Signs, known bool) {
	seat := c.self.Seat
	if !seat.Taken {
		return owner, nil, false
	}
	r := c.lane(seat.Lane)
	for _, m := range c.neighbours() {
		if s := c.links[m.ID].signs; m.ID == r.owner {
			owner, known = s, c.held(r) && !r.HandingOver && !m.Standing.Behind
		} else if m.Seat.Taken && m.Seat.Lane == seat.Lane {
			members = append(members, s)
		}
	}
	return owner, members, known
}

// usualLatency is the store's as the neighbours find it. A node's own would follow its own trouble.
func (c *Core) usualLatency() time.Duration {
	return median(c.fitNeighbours(format.Slow), func(s Signs) time.Duration { return s.Latency })
}

// wantsComparison reports whether this node's puts, or its other requests, are so late that its neighbours should make some puts too.
func (c *Core) wantsComparison() bool {
	own, usual := c.health.signs, c.usualLatency()
	return len(c.claims) > 0 && usual > 0 && (own.Put > usual+putMargin || own.Latency > lateFactor*usual+putMargin && !c.local.Store.Throttling)
}
