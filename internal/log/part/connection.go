package part

import "time"

// A Connection is a client's, to any node. Before KIP-890 consecutive transactions look alike, and
// only its connection tells a request that the client has given up on from a new one.
type Connection struct {
	// ID is random, and not zero.
	ID uint64
	// Since is no later than when the client sent its first write on it. Whoever passes it
	// to another node puts it on that node's clock, and errs towards the past.
	Since time.Time
}

// A Gate keeps out the connections that a producer has left behind. The zero Gate admits all.
type Gate struct {
	// Carrier is the connection that brought the last request, or zero.
	Carrier uint64
	// At is when that was taken, or when all connections came to be distrusted.
	At time.Time
}

// Pass reports whether a request came on the connection that carried the last, or on one that was made since. If so it is now the last.
func (g *Gate) Pass(c Connection, now time.Time) bool {
	if !g.Admits(c) {
		return false
	}
	*g = Gate{c.ID, now}
	return true
}

// Admits is Pass, but changes nothing.
func (g *Gate) Admits(c Connection) bool { return g.At.IsZero() || g.Carries(c) || c.Since.After(g.At) }

// Carries reports whether a connection brought the last request.
func (g *Gate) Carries(c Connection) bool { return c.ID == g.Carrier && c.ID != 0 }

// LeftBehind reports whether the producer is known to have gone from a connection to another. Unlike Pass, it gives the benefit of any doubt.
func (g *Gate) LeftBehind(c Connection) bool { return g.Carrier != 0 && c.ID != 0 && !g.Admits(c) }
