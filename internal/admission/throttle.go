package admission

import (
	"sync/atomic"
	"time"
)

// A client's timeout runs while its request waits at the gate. One that times out connects and sends everything again, which costs
// more than the request did. So while the queue holds more work than half of a client's patience allows for, the client is asked to wait
// before it sends more (KIP-219). No timeout runs there, and its events gather into larger batches.
//
// The throttle goes by the work that is in the queue, and not by how long any of it has waited. So it begins before anyone is late,
// and has no level that outlasts the backlog. See journal/throttle-by-backlog.md.
const (
	// MaxThrottle is for a backlog of one and a half times the client's patience. A throttle time is from half of what is due to all of it.
	MaxThrottle = 10 * time.Second
	// Nor is it more than the backlog, and floodFactor times as long as clients have been paused. A brief rush has left them little to send.
	floodFactor = 2
	// With no more than fewClients, to connect again costs next to nothing, and a pause could leave the node without work.
	fewClients = 16
	// meanTurns is about how many turns the usual work of one is taken over.
	meanTurns = 64
	// paceMemory is how far back the queue's pace is measured, and how long it is kept once nobody waits or is paused.
	paceMemory = time.Second
	// A gap between two turns of more than a stallDivisor of that is a pause or a takeover, and shows nothing of the pace.
	stallDivisor = 5
)

// A throttle knows how long the gate's queue will take. The gate's lock is needed for what is not atomic.
type throttle struct {
	// queued is the work that waits. Neither it nor done counts sequels, which nobody sees before their turn.
	queued int64
	// The queue has lately got so much work done in so many seconds.
	done, seconds float64
	// movedAt is its last turn, or its beginning. It has been moving for lasted.
	movedAt, lasted time.Duration

	// backlog and queueTime are durations. Some client is paused from beganAt to endsAt.
	backlog, queueTime, beganAt, endsAt atomic.Int64
	// turnWork is the usual work of a request from the queue.
	turnWork, connections atomic.Int64
}

func (p *Place) queuedWork() int64 {
	if p.Sequel {
		return 0
	}
	return workOf(p.Bytes)
}

func (t *throttle) noteArrival(now time.Duration, p *Place, first bool) {
	if t.queued += p.queuedWork(); !first {
		return
	}
	if now-max(t.movedAt, time.Duration(t.endsAt.Load())) > paceMemory {
		t.done, t.seconds, t.lasted = 0, 0, 0
	}
	t.movedAt = now
}

func (t *throttle) noteTurn(now time.Duration, p *Place) {
	if gap := now - t.movedAt; gap <= paceMemory/stallDivisor {
		kept := 1 - gap.Seconds()/paceMemory.Seconds()
		t.done, t.seconds, t.lasted = t.done*kept+float64(p.queuedWork()), t.seconds*kept+gap.Seconds(), t.lasted+gap
	}
	t.queued, t.movedAt = t.queued-p.queuedWork(), now
	t.turnWork.Add((workOf(p.Bytes) - t.turnWork.Load()) / meanTurns)
}

// observe takes the request that has waited for longest, if there is one. It looks no further ahead than the queue has lasted.
func (t *throttle) observe(now time.Duration, oldest *Place) {
	waited := time.Duration(0)
	if oldest != nil {
		waited = now - oldest.since
	}
	t.queueTime.Store(int64(waited))
	t.backlog.Store(int64(min(float64(t.queued)/max(t.done, 1)*t.seconds*float64(time.Second), float64(t.lasted))))
}

// SetConnections tells the gate how many clients there are.
func (g *Gate) SetConnections(n int) { g.throttle.connections.Store(int64(n)) }

// QueueTime is how long the oldest request in the queue has waited.
func (g *Gate) QueueTime() time.Duration { return time.Duration(g.throttle.queueTime.Load()) }

// Backlog is how long the requests in the queue will take to get in.
func (g *Gate) Backlog() time.Duration { return time.Duration(g.throttle.backlog.Load()) }

// ThrottleLeft is how long it is until every client that the queue has paused may send again.
func (g *Gate) ThrottleLeft() time.Duration {
	return max(time.Duration(g.throttle.endsAt.Load())-g.now(), 0)
}

// A Reply is all that its throttle time depends on.
type Reply struct {
	// Bytes and Patience are the request's.
	Bytes    int64
	Patience time.Duration
	// Pause is what its connection needs for a reason other than load: it is over a quota or about to be closed, or the node is stopping.
	Pause time.Duration
}

// ThrottleTime is how long a client should wait before its next request. One that asks for less than the usual work waits less.
// draw gives a random time below its argument, so that clients do not come back together.
func (g *Gate) ThrottleTime(r Reply, draw func(time.Duration) time.Duration) time.Duration {
	t, backlog := &g.throttle, g.Backlog()
	late := backlog - r.Patience/2
	if late <= 0 || t.connections.Load() <= fewClients {
		return r.Pause
	}
	now := g.now()
	if int64(now) >= t.endsAt.Load() {
		t.beganAt.Store(int64(now))
	}
	// It rises slowly at first, since such a backlog may well be gone before any client times out.
	lateness := min(float64(late)/float64(r.Patience), 1)
	due := min(time.Duration(lateness*lateness*float64(MaxThrottle)), backlog+floodFactor*max(now-time.Duration(t.beganAt.Load()), 0))
	share := min(float64(workOf(r.Bytes))/float64(max(t.turnWork.Load(), 1)), 1)
	half := time.Duration(share * float64(due) / 2)
	pause := half + draw(half+1)
	if int64(now+pause) > t.endsAt.Load() {
		t.endsAt.Store(int64(now + pause)) // a race can only keep another long one
	}
	return max(pause, r.Pause)
}
