package node

import (
	"context"
	"math/rand/v2"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/timing"
)

// settleSkew is for a node that has started with a clock which is not the store's. It asks
// one peer after another, until one that has no such doubt bears the store out.
func (n *Node) settleSkew(ctx context.Context) {
	for sleep(ctx, pollInterval) {
		if nodes := n.View().Nodes; n.store.Skew() != 0 && len(nodes) > 0 {
			asking, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
			theirs, err := ask(asking, n, nodes[rand.IntN(len(nodes))], mesh.Time, n.tellTime, struct{}{})
			if cancel(); err == nil {
				n.store.BearOut(theirs)
			}
		}
	}
}

// tellTime gives the store's time if this node is sure of it, and otherwise zero.
func (n *Node) tellTime(context.Context, struct{}) (time.Time, error) {
	if now := n.store.Time(); n.store.Skew() == 0 {
		return now, nil
	}
	return time.Time{}, nil
}
