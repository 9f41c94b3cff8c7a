package replica

import (
	"errors"
	"slices"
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
}

// Opened says that there is a new feed, which owes no echo yet.
func (r *Replica) Opened() { r.change(func() { r.feed.unanswered = lane.Never }) }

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
	switch r.feed.unanswered = min(r.feed.unanswered, now); {
	case now-r.feed.unanswered >= lateAge:
	case feed.CrossesZones(self, owner):
		if r.hasReaders(now) {
			a.MaxBodyBytes = crossZoneBodyBytes
		}
	case r.hasReaders(now) || standsBy:
		a.MaxBodyBytes = format.MaxObjectBytes
	}
	return a
}

var errZombie = errors.New("the lane is in a later epoch than its feed")

// Take takes the feed's next message. After an error that feed must not be used.
func (r *Replica) Take(m *feed.Message) (err error) {
	now, changed := r.set.shell.Now(), true
	switch m.Kind {
	case feed.Image:
		err = r.takeImage(m.Head)
	case feed.Segment:
		changed, err = r.takeSegment(now, m)
	}
	if changed && m.Kind <= feed.Segment {
		r.set.shell.Changed()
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
			r.set.shell.Changed()
			r.set.shell.Tend()
		}
	}
	return err
}

// hear is called with the lock held.
func (r *Replica) hear(now time.Duration, m *feed.Message, storeLatency time.Duration) {
	switch r.feed.heard = now; m.Kind {
	case feed.Echo:
		r.feed.echoed = max(r.feed.echoed, time.Duration(m.Number))
		r.feed.unanswered = r.feed.echoed + links.PingInterval
		if m.Undecided() < feed.UnknownAge {
			r.feed.assured = r.feed.echoed
		}
		// An undecided put may have landed at once, and been read from the store. To look for it is of use only once it has taken longer than a look would.
		r.had(r.feed.echoed - m.Undecided())
		r.feed.asOf = r.feed.echoed - max(0, m.Undecided()-storeLatency)
		r.asOf = max(r.asOf, r.feed.asOf)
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

func (r *Replica) takeSegment(now time.Duration, m *feed.Message) (changed bool, err error) {
	segment, err := format.DecodeSegment(m.Head)
	if err != nil {
		return false, err
	}
	load := fold.Load{Segment: format.LaneSlot{Lane: r.Lane, At: segment.At}, Class: store.Live}
	for i := range segment.Runs {
		load.Bytes += int64(segment.Runs[i].Bytes)
	}
	if len(m.Body) > 0 && int64(len(m.Body)) != load.Bytes {
		return false, format.Damaged("a body of %d bytes for runs of %d", len(m.Body), load.Bytes)
	}
	// The body comes first, or a reader might send to the store for it.
	if len(m.Body) > 0 {
		r.set.memory.Keep(load.Segment, m.Body)
	} else if load.Bytes > 0 && r.hasReaders(now) && !segment.At.Before(r.log.Next()) {
		_ = r.set.memory.Load(load) // its readers will hear of a failure
	}
	fold.Strip(segment)
	err = r.log.Fold(segment)
	return err != nil || len(segment.Runs) > 0 || fold.ChangesHoldings(segment), err
}
