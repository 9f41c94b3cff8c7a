package routing

import (
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An Action is what a node should do about a lane.
type Action uint8

const (
	Ignore   Action = iota
	Follow          // be the standby
	Watch           // take over if the chain stalls
	Take            // the owner has said that it is gone, or has hung up on all
	Keep            // own it
	HandOver        // hand it to the standby
	Abandon         // stop at once
)

func (r Action) String() string {
	return [...]string{"ignore", "follow", "watch", "take", "keep", "hand over", "abandon"}[r]
}

// A Role is an Action, and what goes with it.
type Role struct {
	Action Action
	// Epoch is the one that the role is about.
	Epoch format.Epoch
	// Patience is how long a watched chain must stall. Zero means that a stall proves nothing yet.
	Patience store.Wait
	// Fading says that the owner has missed pings. A standby then looks at the chain already, and a stall counts from
	// that look if the role that follows has this too.
	Fading bool
	// Standby is to be sent the headers of a lane that this node owns.
	Standby format.NodeID
}
