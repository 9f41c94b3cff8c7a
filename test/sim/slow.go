package sim

import (
	"fmt"
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is a node that does all that it should, late.

const (
	// A calm cluster takes all lanes from a slow node within slowBound, and is then watched for slowFor.
	slowBound, slowFor = 15 * time.Second, 45 * time.Second
	// restoredBound is for the node to have its work again: the rest of a spell, and a probe.
	restoredBound = time.Minute
)

// A drag is what is added to each of a node's requests to the store, and each of its messages to or from a peer.
type drag struct{ store, peers time.Duration }

// slowOnce slows one busy owner of a calm cluster, or else the store for all, which must move nothing.
func (w *world) slowOnce() {
	running := w.runningNodes()
	i := slices.IndexFunc(running, (*node).busy)
	isSlow := func(n *node) bool { return n.view().Self.Condition == format.Slow }
	if len(running) < 3 || i < 0 || w.scenario.has(badClocks) || slices.ContainsFunc(running, isSlow) {
		return
	}
	victims, d := running[i:i+1], oneOf(w, drag{store: time.Second}, drag{peers: 60 * ms})
	if d.store > 0 && w.chance(0.3) {
		victims = running
	}
	for _, n := range victims {
		w.tracef("FAULT %v is slow: %+v", n, d)
		n.drag = d
	}
	victim, alone := running[i], len(victims) == 1
	w.runFor(slowBound)
	if alone && len(victim.ownerships) > 0 {
		w.failf("no progress: %v has been slow for %v, and has a lane", victim, slowBound)
	}
	replaced := w.count(slowNodeReplaced, alone && isSlow(victim))
	for end := w.now + slowFor; w.now < end; w.runFor(lookInterval) {
		for _, n := range running {
			if (n != victim || !alone) && isSlow(n) {
				w.failf("no progress: %v is held to be slow, and is no worse off than others", n)
			} else if n == victim && replaced && (len(n.ownerships) > 0 || !isSlow(n)) {
				w.failf("no progress: %v has work again, and is as slow as before", n)
			}
		}
	}
	w.tracef("no node is slow")
	for _, n := range victims {
		n.drag = drag{}
	}
	w.runUntil(restoredBound, lookInterval, func() string {
		if isSlow(victim) {
			return fmt.Sprintf("%v is sound, and held to be slow", victim)
		}
		return ""
	})
	w.awaitRecovery()
	w.awaitCalm()
}
