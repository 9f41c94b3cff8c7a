package fitness

import (
	"time"

	"driftlog/internal/store"
)

// Once the store has recovered, neighbours pass their probes, and a node may still be waiting for puts that it sent before. Those say nothing of the node.

const (
	// A store that takes slowStore is slow. It has recovered when its latency falls to one part in recoveryFactor.
	slowStore, recoveryFactor = time.Second, 4
	// secondChance is for such a put to be sent again, and to land.
	secondChance = 3 * time.Second
)

type recovery struct {
	// landed is when a put last did in good time, and resumed when one did that was the first in a long stall.
	landed, resumed moment
	// shared is when the store last seemed to keep the neighbours waiting as it did this node.
	shared moment
	// slowForOthers is when the neighbours last found it slow, or nearly.
	slowForOthers moment
}

// observeRecovery takes the store's health at the last tick. It wants a sign from the node's own requests, since its witnesses may only have been resting.
func (j *Judge) observeRecovery(earlier store.Health) {
	r, health, stallBegan := &j.recovery, j.work.Store, j.now-j.lag
	if health.Claims != earlier.Claims && health.LastClaim < slowStore {
		if j.lag >= j.length(store.GiveUp) && !r.landed.after(stallBegan) {
			r.resumed.mark(j.now)
		}
		r.landed.mark(j.now)
	}
	if j.lag > 0 && (r.resumed.after(stallBegan) || health.Latency >= slowStore) && !j.outdone(1, j.lag) {
		r.shared.mark(j.now)
	}
	if lateFactor*j.usual(func(n Neighbour) time.Duration { return n.Latency }) >= slowStore {
		r.slowForOthers.mark(j.now)
	}
	// A node whose own path is slow by fits sees it recover again and again.
	if earlier.Latency >= slowStore && recoveryFactor*health.Latency <= earlier.Latency && r.slowForOthers.within(store.Patience, j.now) {
		j.arrears = 0
	}
}

// excused reports whether a lane's stall is from when the store was slow for all, and that has only just ended.
func (j *Judge) excused() bool {
	return j.recovery.shared.within(min(j.lag, secondChance), j.now) && j.work.Store.Latency < slowStore
}
