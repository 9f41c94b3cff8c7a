package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// This file makes a [Replica] a [feed.Receiver]. It outlasts its feeds.

// crossZoneBodyBytes cost as much to send to another zone, at $0.02 a GB, as a get does at $0.40 a million.
const crossZoneBodyBytes = 20_000

// feeding is what a replica knows of its feed.
type feeding struct {
	// since is when it began to want one, and epoch that of the last image.
	since time.Duration
	epoch format.Epoch
	// echoed is the last ping that came back, and unanswered about the first that has not, or lane.Never.
	echoed, unanswered time.Duration
	// assured is the last ping that came back from an owner with no doubt that the lane was its own.
	assured time.Duration
	// heard is when anything last came, and asOf what its last echo vouched for.
	heard, asOf time.Duration
	queue       queue
	// storeLatency is this node's at the last echo. storeSlowAt is when the store was last slow for it and for the owner too.
	storeLatency, storeSlowAt time.Duration
}

const (
	// An echo that takes queueDelay more than the feed's quickest has waited, at the owner or on its link, where a put would too.
	queueDelay = links.PingInterval / 5
	// The store then stands in for the owner, which hides the queue. So each node tries again after its own number of pings, from
	// leastSparedPings to mostSparedPings, and the owner's bytes rise by one lender's at a time.
	leastSparedPings, mostSparedPings = 10, 40
)

// A queue is what a feed's echoes show of the way from its owner.
type queue struct {
	// quickest is the least round trip, and waited says that the last was queueDelay more.
	quickest time.Duration
	waited   bool
	// seenAt is when there was last a queue.
	seenAt time.Duration
}

// echoed takes two slow echoes in a row for a queue. One may only have been behind a large body.
func (q *queue) echoed(now, roundTrip time.Duration) {
	q.quickest = min(q.quickest, roundTrip)
	waited := roundTrip-q.quickest >= queueDelay
	if waited && q.waited {
		q.seenAt = now
	}
	q.waited = waited
}

var noQueue = queue{quickest: lane.Never, seenAt: timing.LongAgo}

func (q *queue) spares(now time.Duration, self format.NodeID) bool {
	pings := leastSparedPings + self%(mostSparedPings-leastSparedPings)
	return now-q.seenAt < time.Duration(pings)*links.PingInterval
}

// Opened says that there is a new feed, which owes no echo yet.
func (r *Replica) Opened() {
	r.change(func() { r.feed.unanswered, r.feed.queue = lane.Never, noQueue })
}

func (r *Replica) hasReaders(now time.Duration) bool { return r.readAt.age(now) < r.set.KeepUnused }

// Ask is what to send the owner now. Once a ping is late it declines the bodies, which pings wait behind.
func (r *Replica) Ask(owner *format.Statement) feed.Ask {
	now, self := r.set.shell.Now(), r.set.shell.View().Self
	r.mu.Lock()
	defer r.mu.Unlock()
	a := feed.Ask{Lane: r.Lane, Ping: now}
	if r.ticket > r.confirmed {
		a.Ticket = r.ticket
	}
	standsBy := self.Seat.Taken && self.Seat.Lane == r.Lane &&
		slices.ContainsFunc(owner.Claims, func(claim format.Claim) bool { return claim.Lane == r.Lane && claim.Standby == self.ID })
	r.feed.unanswered = min(r.feed.unanswered, now)
	late, far := now-r.feed.unanswered >= lateAge, format.CrossesZones(self.Zone, owner.Zone)
	if !r.hasReaders(now) && (!standsBy || far) {
		return a
	}
	// A node that owns another lane lends nothing, since its link is for its own puts.
	a.Sharing = feed.Sharing{Borrows: true, Lends: !late && len(self.Claims) == 0, Zone: self.Zone, Spares: r.feed.queue.spares(now, self.ID)}
	switch {
	case late:
	case far && !r.sparesStore(now):
		a.MaxBodyBytes = crossZoneBodyBytes
	default:
		a.MaxBodyBytes = format.MaxObjectBytes
	}
	return a
}

// sparesStore has bodies fed across zones. Their gets are most of what a cluster asks of its store, and on one that queues they would keep
// flushes late for good. The relief hides its cause, so it outlasts that. The lock is held. See journal/a-store-that-queues.md.
func (r *Replica) sparesStore(now time.Duration) bool {
	return now-r.feed.storeSlowAt < store.LongPatience
}

var errZombie = errors.New("the lane is in a later epoch than its feed")

// Take takes the feed's next message. After an error that feed must not be used.
func (r *Replica) Take(m *feed.Message) (err error) {
	now, changed := r.set.shell.Now(), true
	var runs []format.Run
	switch m.Kind {
	case feed.Image:
		err = r.takeImage(m.Head)
	case feed.Segment:
		runs, changed, err = r.takeSegment(now, m)
	}
	if changed && m.Kind <= feed.Segment {
		r.set.shell.Changed(r.Lane)
	} else if len(runs) > 0 {
		r.set.shell.Grew(runs)
	}
	latency := r.set.shell.StoreLatency()
	r.change(func() {
		changed = now-r.provedAt > MaxAge || m.Kind == feed.Lost
		switch {
		case err != nil:
			r.failed()
		case r.feed.epoch == format.NoEpoch:
			err = format.Damaged("a feed that begins with no image")
		case r.feed.epoch < r.log.Next().Epoch:
			err, r.feed.echoed, r.feed.assured = errZombie, timing.LongAgo, timing.LongAgo
		default:
			r.hear(now, m, latency)
		}
	})
	if m.Kind > feed.Segment {
		if r.driver.Answered(); changed {
			r.set.shell.Changed(r.Lane)
			r.set.shell.Tend()
		}
	}
	return err
}

// hear is called with the lock held.
func (r *Replica) hear(now time.Duration, m *feed.Message, storeLatency time.Duration) {
	switch r.feed.heard = now; m.Kind {
	case feed.Echo:
		r.feed.queue.echoed(now, now-time.Duration(m.Number))
		r.feed.echoed = max(r.feed.echoed, time.Duration(m.Number))
		r.feed.unanswered = r.feed.echoed + links.PingInterval
		if m.Undecided() < feed.UnknownAge {
			r.feed.assured = r.feed.echoed
		}
		// An undecided put may have landed at once, and been read from the store. To look for it is of use only once it has taken longer than a look would.
		r.had(r.feed.echoed - m.Undecided())
		r.feed.asOf = r.feed.echoed - max(0, m.Undecided()-storeLatency)
		r.asOf = max(r.asOf, r.feed.asOf)
		if r.feed.storeLatency = storeLatency; min(m.Undecided(), storeLatency) >= timing.Brief {
			r.feed.storeSlowAt = now
		}
		if now-r.asOf < lateAge && !r.looks.underWay {
			r.looks.owedSince = lane.Never
		}
	case feed.Confirmed:
		r.confirmed = max(r.confirmed, m.Number)
	case feed.Lost:
		r.recentAt = max(r.recentAt, r.asOf)
		r.provedAt, r.asOf, r.feed.asOf = timing.LongAgo, timing.LongAgo, timing.LongAgo
		r.feed.echoed, r.feed.assured = timing.LongAgo, timing.LongAgo
	}
}

func (r *Replica) takeImage(lent []byte) error {
	bare, err := fold.Borrow(r.Lane, lent)
	if err == nil {
		epoch := bare.Next.Epoch
		r.log.Offer(bare)
		r.reachedEnd.Store(true)
		r.change(func() { r.feed.epoch = epoch })
	}
	return err
}

// takeSegment returns what it adds to the log, and whether it changes more than that.
func (r *Replica) takeSegment(now time.Duration, m *feed.Message) (runs []format.Run, changed bool, err error) {
	segment, err := format.DecodeSegment(m.Head)
	if err != nil {
		return nil, false, err
	}
	load := fold.Load{Segment: format.LaneSlot{Lane: r.Lane, At: segment.At}, Class: store.Live}
	for i := range segment.Runs {
		load.Bytes += int64(segment.Runs[i].Bytes)
	}
	if len(m.Body) > 0 && int64(len(m.Body)) != load.Bytes {
		return nil, false, format.Damaged("a body of %d bytes for runs of %d", len(m.Body), load.Bytes)
	}
	// The body comes first, or a reader might send to the store for it.
	wakes := func() bool { return true }
	switch {
	case len(m.Body) > 0:
		r.set.memory.Keep(load.Segment, m.Body)
	case load.Bytes == 0:
	case m.Lender.Node != 0:
		// Readers would find nothing to read yet. So they are woken by the fold or by the loan, whichever ends last.
		var ended atomic.Bool
		wakes = func() bool { return ended.Swap(true) }
		r.driver.Borrow(load, m.Lender, func() {
			if wakes() {
				r.set.shell.Grew(segment.Runs)
			}
		})
	case r.hasReaders(now) && !segment.At.Before(r.log.Next()):
		_ = r.set.memory.Load(load) // its readers will hear of a failure
	}
	fold.Strip(segment)
	err = r.log.Fold(segment)
	if wakes() {
		runs = segment.Runs
	}
	return runs, err != nil || fold.ChangesHoldings(segment), err
}
