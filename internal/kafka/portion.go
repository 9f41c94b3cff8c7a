package kafka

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
	// slowReply is well under the shortest usual timeout, because the socket still has to drain.
	slowReply = 150 * time.Millisecond
	// slowMemory is how long "lately" is.
	slowMemory = 5 * time.Second
)

// A portion is how large one connection's next Fetch reply may be.
type portion struct {
	// These belong to the fetch that is first in the queue. lastBytes is what the last reply held.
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
		p.bytes = maxFetchBytes
	case p.slow.Swap(false):
		p.bytes = max(p.bytes/2, minPortionBytes)
	case p.lastBytes > p.bytes/2:
		p.bytes = min(p.bytes*2, maxFetchBytes)
	}
	return p.bytes
}

// noteWrite is called at the end of a write that had to wait for the client.
func (c *conn) noteWrite(began instant) {
	if now := c.server.now(); now-began > slowReply {
		c.portion.slow.Store(true)
		c.server.congestedUntil.Store(int64(now + slowMemory))
	}
}

func (s *Server) congested() bool { return int64(s.now()) < s.congestedUntil.Load() }
