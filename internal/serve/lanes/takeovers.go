package lanes

import (
	"slices"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

// maxTakeoversKept is how many a node can tell of.
const maxTakeoversKept = 16

// A Takeover is one that this node made.
type Takeover struct {
	At    time.Time
	Lane  format.LaneID
	Epoch format.Epoch
	// Lost says that the last owner did not give the lane up.
	Lost bool
}

// gaveUp reports whether a lane's last owner is in reach, and has said that it owns the lane no more. A step that began
// as a watch, as when its node had just woken, can end at the seal of a hand-over.
func gaveUp(v *routing.View, id format.LaneID, owner format.NodeID) bool {
	return v.Lane(id).Role.Action == routing.Take && slices.ContainsFunc(v.Nodes, func(m *format.Statement) bool { return m.ID == owner })
}

func (f *Follower) noteTakeover(state *fold.State, action routing.Action, lost bool) {
	f.Taken.WithLabelValues(action.String()).Inc()
	f.mu.Lock()
	defer f.mu.Unlock()
	takeover := Takeover{time.Now(), state.Lane, state.Next.Epoch, lost}
	f.takeovers = append(f.takeovers[max(0, len(f.takeovers)+1-maxTakeoversKept):], takeover)
}

// Takeovers are the last few that this node made.
func (f *Follower) Takeovers() []Takeover {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.takeovers)
}
