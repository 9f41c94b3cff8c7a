package cluster

import (
	"time"

	"driftlog/internal/chain"
	"driftlog/internal/store"
)

// These are the waits that follow the store's latency. Most allow four round trips: two requests in a
// row, each of which may need its twin. journal/tuning.md has their lengths on three stores.
var (
	// A watched chain has stalled after this long without a new slot: a pulse, and its put. An owner whose
	// connection is closed hears of it when we do; one that is cut off in silence may notice a ping later.
	shortPatience = store.Wait{RoundTrips: 1, Plus: 160 * time.Millisecond, AtLeast: 250 * time.Millisecond}
	longPatience  = store.Wait{RoundTrips: 1, Plus: 410 * time.Millisecond}
	// emptyPatience is for a lane that holds nothing, and so pulses seldom.
	emptyPatience = store.Wait{RoundTrips: 1, Plus: longPatience.Plus + chain.EmptyPulseInterval}
	// rescueAfter is how long a lane may go without an owner before more nodes try to take it.
	rescueAfter = store.Wait{RoundTrips: 4, Plus: 1400 * time.Millisecond}

	// skipInterval is how much longer a standby waits after each look for a checkpoint.
	skipInterval = store.Wait{RoundTrips: 1, AtLeast: 50 * time.Millisecond}
	// slowStep is how long a standby's step may take before its shell may have dropped the newest offers.
	slowStep = store.Wait{RoundTrips: 2, Plus: 2 * time.Second}

	// storelessSilence is the least silence from the store that a node tells others about. The floor
	// lets TCP send a lost packet again.
	storelessSilence = store.Wait{RoundTrips: 4, Plus: 140 * time.Millisecond, AtLeast: 500 * time.Millisecond}
	// giveUpSilence is how long the store may be silent before a node gives up its lanes, and
	// so refuses the appends that wait on them.
	giveUpSilence = store.Wait{RoundTrips: 4, Plus: 2400 * time.Millisecond}

	// Once a node's lag passes suspectLag its neighbours make a trial, so that even idle ones have a lag
	// to compare. A trial must pass within it, so the floor is for moving a full segment. At stuckLag
	// the node is stuck, if that is lagFactor times what is usual among them.
	suspectLag = store.Wait{RoundTrips: 4, Plus: 400 * time.Millisecond, AtLeast: time.Second}
	stuckLag   = store.Wait{RoundTrips: 4, Plus: 2400 * time.Millisecond}

	// alertPeriod is how long a node stays alert after the last sign that the cluster is split.
	alertPeriod = store.Wait{RoundTrips: 4, Plus: 4400 * time.Millisecond}
	// knockWait is how long a live owner may take to read a knock and pulse.
	knockWait = store.Wait{RoundTrips: 4, Plus: knockInterval, AtLeast: knockInterval + 300*time.Millisecond}
	// beatLife is how long a heartbeat counts for.
	beatLife = store.Wait{RoundTrips: 4, Plus: 1400 * time.Millisecond}
)

// length is how long a wait is on the store as this node finds it.
func (c *Core) length(wait store.Wait) time.Duration { return wait.At(c.local.Store.Latency) }
