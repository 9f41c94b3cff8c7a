package fitness

import (
	"sync/atomic"
	"time"
)

// activeFor is how long a client's request shows that clients can reach this node.
const activeFor = 2 * time.Second

// Activity tells whether clients have sent a node requests lately. Its zero value has seen none.
type Activity struct {
	// noted is set by a request, and moved into until at the next tick.
	noted atomic.Bool
	until atomic.Int64
}

// Note is called for each request, so it rarely writes and reads no clock. A nil Activity ignores it.
func (a *Activity) Note() {
	if a != nil && !a.noted.Load() {
		a.noted.Store(true)
	}
}

// Tick dates the requests that have come since the last one.
func (a *Activity) Tick(now time.Duration) {
	if a.noted.Swap(false) {
		a.until.Store(int64(now + activeFor))
	}
}

// Recent reports whether a Tick has found a request lately.
func (a *Activity) Recent(now time.Duration) bool { return now < time.Duration(a.until.Load()) }
