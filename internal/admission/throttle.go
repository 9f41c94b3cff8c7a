package admission

import (
	"sync/atomic"
	"time"
)

// A client's timeout runs while its request waits at the gate. With thousands of clients that queue outlasts short timeouts. They then reconnect
// and send again, which costs more than the request did. So while there is a queue, the server asks them to wait before they send,
// where no timeout runs and their events gather into fewer requests. See journal/overload.md.
const (
	// A request that has been in its socket for longUnseen has been queueing too, though not yet at the gate. That shows
	// a flood sooner, but happens to a server that is only busy. So it calls for a throttle only if it is so most of the time.
	longUnseen = 5 * time.Millisecond
	// While there is a queue at the gate, the level rises by queueGain times the time that passes, since every client must hear of a flood
	// within its timeout. Otherwise it moves by gain, and as fast down as up, or the bursts that it causes would keep it up.
	queueGain, gain = 6, 3
	// No more than longestStep of a queue counts at once, or a pause would. bearableLevel is let go: a collection or a takeover causes as much.
	longestStep, bearableLevel = 20 * time.Millisecond, 600 * time.Millisecond
	// A throttle is at most about what it takes to serve every connection's full window. So a few clients get next to none.
	throttlePerConnection, MaxThrottle = time.Millisecond, 3 * time.Second
	// briefThrottle is enough for events to gather. It is the most for a queue that is only in the sockets, and for a client that would outwait MaxThrottle.
	briefThrottle = 1500 * time.Millisecond
	// Such a client gets none until the trouble has lasted for floodAfter, with no lull of longLull. A takeover's backlog is gone sooner,
	// and a pause would only make late the events that follow it.
	floodAfter, longLull = 2500 * time.Millisecond, time.Second
)

// A throttle is how long clients should stay away for the gate's queue to be empty most of the time. The gate's lock guards it.
type throttle struct {
	level      time.Duration
	observedAt time.Duration
	// The level has been above bearableLevel from began to troubledAt, but for lulls.
	began, troubledAt time.Duration
	// connections is set by the server, and mean is what follows from the level. While there is one, queued is how long requests wait.
	connections, mean, queued atomic.Int64
	// flood says that the trouble has lasted.
	flood atomic.Bool
}

// observe is told of each request that comes to the gate: whether it meets a queue there, and how long it has been unseen.
func (r *throttle) observe(now time.Duration, queue bool, unseen time.Duration) {
	elapsed := max(now-r.observedAt, 0)
	switch r.observedAt += elapsed; {
	case queue:
		r.level += queueGain * min(elapsed, longestStep)
	case unseen > longUnseen && r.level < bearableLevel+briefThrottle:
		r.level += gain * min(elapsed, longestStep)
	default:
		r.level -= gain * elapsed
	}
	most := min(time.Duration(r.connections.Load())*throttlePerConnection, MaxThrottle)
	r.level = min(max(r.level, 0), bearableLevel+most)
	if r.level > bearableLevel {
		if r.troubledAt == 0 || now-r.troubledAt > longLull {
			r.began = now
		}
		r.troubledAt = now
		r.flood.Store(now-r.began >= floodAfter)
	}
	if mean := int64(max(r.level-bearableLevel, 0)); mean != r.mean.Load() {
		r.mean.Store(mean)
	}
}

// SetConnections tells the gate how many clients there are.
func (g *Gate) SetConnections(n int) { g.throttle.connections.Store(int64(n)) }

// MeanThrottleTime is that of clients with little patience.
func (g *Gate) MeanThrottleTime() time.Duration { return time.Duration(g.throttle.mean.Load()) }

// ThrottleTime is how long a client should wait before its next bulk request. It is zero unless the server is overloaded.
// draw gives a random time below its argument, so that clients do not come back together.
func (g *Gate) ThrottleTime(patience time.Duration, draw func(time.Duration) time.Duration) time.Duration {
	mean := time.Duration(g.throttle.mean.Load())
	if patience > MaxThrottle {
		// Such a client does not give up in the queue, so a pause that is longer than the queue would only make its events late.
		mean = min(mean, briefThrottle, time.Duration(g.throttle.queued.Load()))
	}
	if mean <= 0 || patience > MaxThrottle && !g.throttle.flood.Load() {
		return 0
	}
	return mean/2 + draw(mean)
}
