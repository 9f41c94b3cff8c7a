package store

import (
	"math"
	"time"
)

// A Wait is how long something takes that goes through the store: so many round trips at its
// measured latency, and not a duration that suits one store.
//
// A bound that a client's timeout or a promise sets is not a Wait, since it holds on any store.
type Wait struct {
	RoundTrips float64
	// Plus is the part that is not the store's, such as an interval that must come round first.
	Plus time.Duration
	// AtLeast is what the network or the scheduler may take, however fast the store is.
	AtLeast time.Duration
}

var (
	// Silent is the least silence from the store that can be a fault. The floor lets TCP send a lost packet again.
	Silent = Wait{RoundTrips: 4, Plus: 140 * time.Millisecond, AtLeast: 500 * time.Millisecond}
	// GiveUp is how long the store may do nothing for a node before that leaves its lanes to nodes that do better.
	GiveUp = Wait{RoundTrips: 4, Plus: 2400 * time.Millisecond}
)

// At is the wait's length at a latency, as a rule [Health.Latency].
func (w Wait) At(latency time.Duration) time.Duration {
	return max(w.AtLeast, w.Plus+time.Duration(math.Round(w.RoundTrips*float64(latency))))
}

const (
	// LongPatience bounds work of many requests in a row, such as a takeover or a search of the log. [Patience] is for one request.
	LongPatience = time.Minute
	// Work that has failed, as on a damaged object, is tried again after RetrySoon if clients wait for it, and after RetryLater if none does.
	RetrySoon, RetryLater = time.Second, 15 * time.Second
	// ComplaintInterval is the least time between two lines in the log about one kind of trouble with the store.
	ComplaintInterval = 30 * time.Second

	// The store's clock, as the dates of its answers show it, is up to DateGrain behind. An answer that
	// is dated up to MaxDateAge before the newest may merely have been slow.
	DateGrain, MaxDateAge = time.Second, time.Minute
)
