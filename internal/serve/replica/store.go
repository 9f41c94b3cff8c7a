package replica

import (
	"context"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// This file is when a replica looks at its lane in the store. It takes one look at a time, and none unless somebody
// waits. So with any number of readers, a late feed costs each member about three looks a second. Each is a round
// of gets and a listing of one key, and each segment's header is read once. Bodies are read only as readers come to them.
// None of it goes through the owner.

const (
	// leapAfter is how far behind a replica may be for a listing to find its end sooner than rounds of gets do.
	leapAfter = time.Second
	// An owner's confirmation is overdue after this many round trips, and never before MaxAge.
	confirmRoundTrips = 4
)

// looking is what a replica knows of its looks.
type looking struct {
	underWay bool
	// The last one began at beganAt, with the log at from.
	beganAt time.Duration
	from    format.Position
	// endedAt is when the last one reached the end.
	endedAt time.Duration
	// owedSince is when the first look began since one reached the end, or lane.Never. After a failure none begins until retryAt.
	owedSince, retryAt time.Duration
	// asked is the newest ticket that the store is to confirm, and refused the newest that it has failed to.
	asked, refused int64
}

// A Look is one turn to the store. It confirms the log, as of when it began.
type Look struct {
	// Leap has it begin with a listing of the slots. Otherwise it expects so many new Slots.
	Leap  bool
	Slots int
	// Background says that no reader waits. It goes behind the flushes: a throttle may be what holds checkpoints up.
	Background bool
}

// want says that a reader would like to know of newer events. Every look wakes the waiting fetches, which then want another.
func (r *Replica) want() {
	if !r.wanted.Load() {
		r.wanted.Store(true)
	}
}

// consider begins a look, if a question waits for the store, or a reader waits and the feed will not do.
func (r *Replica) consider() {
	now, route := r.set.shell.Now(), r.set.shell.View().Lane(r.Lane)
	r.begin(now, false, func() bool {
		awaited := r.asOf
		if route.Owner != nil {
			awaited = max(awaited, r.feed.since) // a first image is on its way
		}
		lacking := now-awaited >= r.feedsTime(now) || route.Overdue && now-r.looks.beganAt >= lateAge && r.log.LacksRelease()
		return r.asksStore() || r.wanted.Load() && lacking && now >= r.looks.retryAt
	})
}

// feedsTime is how far behind the feed may be before a look. On a slow store the owner's puts are late all the time, and a look is too slow
// to make the log current: it only makes them later. So an owner that answers has as long as it takes to count as stuck.
func (r *Replica) feedsTime(now time.Duration) time.Duration {
	if latency := r.feed.storeLatency; latency >= timing.Brief && now-r.feed.echoed < lateAge {
		return store.GiveUp.At(latency)
	}
	return lateAge
}

func (r *Replica) asksStore() bool { return r.looks.asked > max(r.confirmed, r.looks.refused) }

// begin starts a look if none is under way, and a condition holds under the lock.
func (r *Replica) begin(now time.Duration, background bool, due func() bool) {
	if !r.holds(func() bool { return !r.looks.underWay && due() }) {
		return
	}
	look, l := Look{Background: background}, &r.looks
	r.mu.Lock()
	if l.underWay {
		r.mu.Unlock()
		return
	}
	next := r.log.Next()
	if look.Leap = now-max(r.asOf, l.endedAt) > leapAfter || next == chain.Nowhere; !look.Leap && next != l.from {
		look.Slots = int((now - r.asOf) / lane.DefaultLimits.FlushInterval)
	}
	l.underWay, l.beganAt, l.from, l.owedSince = true, now, next, min(l.owedSince, now)
	r.wanted.Store(false)
	r.mu.Unlock()
	if background {
		r.set.background.Add(1)
	}
	r.driver.Look(look)
}

// Look is a sequential procedure. If its context is cancelled, another look follows at once.
func (r *Replica) Look(ctx context.Context, client store.Client, look Look) error {
	shell := r.set.shell
	if look.Background {
		defer r.set.background.Add(-1)
		client = behindFlushes{client}
	}
	shell.InspectOwned(r.Lane, func(state *fold.State) {
		r.offer(state)
		look.Leap = false // it lacks only its own puts
	})
	more, err := false, error(nil)
	if !r.set.reserve(r) {
		err = ErrNoRoom
	} else if look.Leap {
		more, err = r.log.Leap(ctx, client, r.cold)
		shell.Changed(r.Lane)
	}
	if err == nil && r.set.needed != nil {
		var needed format.Position
		needed, err = r.set.needed(ctx, r.Lane)
		r.log.Witness(needed)
	}
	began, ticket := shell.Now(), int64(0)
	if r.change(func() { ticket = r.ticket }); err == nil && !more {
		err = r.log.Confirm(ctx, client, look.Slots, func() { shell.Changed(r.Lane) })
	}
	r.change(func() {
		l := &r.looks
		switch l.underWay = false; {
		case err != nil && ctx.Err() == context.Canceled, err == nil && more:
			if !look.Background {
				r.want()
			}
		case err != nil:
			r.failed()
			l.owedSince, l.retryAt, l.refused = timing.LongAgo, shell.Now()+patience, ticket
		default:
			r.had(began)
			r.confirmed, l.owedSince, l.endedAt = max(r.confirmed, ticket), lane.Never, shell.Now()
		}
	})
	r.driver.Answered()
	shell.Changed(r.Lane)
	r.consider()
	return err
}

type behindFlushes struct{ store.Client }

func (c behindFlushes) Start(ctx context.Context, r store.Request) store.Pending {
	r.Class = max(r.Class, store.Live)
	return c.Client.Start(ctx, r)
}
