package door

import (
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/door/keeper"
	"driftlog/internal/door/relay"
	"driftlog/internal/timing"
)

// A greeting is a client's wait for its node's first bytes.
type greeting struct {
	began time.Duration
	over  atomic.Bool
}

// countGreetings tells the keeper of each path's queue. It needs d.mu. A client that has waited for long may never have spoken.
func (d *door) countGreetings() {
	if !d.greetingCounts.due(keeper.TickInterval / 10) { // or a crowd's arrival would cost its square
		return
	}
	now := relay.Now()
	for path, w := range d.watches {
		w.greetings = slices.DeleteFunc(w.greetings, func(g *greeting) bool { return g.over.Load() || now-g.began > timing.PeerAnswer })
		if path.Queue = (keeper.Queue{Clients: len(w.greetings)}); len(w.greetings) > 0 {
			path.Queue.Since = w.greetings[0].began
		}
	}
}
