package cluster

import (
	"time"

	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// These are the waits that follow the store's latency. Most allow four round trips: two requests in a
// row, each of which may need its twin. journal/tuning.md has their lengths on three stores.
var (
	// A watched chain has stalled after this long without a new slot: a pulse, and its put. An owner whose
	// connection is closed hears of it when we do; one that is cut off in silence may notice a ping later.
	ShortPatience = store.Wait{RoundTrips: 1, Plus: 160 * time.Millisecond, AtLeast: 250 * time.Millisecond}
	LongPatience  = store.Wait{RoundTrips: 1, Plus: 410 * time.Millisecond}
	// emptyPatience is for a lane that holds nothing, and so pulses seldom.
	emptyPatience = store.Wait{RoundTrips: 1, Plus: LongPatience.Plus + chain.EmptyPulseInterval}
	// rescueAfter is how long a lane may go without an owner before more nodes try to take it.
	rescueAfter = store.Wait{RoundTrips: 4, Plus: 1400 * time.Millisecond}
)

// length is how long a wait is on the store as this node finds it.
func (c *Core) length(wait store.Wait) time.Duration { return wait.At(c.local.Store.Latency) }
