package transport

import (
	"sync/atomic"
	"time"
)

// Readers that are behind all get replies as large as they may be. If those together are more than
// the node's network carries within a client's timeout, each is thrown away half sent and asked for
// again, and nobody ever catches up. So a connection's replies shrink when they are slow to leave,
// and grow again when they are not. A client that has timed out comes back on a new connection, which
// starts small if any reply has been slow lately.
const (
	minPortionBytes, firstPortionBytes = 256 << 10, 1 << 20
	maxPortionBytes                    = 16 << 20
	// slowReply is well under the shortest usual timeout, because the socket still has to drain.
	slowReply = 150 * time.Millisecond
)

// A portion is how large one connection's next reply to a reader may be.
type portion struct {
	// These belong to the call that is first in the queue. lastBytes is what the last reply held.
	bytes, lastBytes int
	// slow is set by the writer.
	slow atomic.Bool
}

// next is called once the last reply has left.
func (p *portion) next(congested bool) int {
	switch {
	case p.bytes == 0 && congested:
		p.bytes = firstPortionBytes
	case p.bytes == 0:
		p.bytes = maxPortionBytes
	case p.slow.Swap(false):
		p.bytes = max(p.bytes/2, minPortionBytes)
	case p.lastBytes > p.bytes/2:
		p.bytes = min(p.bytes*2, maxPortionBytes)
	}
	return p.bytes
}

// NextPortion is how large a reader's reply should be at most, and UsedPortion notes how large it was.
// Only a call whose turn has come may call them.
func (c *Conn) NextPortion() int { return c.portion.next(c.server.congested()) }

// UsedPortion follows NextPortion.
func (c *Conn) UsedPortion(bytes int) { c.portion.lastBytes = bytes }

// noteWrite is called at the end of a write that had to wait for the client.
func (c *Conn) noteWrite(began Instant) {
	if now := c.server.Now(); now-began > slowReply {
		c.portion.slow.Store(true)
		c.server.congestedUntil.Store(int64(now + lately))
	}
}

func (s *Server) congested() bool { return int64(s.Now()) < s.congestedUntil.Load() }
