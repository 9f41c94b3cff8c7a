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

// At is the wait's length at a latency, as a rule [Health.Latency].
func (w Wait) At(latency time.Duration) time.Duration {
	return max(w.AtLeast, w.Plus+time.Duration(math.Round(w.RoundTrips*float64(latency))))
}
