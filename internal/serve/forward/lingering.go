package forward

import (
	"sync/atomic"
	"time"
)

// Lingering is a stopping node's time for each append that [lane.Append.Lingers].
type Lingering struct {
	// Now is the node's clock.
	Now func() time.Duration
	// A producer may begin until takesUntil, and is paused by its first ack. What it has sent by then is passed on until passesUntil.
	// Both are 0 until the node stops.
	takesUntil, passesUntil atomic.Int64
}

// Begin leaves an append's target time between the two, and again before the node must exit: a batch that is stored
// and not answered comes twice, which is worse than a refusal. So with a slow store the node does not linger at all.
func (l *Lingering) Begin(now, exitIn, target time.Duration) {
	exit := now + exitIn
	if passesUntil := exit - target - lingerMargin; passesUntil-target > now {
		l.passesUntil.Store(int64(passesUntil))
		l.takesUntil.Store(int64(passesUntil - target))
	}
}

// Watch ends the lingering if the hand-over is late. The store has then turned slow, and what is held for the next owner would get no ack in time.
func (l *Lingering) Watch(target time.Duration, handOver func()) {
	late := time.AfterFunc(target+target/2, func() {
		l.takesUntil.Store(0)
		l.passesUntil.Store(0)
	})
	defer late.Stop()
	handOver()
}

// lingerMargin is for an owner's wait for stragglers.
const lingerMargin = 100 * time.Millisecond

// Takes reports whether a producer may still begin.
func (l *Lingering) Takes() bool { return l.before(&l.takesUntil) }

// Passes reports whether batches are still passed on.
func (l *Lingering) Passes() bool { return l.before(&l.passesUntil) }

// before reads no clock while the node is not stopping.
func (l *Lingering) before(instant *atomic.Int64) bool {
	until := time.Duration(instant.Load())
	return until != 0 && l.Now() < until
}

// End lets no more producers begin, and waits for those that have.
func (l *Lingering) End(awaitProducers func()) {
	if l.takesUntil.Swap(0) != 0 {
		awaitProducers()
		l.passesUntil.Store(0)
	}
}
