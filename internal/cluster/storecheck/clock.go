package storecheck

import (
	"context"
	"math/rand/v2"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/sleep"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// A Clock compares the store's time, as this node knows it, with its peers'.
type Clock struct {
	Cluster *cluster.Cluster
	Store   *driver.Driver
}

// SettleSkew is for a node that has started with a clock which is not the store's. It asks
// one peer after another, until one that has no such doubt bears the store out.
func (c *Clock) SettleSkew(ctx context.Context) {
	for sleep.For(ctx, timing.Poll) {
		if nodes := c.Cluster.View().Nodes; c.Store.Skew() != 0 && len(nodes) > 0 {
			asking, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
			theirs, err := cluster.Ask(asking, c.Cluster, nodes[rand.IntN(len(nodes))], mesh.Time, c.TellTime, struct{}{})
			if cancel(); err == nil {
				c.Store.BearOut(theirs)
			}
		}
	}
}

// TellTime gives the store's time if this node is sure of it, and otherwise zero.
func (c *Clock) TellTime(context.Context, struct{}) (time.Time, error) {
	if now := c.Store.Time(); c.Store.Skew() == 0 {
		return now, nil
	}
	return time.Time{}, nil
}
