package door

import (
	"errors"
	"os"
	"time"

	"driftlog/internal/door/relay"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// While a door stands still its clients give up, and go on through another. What they left in its sockets would then undo their later
// work, and no node could tell. So a door that wakes passes on nothing more from the connections that it had, or that waited for it.

const pausedReason = "paused"

// A backlog is a listener's queue in the kernel.
type backlog struct {
	listener Listener
	clock    *pause.Watch
	// emptyAt matters only against the last pause, so it is renewed only after one.
	emptyAt time.Time
}

// accept also returns a moment that is before a pause if the connection may be.
func (b *backlog) accept() (relay.Conn, time.Time, error) {
	for {
		behind, now := b.clock.PausedSince(b.emptyAt), time.Now()
		if behind && b.listener.IsEmpty() {
			b.emptyAt = now
		}
		b.listener.SetDeadline(now.Add(pause.Long)) // so that a pause ends the wait. If it fails, so does the accept
		if accepted, err := b.listener.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
			conn, _ := accepted.(relay.Conn)
			return conn, b.emptyAt, err
		}
	}
}

// resetAfterPause does not wait for each client to speak. One that awaits no answers would not learn that those events were lost.
func (d *door) resetAfterPause() {
	d.mu.Lock()
	var clients []*client
	if pauses := d.clock.Count(); pauses != d.pauses {
		d.pauses, clients = pauses, d.clients()
	}
	d.mu.Unlock()
	if len(clients) > 0 {
		d.logger.Warn("the door has stood still, so its clients are reset")
	}
	for _, c := range clients {
		if c.stale() {
			c.pair.Reset()
		}
	}
}

// hasGivenUp is true of a client that has hung up while it was held. It may have gone on through another door, and a node could
// act on what it has sent before the close had followed that. A client that sends and closes at once is not held for so long.
func (d *door) hasGivenUp(conn relay.Conn, c *client) bool {
	return d.clock.Elapsed()-c.made > pause.Long && hasHungUp(conn)
}

// A stallClock bounds the age of clients' connections. The kernel accepts them while the door is stopped, so one that
// the door meets just after a stall may be as old as that stall. Its times are by [pause.Watch.Elapsed].
type stallClock struct {
	// clear is the last look before the latest stall, and its backlog may last until busy.
	looked, clear, busy time.Duration
}

// look must be called at every tick. It returns the earliest that a connection which is accepted now can have been made.
func (c *stallClock) look(now time.Duration) (earliest time.Duration) {
	if now-c.looked > timing.Hiccup {
		if c.looked >= c.busy {
			c.clear = c.looked
		}
		c.busy = now + pause.Backlog
	}
	if c.looked = now; now < c.busy {
		return c.clear
	}
	return now
}
