package cluster

import (
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// This file is what the core knows of each lane, and what its own node tells it about them.

// A laneRecord is the newest epoch of a lane that this node has heard of.
type laneRecord struct {
	format.Claim
	owner format.NodeID
	// heirs are known if the lane is this node's.
	heirs heirs
	// stated says that the owner has claimed the epoch itself. Otherwise we read it in the store.
	stated bool
	// settledAt is when clients could last be told where all that it holds is.
	settledAt time.Duration
	// mayYetWin says that this node may have been taking the lane when it began to leave. It then has to hand it on, however empty.
	mayYetWin bool
	// heldAt is when its owner was last beyond suspicion.
	heldAt time.Duration
	// timelyAt is when that owner was last not strained either, as far as this node could tell.
	timelyAt time.Duration
	// strained is the owner whose last signs said so, if any.
	strained format.NodeID
	// vacancy and transit are for its readers: see readers.go.
	vacancy vacancy
	transit placement.Lasting
	// pace is known if the lane is this node's.
	pace placement.Pace
	// missedBefore is what MissedCheckpoints began at when this node last took the lane: see stale.go.
	missedBefore uint8
}

// lane returns a lane's record, making records for it and all before it if need be.
func (c *Core) lane(id format.LaneID) *laneRecord {
	for len(c.lanes) <= int(id) {
		claim := format.Claim{Lane: format.LaneID(len(c.lanes)), Epoch: format.NoEpoch, Holdings: routing.UnknownHoldings}
		c.lanes = append(c.lanes, laneRecord{Claim: claim, settledAt: c.now, heldAt: c.now, timelyAt: c.now})
	}
	if id < 0 {
		return nil
	}
	return &c.lanes[id]
}

func (c *Core) noteClaims(statement *format.Statement) {
	for _, claim := range statement.Claims {
		if r := c.lane(claim.Lane); claim.Epoch >= r.Epoch {
			if claim.Holdings.AsOf.Before(r.Holdings.AsOf) {
				continue
			}
			c.placesStale = c.placesStale || claim.Holdings.AsOf != r.Holdings.AsOf
			r.Claim, r.owner, r.stated = claim, statement.ID, true
		}
	}
}

// Observed takes an open record that was read in the store.
func (c *Core) Observed(lane format.LaneID, epoch format.Epoch, owner format.NodeID) {
	if r := c.lane(lane); epoch > r.Epoch {
		r.Claim = format.Claim{Lane: lane, Epoch: epoch, Load: r.Load, Holdings: r.Holdings, MissedCheckpoints: r.MissedCheckpoints, Second: c.outlasting(r, owner)}
		r.owner, r.stated, c.dirty = owner, false, true
	}
}

// Own says that this node has opened an epoch, in which the lane holds this so far.
func (c *Core) Own(lane format.LaneID, holdings *format.Holdings) {
	r := c.lane(lane)
	r.heirs = heirs{inherited: c.outlasting(r, c.self.ID)}
	c.claims[lane] = &format.Claim{Lane: lane, Epoch: holdings.AsOf.Epoch, Standby: r.heirs.inherited, Load: r.Load, Holdings: holdings}
	r.pace, c.theft.ownedAt = placement.Pace{}, c.now
	c.fitness.TookOnWork()
	c.balance.capacity.TookOver(c.now, c.claims[lane].Load)
	c.inheritMissed(r)
	c.SetWarm(lane, format.NoEpoch)
	c.dirty = true
}

// Hold says that what one of this node's lanes holds has changed.
func (c *Core) Hold(lane format.LaneID, holdings *format.Holdings) {
	if claim := c.claims[lane]; claim != nil {
		if c.hasArrival(c.lane(lane)) {
			c.fitness.TookOnWork()
		}
		claim.Holdings, claim.Steady, c.dirty = holdings, false, true
	}
}

// observeOwner goes by an owner's last signs, since a link ends before its node is given up.
func (c *Core) observeOwner(r *laneRecord) {
	if c.links.Has(r.owner) {
		r.strained = r.owner * format.NodeID(oneIf(c.links.Signs(r.owner).Strained))
	}
	if c.held(r) && r.strained != r.owner {
		r.timelyAt = c.now
	}
}

// Inheritance is the last load that was stated for a lane that this node is taking, and for how long that has had no owner, or a late one.
func (c *Core) Inheritance(lane format.LaneID) (load int64, behindFor time.Duration) {
	return c.lane(lane).Load, c.now - c.lane(lane).timelyAt
}

// Measured takes the load of one of this node's lanes.
func (c *Core) Measured(lane format.LaneID, load int64, steady bool) {
	claim := c.claims[lane]
	if claim == nil || !steady {
		return
	}
	if !claim.Steady || c.settings().WorthStating(claim.Load, load) {
		claim.Load, claim.Steady, c.dirty = load, true, true
	}
}

// SetPace is for one of this node's lanes.
func (c *Core) SetPace(lane format.LaneID, pace placement.Pace) { c.lane(lane).pace = pace }

// SetMoving says whether part of one of this node's lanes is frozen, to be released.
func (c *Core) SetMoving(lane format.LaneID, moving bool) {
	if claim := c.claims[lane]; claim != nil {
		claim.Moving, c.dirty = moving, true
	}
}

// Disown says that this node's epoch of a lane is over.
func (c *Core) Disown(lane format.LaneID) {
	delete(c.claims, lane)
	c.dirty = true
}

// SetWarm says to the end of which epoch this node has followed a lane, or NoEpoch.
func (c *Core) SetWarm(lane format.LaneID, epoch format.Epoch) {
	was := c.isWarm(lane)
	if c.warm[lane] = epoch; epoch == format.NoEpoch {
		delete(c.warm, lane)
	}
	c.dirty = c.dirty || c.isWarm(lane) != was
}

// isWarm reports whether this node could serve a lane one put after its owner has released it.
func (c *Core) isWarm(lane format.LaneID) bool {
	epoch, followed := c.warm[lane]
	r := c.lane(lane)
	return followed && epoch >= r.Epoch && c.local.CatalogSlots >= r.Holdings.CatalogSlots
}
