package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/cluster/presence"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// changeOfHands is how long after losing its owner a lane is expected to get a new one.
const changeOfHands = 2 * time.Second

func (c *Core) plan() *routing.View {
	snapshot := c.snapshot()
	v := &routing.View{Self: c.nodes.Self(), Able: len(snapshot.Nodes), Open: c.balance.Open, Places: c.places(), Fitness: c.fitness.Verdict()}
	v.LacksRoom = c.room.lacking
	v.Layout.Lanes, v.Layout.Takers = snapshot.Layout(c.balance.Orders)
	v.Shares, v.OwnLanes = snapshot.Allowance()
	if c.view != nil {
		v.Serial = c.view.Serial + 1
	}
	successors := c.successors(snapshot)
	c.planLanes(v, successors)
	v.Nodes, v.Unreachable = c.nodes.ByReach()
	v.Beating, v.Joined = c.nodes.Beating(v.Unreachable), c.nodes.Joined()
	for _, m := range v.Unreachable {
		if c.nodes.Sought(m) {
			v.Sought = append(v.Sought, m.ID)
		}
	}
	for _, m := range c.nodes.All() {
		v.CatalogSlots = max(v.CatalogSlots, m.CatalogSlots)
		if m.Reachable && routing.IsShunned(m.Statement) {
			// A mere guess keeps it listed, since librdkafka may wait for minutes on a broker that is dropped.
			// But franz-go leaves a coordinator that resets its connections only once that is dropped.
			if v.Silent = append(v.Silent, m.Broker); m.Condition == format.Ready && !m.Shut {
				v.Brokers = append(v.Brokers, m.Statement)
			}
		} else if c.nodes.Alive(m) && m.Condition != format.Leaving && (m.Reachable || m.Condition == format.Ready) {
			v.Brokers = append(v.Brokers, m.Statement)
		} else if m.Condition != format.Leaving && !m.HungUp && !m.Succeeded && !c.nodes.Replaced(m) {
			v.Silent = append(v.Silent, m.Broker)
		}
	}
	c.planCrews(v)
	c.planChanges(v)
	c.planReaders(v, successors)
	c.planStale(v)
	if len(v.Brokers) == 0 {
		v.Brokers = append(v.Brokers, v.Self)
	}
	slices.SortStableFunc(v.Brokers, func(a, b *format.Statement) int { return cmp.Compare(a.Broker, b.Broker) })
	v.Brokers = slices.CompactFunc(v.Brokers, func(a, b *format.Statement) bool { return a.Broker == b.Broker })
	v.Alert, v.Pulse, v.Knock, v.Dial = c.nodes.Alert(), c.nodes.MayBeWatched(), c.nodes.KnockDue(), c.peersToDial(v)
	return v
}

func (c *Core) planLanes(v *routing.View, successors map[format.LaneID]format.NodeID) {
	var watched []*presence.Node
	for i := range c.lanes {
		r := &c.lanes[i]
		c.observeOwner(r)
		if c.rescues(r) {
			successors[r.Lane] = c.self.ID
		}
		route := routing.Route{Epoch: r.Epoch, Holdings: r.Holdings, Role: c.role(r, successors[r.Lane])}
		if c.balance.From == r.Lane {
			route.Shed = c.balance.Shed
		}
		owner := c.nodes.Node(r.owner)
		if c.claimed(r) && c.nodes.Alive(owner) && (owner.Condition == format.Ready || owner.Condition == format.Leaving) && !r.HandingOver {
			route.Owner = owner.Statement
		}
		if route.Role.Action == routing.Watch && r.Epoch != format.NoEpoch {
			watched = append(watched, owner)
		}
		v.Lanes = append(v.Lanes, route)
	}
	c.nodes.Watch(watched)
}

func (c *Core) planChanges(v *routing.View) {
	for i, route := range v.Lanes {
		r := &c.lanes[i]
		idle := route.Holdings.Empty() && route.Holdings.CatalogSlots == v.CatalogSlots && route.Holdings.Moves.Outgoing == nil && !r.mayYetWin
		if idle || route.Owner != nil && !r.Moving && v.Delivered(r.Lane) && route.Holdings.CatalogSlots == v.CatalogSlots {
			r.settledAt = c.now
		} else if c.now-r.settledAt < changeOfHands {
			v.Changing = true
		}
	}
}

// places is shared between views until some lane's holdings change. Of two lanes that are said
// to hold a partition, the one with the lower leader epoch has released it.
func (c *Core) places() routing.Places {
	if !c.placesStale && c.view != nil {
		return c.view.Places
	}
	c.placesStale = false
	places := routing.Places{}
	for _, r := range c.lanes {
		for _, p := range r.Holdings.Partitions {
			if other, known := places.Of(p.Partition); !known || other.LeaderEpoch < p.LeaderEpoch {
				places.Set(p.Partition, routing.Place{Lane: r.Lane, LeaderEpoch: p.LeaderEpoch})
			}
		}
	}
	c.keepReleased(places)
	return places
}

// peersToDial adds those that a lane ties this node to.
func (c *Core) peersToDial(v *routing.View) []*format.Statement {
	dial := c.nodes.ToDial(v.Nodes, v.Unreachable)
	for _, claim := range v.Self.Claims {
		for _, heir := range []*presence.Node{c.nodes.Node(claim.Standby), c.nodes.Node(claim.Second), c.reserveOf(claim.Lane)} {
			if heir != nil {
				dial = append(dial, heir.Statement)
			}
		}
	}
	if seat := v.Self.Seat; seat.Taken && v.Lane(seat.Lane).Owner != nil {
		dial = append(dial, v.Lane(seat.Lane).Owner)
	} else if seat.Taken {
		// The link is then up by the time that the heir has the lane, and the news needs no flood.
		if heir := c.nodes.Node(c.heirOf(&c.lane(seat.Lane).Claim)); isAble(heir) && heir.ID != c.self.ID {
			dial = append(dial, heir.Statement)
		}
	}
	for _, receiver := range c.balance.receivers {
		dial = append(dial, receiver.Statement)
	}
	return dial
}
