package transport

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"
)

// A server that has all the connections it can take resets one that is out of use for a newcomer. That client connects again when it has
// something to say. If all are in use the newcomer is reset. Then the server says how crowded
// it is, and clients are sent elsewhere until it has room. It does the same while it is outpaced by its equals. See journal/paying-for-connections.md.

const (
	// disuse is how long a connection must have had nothing in flight before it gives way.
	disuse = 10 * time.Second

	// MaxCrowding is all clients.
	MaxCrowding = 64
	// Crowding rises by lockedOutStep each second while newcomers cannot get in, and up to mostOutpaced while the server is outpaced.
	// Clients take some seconds to leave. It falls by one in each easeInterval.
	lockedOutStep, mostOutpaced = 4, 24
	easeInterval                = 15 * time.Second
)

type crowding struct {
	mu sync.Mutex
	// quiet were found at lookedAt. The quietest is last.
	quiet    []quietConn
	lookedAt Instant
	// lockedOutAt is when a newcomer was last turned away, unless one has got in since.
	lockedOutAt Instant
	level       int
	steppedAt   Instant
	// userLockedOutAt is when [Conn.HasRoomAsOneOf] last said no.
	userLockedOutAt Instant
}

type quietConn struct {
	*Conn
	since Instant
}

// Crowding is how many of every [MaxCrowding] clients should be sent to other servers.
func (s *Server) Crowding() int { return int(s.crowded.Load()) }

// makeRoom is for a newcomer that finds so many connections. If it reports false, it has turned the newcomer away.
func (s *Server) makeRoom(newcomer net.Conn, connections, limit int) bool {
	now, cr := s.Now(), &s.crowding
	cr.mu.Lock()
	defer cr.mu.Unlock()
	if connections < limit && !s.tabs.areFull() || s.displaceQuietest(now) {
		cr.lockedOutAt = 0
		return true
	}
	cr.lockedOutAt = now
	s.metrics.turnedAway.Inc()
	s.Warn("turning clients away: add nodes, or raise the open-file limit or the memory", "connections", limit)
	resetOnClose(newcomer, true)
	bare(newcomer).Close()
	return false
}

func (s *Server) displaceQuietest(now Instant) bool {
	cr := &s.crowding
	if cr.lookedAt == 0 || now-cr.lookedAt >= lookInterval {
		cr.quiet, cr.lookedAt = nil, now
		for _, c := range s.allConns() {
			c.mu.Lock()
			if c.isQuietLocked() && now-c.lastCall >= disuse {
				cr.quiet = append(cr.quiet, quietConn{c, c.lastCall})
			}
			c.mu.Unlock()
		}
		slices.SortFunc(cr.quiet, func(a, b quietConn) int { return cmp.Compare(b.since, a.since) })
	}
	for len(cr.quiet) > 0 {
		quietest := cr.quiet[len(cr.quiet)-1]
		if cr.quiet = cr.quiet[:len(cr.quiet)-1]; quietest.giveWay() {
			return true
		}
	}
	return false
}

// isQuietLocked is true too of a client that has stopped in mid-request, unless it has been given memory for that.
func (c *Conn) isQuietLocked() bool { return c.first == nil && !c.finishing && !c.admitting.Load() }

func (q quietConn) giveWay() bool {
	still := q.finish()
	if still {
		q.Reset("quietest at the limit of connections")
	}
	return still
}

// CloseIfQuiet ends a connection that has had no request or reply for some time, and reports whether it did.
// It parts, since a client that has stood still may send more before it has read all its replies.
func (c *Conn) CloseIfQuiet(gap time.Duration) bool {
	c.mu.Lock()
	q := quietConn{c, c.lastCall}
	c.mu.Unlock()
	still := c.server.Now()-q.since >= gap && q.finish()
	if still {
		c.part()
	}
	return still
}

// finish reports whether the connection is still quiet. If so, it starts no request that comes meanwhile.
func (q quietConn) finish() bool {
	if seen, _ := q.socket.traffic(); seen.unread {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	still := q.isQuietLocked() && q.lastCall == q.since
	if still {
		q.finishLocked()
	}
	return still
}

// step is called at each check, and returns the level.
func (cr *crowding) step(now Instant, outpaced bool) int {
	cr.mu.Lock()
	defer cr.mu.Unlock()
	step := 0
	switch elapsed := now - cr.steppedAt; {
	case elapsed < CheckInterval:
	case cr.lockedOutAt != 0 && now-cr.lockedOutAt < lately, cr.userLockedOutAt != 0 && now-cr.userLockedOutAt < lately, outpaced && cr.level < mostOutpaced:
		step = lockedOutStep
	case elapsed >= easeInterval:
		step = -1
	}
	if step != 0 {
		cr.level, cr.steppedAt, cr.quiet = min(max(cr.level+step, 0), MaxCrowding), now, nil
	}
	return cr.level
}
