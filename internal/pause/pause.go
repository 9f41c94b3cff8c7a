// Package pause keeps a node that wakes from acting on old requests. While a node is paused its clients give up, do the
// same thing through another node, and go on. What they asked of the paused node would then undo their later work.
//
// A [Watch] knows when the process last woke. A request that changes anything carries a [Permit], which runs out when the
// process wakes after the request may have reached it.
//
// A pause can fall between any check and its effect. So a permit is checked last, when the request has been bound to what
// it acts on: a slot of the catalog, an offset, or a place in a shard's order. What is done late is then done to that state,
// or not at all.
package pause

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"driftlog/internal/timing"
)

const (
	// Long is the shortest stop that counts. A shorter one delays a request as a network may, and no client gives up so soon.
	Long = time.Second
	// Backlog is how long a node that has woken takes to get round to all its sockets.
	Backlog = 500 * time.Millisecond
)

// ErrOld refuses a request that is from before a pause. It has had no effect.
var ErrOld = errors.New("this node was paused after the request may have reached it")

// A Watch takes a long gap between two questions for a pause. Every request asks, so a process
// that is only short of processor shows no gap, however late any one goroutine runs. An idle one must ask every [timing.Tick]. A nil Watch sees no pause.
type Watch struct {
	now  func() time.Time
	last atomic.Pointer[look]
}

type look struct {
	at, wokeAt, stalledAt time.Time
	pauses                int
	elapsed               time.Duration
}

// NewWatch takes the clock, which is time.Now in a node.
func NewWatch(now func() time.Time) *Watch {
	w := &Watch{now: now}
	w.last.Store(&look{at: now()})
	return w
}

// WokeAt is when the last pause was seen to be over, or the zero time. Whoever asks first after a pause finds it.
func (w *Watch) WokeAt() time.Time { return w.look().wokeAt }

// StalledAt is WokeAt for any stop of over [timing.Hiccup]. No client gives up so soon, but peers may take a lane over.
func (w *Watch) StalledAt() time.Time { return w.look().stalledAt }

// Count is how many pauses there have been.
func (w *Watch) Count() int { return w.look().pauses }

// Elapsed is a clock that also runs while the machine is suspended. From each look to the next it goes by whichever clock has moved more,
// so it never goes back, and a wall clock that is set back or slowed does not hold it up. The Watch must not be nil.
func (w *Watch) Elapsed() time.Duration { return w.look().elapsed }

func (w *Watch) look() look {
	for w != nil {
		last := w.last.Load()
		now := w.now()
		// The monotonic clock stands still while a machine is suspended. A step of the wall clock only costs clients a retry.
		gap := max(now.Sub(last.at), now.Round(0).Sub(last.at.Round(0)))
		if gap < timing.Tick/2 {
			same := *last
			same.elapsed += max(0, now.Sub(last.at))
			return same
		}
		next := &look{now, last.wokeAt, last.stalledAt, last.pauses, last.elapsed + gap}
		if gap > timing.Hiccup {
			next.stalledAt = now
		}
		if gap > Long {
			next.wokeAt, next.pauses = now, last.pauses+1
		}
		if w.last.CompareAndSwap(last, next) {
			return *next
		}
	}
	return look{}
}

// PausedSince reports whether the process has woken after a moment.
func (w *Watch) PausedSince(t time.Time) bool { return t.Before(w.WokeAt()) }

// A Permit lets one request take effect until the next pause. A nil one never runs out.
type Permit struct {
	watch   *Watch
	since   time.Time
	life    time.Duration // or zero, for no limit
	gone    func() bool   // or nil
	refused atomic.Bool
}

// Permit is for a request that cannot have reached the node before a moment.
func (w *Watch) Permit(since time.Time) *Permit { return &Permit{watch: w, since: since} }

// For makes a new permit also run out so long after its moment. It is for a request that may have been delayed where no Watch sees.
func (p *Permit) For(life time.Duration) *Permit {
	p.life = life
	return p
}

// Until makes a new permit also run out once its client has gone, or lost its rights. A node that waits for the store is as late as one that is paused.
func (p *Permit) Until(gone func() bool) *Permit {
	if earlier := p.gone; earlier != nil {
		p.gone = func() bool { return earlier() || gone() }
	} else {
		p.gone = gone
	}
	return p
}

// Check returns nil or ErrOld.
func (p *Permit) Check() error {
	switch {
	case p == nil:
	case p.watch.PausedSince(p.since), p.life != 0 && p.watch.now().Sub(p.since) > p.life, p.gone != nil && p.gone():
		p.refused.Store(true)
		return ErrOld
	}
	return nil
}

// Refused reports whether a Check has failed.
func (p *Permit) Refused() bool { return p != nil && p.refused.Load() }

type permitKey struct{}

// With returns a context that carries a permit.
func With(ctx context.Context, p *Permit) context.Context {
	return context.WithValue(ctx, permitKey{}, p)
}

// PermitOf is nil for work that no client's request is behind.
func PermitOf(ctx context.Context) *Permit {
	p, _ := ctx.Value(permitKey{}).(*Permit)
	return p
}
