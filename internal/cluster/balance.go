package cluster

import (
	"slices"
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/format"
)

// This file shows the cluster to package placement, and takes its orders.

// settleTime is how long a node must have been reachable to be given any work that has an owner.
const settleTime = time.Second

// farPatience is how long a hand-over waits for a receiver whose store is slow. Only with a lane can that be found unfit, and passed over.
const farPatience = 10 * time.Second

// A balance is this node's part in spreading the work.
type balance struct {
	planner placement.Planner
	placement.Orders
	// receivers are the nodes that it is handing lanes to.
	receivers []*presence.Node
	putOff    placement.Lasting
}

func (c *Core) settings() placement.Settings {
	return placement.Settings{LaneLoad: c.local.LaneLoad, FirstLanes: c.local.FirstLanes, RetireAfter: c.local.RetireAfter}
}

func (c *Core) snapshot() *placement.Snapshot {
	s := &placement.Snapshot{Settings: c.settings(), Now: c.now, Self: c.self.ID, Ready: c.self.Condition == format.Ready}
	for _, m := range c.nodes.All() {
		if m.Condition != format.Leaving {
			s.Known, s.Alive = s.Known+1, s.Alive+oneIf(c.nodes.Alive(m))
		}
	}
	for _, m := range c.able() {
		s.Nodes = append(s.Nodes, placement.Node{ID: m.ID, Zone: m.Zone, Seat: m.Seat, Settled: c.now-m.Since >= settleTime})
	}
	for i := range c.lanes {
		r := &c.lanes[i]
		s.Lanes = append(s.Lanes, placement.Lane{
			Claim: r.Claim, Owner: r.owner, Held: c.held(r), Mine: c.claims[r.Lane] != nil,
		})
	}
	return s
}

func (c *Core) rebalance() {
	b := &c.balance
	b.Orders, b.receivers = b.planner.Plan(c.snapshot()), nil
	toFar := func(order placement.HandOver) bool {
		return c.links.Signs(order.To).FartherFromStore(c.local.Store.Latency)
	}
	waited := b.putOff.Has(slices.ContainsFunc(b.HandOvers, toFar), c.now, farPatience)
	for _, order := range b.HandOvers {
		c.handOver(c.claims[order.Lane], c.nodes.Node(order.To), toFar(order) && !waited)
	}
}

// handOver makes the receiver a lane's standby, and hands that over once it is warm.
func (c *Core) handOver(claim *format.Claim, receiver *presence.Node, putOff bool) {
	if claim.HandingOver {
		return
	}
	if c.balance.receivers = append(c.balance.receivers, receiver); c.canStandBy(receiver.ID) {
		claim.HandingOver = claim.Standby == receiver.ID && slices.Contains(receiver.Warm, claim.Lane) && !putOff
		claim.Standby = receiver.ID
	}
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
