package keeper

import (
	"time"

	"driftlog/internal/door/protocol"
)

// Every door watches every node, so pings grow with the square of a cluster. Most would tell nothing: a node that is sending to clients
// is alive, and no client waits for one that has none. Such a node is asked only every restInterval. See journal/calmer-doors.md.

const restInterval = 10 * PingInterval

// A dialogue is how far the pings on one path have got.
type dialogue struct {
	// due says that a ping is to be sent, and owed that no report has come since one was due.
	due, owed bool
	// unasked is the time since the last ping, and dry since the node sent a client anything. unheard is since either that or a report.
	unasked, dry, unheard time.Duration
	// These are as in the last ping.
	wantedView, cornered bool
}

// Due says that the path's next ping should go now.
func (p *Path) Due() bool { return p.due }

// Rested says that the node has not been asked for a while, and so should answer a ping before it is given a client.
func (p *Path) Rested() bool { return p.unheard >= overdue }

// Ping returns the one to send on a path, but for its number and the door's introduction.
func (k *Keeper) Ping(p *Path) protocol.Ping {
	p.due, p.owed, p.unasked, p.wantedView, p.cornered = false, true, 0, p.WantsView(), k.Cornered(p)
	return protocol.Ping{WantsView: p.wantedView, Cornered: p.cornered, Move: p.takeMoves()}
}

// needsPing takes whether the door is short of witnesses, without which no silence counts.
func (k *Keeper) needsPing(p *Path, unwitnessed bool) bool {
	switch {
	case p.WantsView() != p.wantedView || k.Cornered(p) != p.cornered:
		return true
	case p.unasked < PingInterval:
		return false
	case p.unasked >= restInterval || p.owed || p.viewer || len(p.moves) > 0 || !k.well(p) || k.lost(p.Node):
		return true
	}
	return p.dry >= PingInterval && (len(p.seats) > 0 || unwitnessed)
}
