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
	Take            // the owner has said that it is gone, or all have lost it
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
	// Lost says that the lane is to be taken from an owner that has not given it up.
	Lost bool
	// Missed tells a follower that the owner's pings are late, so it may soon have to take the lane.
	Missed bool
	// Standby and Second are to be sent the headers of a lane that this node owns.
	Standby, Second format.NodeID
	// Inherited followed the lane under its last owner too.
	Inherited format.NodeID
}

// Followers yields those of them that there are.
func (r Role) Followers(yield func(format.NodeID) bool) {
	for _, id := range [...]format.NodeID{r.Standby, r.Second} {
		if id != 0 && !yield(id) {
			return
		}
	}
}

// StandsBy reports whether the node only follows a lane, so that no client waits for what it asks the store.
func (r Role) StandsBy() bool { return r.Action == Follow }
