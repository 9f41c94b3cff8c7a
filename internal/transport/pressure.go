package transport

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"
)

// A node that is short of processor has a queue of requests, most of it unseen in its sockets. With thousands of
// clients that queue outlasts their timeouts. They then reconnect and send again, which costs more than the request
// did, and soon nothing is answered in time. So the server asks them to wait before they send, where no timeout runs
// and their events gather into fewer requests. See journal/overload.md.
const (
	// The server looks every lookInterval, and is short of processor if it had to wait shortWait for its turn.
	lookInterval, shortWait = 20 * time.Millisecond, 5 * time.Millisecond
	// maxLook is the most that one look counts for, since the process may have been paused.
	maxLook = 100 * time.Millisecond
	// Pressure rises and falls by pressureGain times the time that passes: faster than a queue grows at twice the load.
	pressureGain = 2
	// bearablePressure is let go, since a collection or a takeover causes as much.
	bearablePressure = 300 * time.Millisecond
	// A respite is at most about what it takes to serve every connection's full window. So a few
	// clients get none: their windows are back-pressure enough.
	respitePerConnection, maxRespite = 500 * time.Microsecond, 3 * time.Second
	minPressedConnections            = 256
)

// pressure is how long clients should stay away, for the server to be short of processor no more than half the time.
type pressure struct {
	level time.Duration
	// respite is what follows from the level.
	respite atomic.Int64
	// backlogged is set by a poller that has left ready connections for its next round.
	backlogged atomic.Bool
}

func (p *pressure) observe(elapsed time.Duration, short bool, connections int) {
	step := pressureGain * min(elapsed, maxLook)
	if !short {
		step = -step
	}
	most := min(time.Duration(connections)*respitePerConnection, maxRespite)
	if connections < minPressedConnections {
		most = 0
	}
	p.level = min(max(p.level+step, 0), bearablePressure+most)
	p.respite.Store(int64(max(p.level-bearablePressure, 0)))
}

func (s *Server) watchPressure() {
	for s.ctx.Err() == nil {
		interval, connections, began := lookInterval, s.connections(), time.Now()
		if connections < minPressedConnections {
			interval = maxLook
		}
		time.Sleep(interval)
		runtime.Gosched() // a timer's goroutine goes to the front of the queue
		elapsed := time.Since(began)
		s.pressure.observe(elapsed, s.pressure.backlogged.Swap(false) || elapsed > interval+shortWait, connections)
	}
}

// Respite is how long a client should wait before its next bulk request. It is zero unless the server is
// overloaded, and differs from call to call, so that clients do not come back together.
func (s *Server) Respite() time.Duration {
	mean := time.Duration(s.pressure.respite.Load())
	if mean == 0 {
		return 0
	}
	return mean/2 + rand.N(mean)
}
