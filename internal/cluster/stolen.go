package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/format"
)

// This file is a node whose host keeps much of its processors' time from it. That comes and goes within seconds, and the node need not
// guess at it from its delays: the system says so. Only the difference from other nodes counts, so a host that robs all alike moves nothing.
// A member passes on clients in proportion, and an owner whose puts are late gives its lane to a node that is spared. See journal/demand-alone.md.

const (
	// A node states what it loses in steps of stolenStep, and below leastStolen nothing. It is robbed if that is stolenGap more than is usual.
	stolenStep, leastStolen, stolenGap = 10, 20, 20
	// An heir must lose heirGap less than the owner.
	heirGap = 30
	// A hand-over stops a lane for about 0.4 s. So an owner is robbed for robbedAfter first, and has had the lane for leastTenure.
	robbedAfter, leastTenure = 2 * time.Second, 10 * time.Second
)

type theft struct {
	// robbed is against the neighbours' median, and harmed is whether that makes an owner's work late.
	robbed, harmed placement.Lasting
	// shed is the Crowding that makes up for it.
	shed    uint8
	ownedAt time.Duration
}

// judgeTheft is for each plan.
func (c *Core) judgeTheft() {
	t, stated := &c.theft, &c.self.Stolen
	if is := c.local.Stolen; max(is, *stated)-min(is, *stated) >= stolenStep {
		*stated = (is + stolenStep/2) / stolenStep * stolenStep * uint8(oneIf(is >= leastStolen))
	}
	var others []uint8
	for _, m := range c.possibleStandbys() {
		if statesTheft(m) {
			others = append(others, m.Stolen)
		}
	}
	usual := *stated
	if slices.Sort(others); len(others) > 0 {
		usual = others[(len(others)-1)/2]
	}
	// Clients that have been passed on come back only when half of the gap has closed.
	gap := uint8(stolenGap >> oneIf(t.shed > 0))
	if t.shed = 0; t.robbed.Has(*stated >= usual+gap, c.now, robbedAfter) {
		t.shed = uint8(format.MaxCrowding * int(*stated-usual) / int(100-usual))
	}
}

// statesTheft is false of an earlier release.
func statesTheft(m *presence.Node) bool { return m.Millicores > 0 }

// relieve hands a robbed owner's lanes over.
func (c *Core) relieve() {
	harmed := c.self.Condition == format.Ready && c.fitness.PutsLag() && slices.ContainsFunc(sortedKeys(c.claims), func(id format.LaneID) bool { return c.sparedHeir(id) != nil })
	if !c.theft.harmed.Has(harmed, c.now, robbedAfter) || c.now-c.theft.ownedAt < leastTenure {
		return
	}
	for _, id := range sortedKeys(c.claims) {
		if heir := c.sparedHeir(id); heir != nil && !c.claims[id].Moving {
			c.handOver(c.claims[id], heir, false)
		}
	}
}

// sparedHeir loses much less than this node, or is nil. It is a lane's reserve, or else its standby, or else the member that loses least.
func (c *Core) sparedHeir(id format.LaneID) *presence.Node {
	claim, reserve := c.claims[id], c.reserveOf(id)
	heirs := slices.DeleteFunc(c.possibleStandbys(), func(m *presence.Node) bool {
		return m != reserve && !serves(m, id) || !statesTheft(m) || m.Stolen+heirGap > c.self.Stolen || !c.canRelieve(m)
	})
	if len(heirs) == 0 || claim.Holdings.Empty() {
		return nil
	}
	return slices.MinFunc(heirs, func(a, b *presence.Node) int {
		return cmp.Or(oneIf(b == reserve)-oneIf(a == reserve), oneIf(b.ID == claim.Standby)-oneIf(a.ID == claim.Standby), cmp.Compare(a.Stolen, b.Stolen))
	})
}

// canRelieve reports whether a node is on time, and has no busy lane.
func (c *Core) canRelieve(m *presence.Node) bool {
	return m.Condition == format.Ready && busyLanes(m) == 0 && c.links.Has(m.ID) && c.links.Fresh(m.ID) && !c.links.Signs(m.ID).Late
}
