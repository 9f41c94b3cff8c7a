package cluster

import (
	"slices"
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// This file shows the cluster to package placement, and takes its orders.

// settleTime is how long a node must have been reachable to be given any work that has an owner.
const settleTime = time.Second

// farPatience is how long a hand-over or a move waits for a receiver whose store is slow. Only with work can that be found unfit, and passed over.
const farPatience = 10 * time.Second

// A balance is this node's part in spreading the work.
type balance struct {
	planner  placement.Planner
	capacity placement.Capacity
	placement.Orders
	// receivers are the nodes that it is handing lanes to.
	receivers []*presence.Node
	// putOff and shedPutOff are since when a hand-over, and a move, have waited for their receivers.
	putOff, shedPutOff placement.Lasting
}

func (c *Core) settings() placement.Settings {
	return placement.Settings{LaneLoad: c.local.LaneLoad, FirstLanes: c.local.FirstLanes, RetireAfter: c.local.RetireAfter}
}

func (c *Core) snapshot() *placement.Snapshot {
	s := &placement.Snapshot{Settings: c.settings(), Now: c.now, Self: c.self.ID, Ready: c.self.Condition == format.Ready}
	s.Carries, s.ShortOfMemory, s.Taxed = c.self.Carries, c.local.ShortOfMemory, c.balance.capacity.Taxed()
	s.Flooded = c.fitness.Verdict().Behind && c.fitness.MostOwnersAreStrained()
	s.Nodes = make([]placement.Node, 0, len(c.nodes.All()))
	millicores := make([]int64, 0, cap(s.Nodes))
	for _, m := range c.nodes.All() {
		// A node that is starting may not have said yet.
		if c.nodes.Alive(m) && m.Condition != format.Starting {
			s.Carries = min(s.Carries, m.Carries)
		}
		if c.nodes.Alive(m) && m.Millicores > 0 {
			millicores = append(millicores, m.Millicores)
		}
		leaving := m.Condition == format.Leaving
		s.Known, s.Alive = s.Known+oneIf(!leaving || !c.nodes.Replaced(m)), s.Alive+oneIf(!leaving && c.nodes.Alive(m))
	}
	if slices.Sort(millicores); len(millicores) > 0 {
		s.Cores = float64(millicores[len(millicores)/2]) / 1000
	}
	for _, m := range c.able() {
		s.Nodes = append(s.Nodes, placement.Node{ID: m.ID, Zone: m.Zone, Seat: m.Seat, Settled: c.now-m.Since >= settleTime})
	}
	for i := range c.lanes {
		r := &c.lanes[i]
		s.Lanes = append(s.Lanes, placement.Lane{
			Claim: r.Claim, Owner: r.owner, Held: c.held(r), Mine: c.claims[r.Lane] != nil, InArrears: r.pace.InArrears,
		})
	}
	return s
}

func (c *Core) judgeCapacity() {
	e := placement.Effort{Computed: c.local.Computed, HoldsBack: c.local.Pressed, Robbed: c.theft.robbed.Holds}
	for _, l := range c.local.Owned {
		if e.HoldsBack = e.HoldsBack || l.HoldsBack; c.claims[l.Lane] != nil && c.claims[l.Lane].Steady {
			e.Load, e.Committing = e.Load+c.claims[l.Lane].Load, e.Committing+c.lanes[l.Lane].pace.Committing
		}
	}
	health := c.local.Store
	e.HoldsBack = e.HoldsBack && health.Silence == 0 && !health.Throttling
	e.Shared = health.Latency < timing.Brief && c.fitness.MostOwnersAreStrained()
	c.self.Millicores = c.local.Millicores
	c.self.Carries = c.balance.capacity.Tick(c.now, c.local.Carries, e)
}

func (c *Core) rebalance() {
	b := &c.balance
	b.Orders, b.receivers = b.planner.Plan(c.snapshot()), nil
	far := func(id format.NodeID) bool { return c.links.Signs(id).FartherFromStore(c.local.Store.Latency) }
	shedsToFar := slices.ContainsFunc(b.Shed.To, func(to format.LaneID) bool { return far(c.lane(to).owner) })
	if !b.shedPutOff.Has(shedsToFar, c.now, farPatience) && shedsToFar {
		b.Shed = placement.Shed{}
	}
	toFar := func(order placement.HandOver) bool { return far(order.To) }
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
