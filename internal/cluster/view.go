package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

const (
	// linksWanted is how many peers a node picks. Others pick it too, so it has about half as
	// many again, whatever the cluster's size.
	linksWanted = 6
	// strangersDialled bounds the unreachable members that are tried at once. They take turns, or
	// the dead could keep a node from ever trying the living.
	strangersDialled, strangersTurn = 8, 500 * time.Millisecond
	// changeOfHands is how long after losing its owner a lane is expected to get a new one.
	changeOfHands = 2 * time.Second
)

// A View is what follows from a node's picture of the cluster. It never changes.
type View struct {
	// Serial is higher than that of any earlier view.
	Serial uint64
	Self   *format.Member
	// Brokers are the nodes that clients may be sent to, by broker id.
	Brokers []*format.Member
	// Silent are the broker ids of nodes on which clients may be waiting in vain: those that are
	// deserted, or gone or cut off alone, and were not seen to leave or to hang up.
	Silent []int32
	// Members are all that this node knows of and can reach, by id. Unreachable are the rest,
	// with its former neighbours first, because not all their heartbeats may be read.
	Members, Unreachable []*format.Member
	Lanes                []Route
	// Crews says that the write version has them, so nodes serve partitions that they do not own.
	Crews bool
	// Able counts the nodes that can take a lane.
	Able int
	// CatalogSlots is the longest catalog that any node has seen.
	CatalogSlots int64
	// Changing says that some lane or partition is changing hands just now.
	Changing bool
	// Awaited says that some partition's clients will soon be sent somewhere, and are best kept waiting.
	Awaited bool
	// Stale are the lanes that lack a recent checkpoint, and whose mirrors this node is to keep up: see stale.go.
	Stale []format.LaneID
	// Layout is what the catalog needs to open lanes and place new partitions. Open asks this node to open them.
	Layout catalog.Layout
	Open   bool

	// Alert says that the cluster may be split: see split.go. Knock asks for one to be written.
	Alert, Knock bool
	// Lag is the age of the oldest slot that the store has not decided. Stuck says that the node
	// cannot count on the store for its segments, whether or not another node can.
	Lag   time.Duration
	Stuck bool
	// TrialBytes, TrialPutsOnly and CallSelf ask for what is in trial.go, and Answers says that the last call got through.
	TrialBytes                       int64
	TrialPutsOnly, CallSelf, Answers bool
	// Proof is asked for too. Delays are this node's.
	Proof  Proof
	Delays Delays
	// Dial are the peers to keep a connection to.
	Dial []*format.Member

	places map[format.Partition]Place
	digest uint64
	// busyLanes counts those that have partitions.
	busyLanes int
}

// DoubtsCatalog reports whether a node that has so many of the catalog's slots, and last read on
// at an earlier view, should do so again. A member that has gone may have written one and told nobody.
func (v *View) DoubtsCatalog(slots int64, earlier *View) bool {
	return v.CatalogSlots > slots || len(v.Members) != len(earlier.Members)
}

// AllHaveRead reports whether every node that is ready, and in reach, has so many of the catalog's slots.
func (v *View) AllHaveRead(slots int64) bool {
	return !slices.ContainsFunc(v.Members, func(m *format.Member) bool { return m.Condition == format.Ready && m.CatalogSlots < slots })
}

// A Route is where one lane is.
type Route struct {
	// Owner is nil if clients have nowhere to go for now.
	Owner *format.Member
	// Crew are the members that serve its clients, by broker id. They go on doing so while it changes hands.
	Crew  []*format.Member
	Epoch format.Epoch
	// Holdings are the newest known, which may be from an earlier epoch.
	Holdings *format.Holdings
	Role     Role
	// Reader serves the lane's readers from the store, once it has had no Owner for too long.
	// Mirror asks this node to get ready for that.
	Reader *format.Member
	Mirror bool
	// Overdue says that the lane's last release has waited too long to be adopted.
	Overdue bool
}

// A Place is where a partition is.
type Place struct {
	Lane        format.LaneID
	LeaderEpoch int32
	// released says that it has left the lane, and is not known to have arrived.
	released bool
}

// Lane returns a lane's route, even if the lane is not known.
func (v *View) Lane(id format.LaneID) Route {
	if int(id) < len(v.Lanes) {
		return v.Lanes[id]
	}
	return Route{Epoch: format.NoEpoch, Holdings: unknownHoldings}
}

// PlacedSlots is how much of the catalog each of the first so many lanes has committed.
func (v *View) PlacedSlots(lanes int) int64 {
	placed := int64(1<<63 - 1)
	for id := range format.LaneID(lanes) {
		placed = min(placed, v.Lane(id).Holdings.CatalogSlots)
	}
	return placed
}

// Partition says where a partition was last said to be. A leader epoch is only ever one that an
// owner has stated, because a client that has seen too high a one ignores the truth.
func (v *View) Partition(p format.Partition) (Place, bool) {
	place, known := v.places[p]
	return place, known && !place.released
}

// Coordinator is the owner of a shard's lane, or nil. One that clients may be unable to reach gives the lane up when it hears of the question.
func (v *View) Coordinator(shard format.Shard) *format.Member {
	for _, route := range v.Lanes {
		if route.Owner != nil && !route.Owner.Standing.Unvisited && route.Holdings.Shards&(1<<shard) != 0 {
			return route.Owner
		}
	}
	return nil
}

// Leader is the owner of a partition's lane, or nil. The leader epoch is -1 if the partition is not known.
func (v *View) Leader(p format.Partition) (owner *format.Member, leaderEpoch int32) {
	if place, known := v.Partition(p); known {
		return v.Lane(place.Lane).Owner, place.LeaderEpoch
	}
	return nil, -1
}

// Settled reports whether no new owner is worth waiting for.
func (v *View) Settled() bool { return !v.Changing || v.Able == 0 }

// HandedOver reports whether a node that is leaving may go.
func (v *View) HandedOver() bool { return len(v.Self.Claims) == 0 && v.Settled() }

// Delivered reports whether a lane has no release that is still to be adopted.
func (v *View) Delivered(id format.LaneID) bool {
	outgoing := v.Lane(id).Holdings.Moves.Outgoing
	return outgoing == nil || v.Lane(outgoing.Lane).Holdings.Moves.HasAdopted(format.LaneSlot{Lane: id, At: outgoing.At})
}

// BusyLanes counts those that have partitions.
func (v *View) BusyLanes() int { return v.busyLanes }

// Unused reports whether a lane is known to hold nothing, and to have no part in a move.
func (v *View) Unused(id format.LaneID) bool {
	holdings := v.Lane(id).Holdings
	return holdings != unknownHoldings && holdings.Empty() && v.Delivered(id) && len(v.Arrivals(id)) == 0
}

// Arrivals are where to read the committed releases that a lane has yet to adopt.
func (v *View) Arrivals(to format.LaneID) (due []format.LaneSlot) {
	for i, route := range v.Lanes {
		if outgoing := route.Holdings.Moves.Outgoing; outgoing != nil && outgoing.Lane == to && !v.Delivered(format.LaneID(i)) {
			due = append(due, format.LaneSlot{Lane: format.LaneID(i), At: outgoing.At})
		}
	}
	return due
}

func (c *Core) plan() *View {
	v := &View{Self: c.stated(), Able: len(c.able()), Open: c.balance.open, Layout: c.layout(), places: c.places()}
	if c.view != nil {
		v.Serial = c.view.Serial + 1
	}
	successors := c.planLanes(v)
	for _, id := range sortedKeys(c.members) {
		m := c.members[id]
		v.CatalogSlots = max(v.CatalogSlots, m.CatalogSlots)
		if m.reachable {
			v.Members = append(v.Members, m.Member)
			v.digest ^= mix(m.ID, m.Version)
		} else if m.adjacent {
			v.Unreachable = slices.Insert(v.Unreachable, 0, m.Member)
		} else {
			v.Unreachable = append(v.Unreachable, m.Member)
		}
		if m.reachable && isShunned(m.Member) {
			v.Silent = append(v.Silent, m.Broker)
		} else if c.alive(m) && m.Condition != format.Leaving && (m.reachable || m.Condition == format.Ready) {
			v.Brokers = append(v.Brokers, m.Member)
		} else if m.Condition != format.Leaving && !m.hungUp {
			v.Silent = append(v.Silent, m.Broker)
		}
	}
	c.planCrews(v)
	c.planChanges(v)
	c.planHealth(v)
	c.planReaders(v, successors)
	c.planStale(v)
	if len(v.Brokers) == 0 {
		v.Brokers = append(v.Brokers, v.Self)
	}
	slices.SortStableFunc(v.Brokers, func(a, b *format.Member) int { return cmp.Compare(a.Broker, b.Broker) })
	v.Brokers = slices.CompactFunc(v.Brokers, func(a, b *format.Member) bool { return a.Broker == b.Broker })
	v.Alert, v.Knock, v.Dial = c.now < c.alertUntil, c.knock.wanted && !c.knock.landed, c.peersToDial(v)
	return v
}

// isShunned reports whether clients are to be kept from a node that may yet answer them.
func isShunned(m *format.Member) bool {
	return m.Condition == format.Deserted || m.Condition == format.Slow || m.Standing.Unvisited
}

func (c *Core) alive(m *member) bool { return m.reachable || c.beating(m) }

func (c *Core) planLanes(v *View) (successors map[format.LaneID]format.NodeID) {
	successors = c.successors()
	watchingStranger := false
	for i := range c.lanes {
		r := &c.lanes[i]
		if c.rescues(r) {
			successors[r.Lane] = c.self.ID
		}
		route := Route{Epoch: r.Epoch, Holdings: r.Holdings, Role: c.role(r, successors[r.Lane])}
		owner := c.members[r.owner]
		if c.claimed(r) && c.alive(owner) && (owner.Condition == format.Ready || owner.Condition == format.Leaving) && !r.HandingOver {
			route.Owner = owner.Member
		}
		if route.Role.Action == Watch && r.Epoch != format.NoEpoch {
			c.raiseAlert()
			watchingStranger = watchingStranger || owner == nil || !owner.met
		}
		v.Lanes = append(v.Lanes, route)
	}
	if c.knock.wanted = watchingStranger; !watchingStranger {
		c.knock = knock{}
	}
	return successors
}

func (c *Core) planChanges(v *View) {
	for i, route := range v.Lanes {
		r := &c.lanes[i]
		idle := route.Holdings.Empty() && route.Holdings.CatalogSlots == v.CatalogSlots && route.Holdings.Moves.Outgoing == nil
		if idle || route.Owner != nil && !r.Moving && v.Delivered(r.Lane) && route.Holdings.CatalogSlots == v.CatalogSlots {
			r.settledAt = c.now
		} else if c.now-r.settledAt < changeOfHands {
			v.Changing = true
		}
	}
}

// places is shared between views until some lane's holdings change. Of two lanes that are said
// to hold a partition, the one with the lower leader epoch has released it.
func (c *Core) places() map[format.Partition]Place {
	if !c.placesStale && c.view != nil {
		return c.view.places
	}
	c.placesStale = false
	places := map[format.Partition]Place{}
	for _, r := range c.lanes {
		for _, p := range r.Holdings.Partitions {
			if other, known := places[p.Partition]; !known || other.LeaderEpoch < p.LeaderEpoch {
				places[p.Partition] = Place{Lane: r.Lane, LeaderEpoch: p.LeaderEpoch}
			}
		}
	}
	c.keepReleased(places)
	return places
}

// peersToDial are a few reachable members, picked by a hash that both ends share, those that a
// lane ties this node to, and members that are out of reach, in case that mends a split.
func (c *Core) peersToDial(v *View) []*format.Member {
	pick := func(from []*format.Member, count int, turn uint64) []*format.Member {
		from = slices.DeleteFunc(slices.Clone(from), func(m *format.Member) bool { return m.ID == c.self.ID })
		slices.SortFunc(from, func(a, b *format.Member) int {
			return cmp.Compare(mix(a.ID^c.self.ID, turn), mix(b.ID^c.self.ID, turn))
		})
		return from[:min(count, len(from))]
	}
	// Only a few try each stranger in a turn. If hundreds did, one that had merely stalled would
	// come back to hundreds of handshakes and links, and stall again.
	turn := uint64(c.now / strangersTurn)
	strangers := slices.DeleteFunc(slices.Clone(v.Unreachable), func(m *format.Member) bool {
		return m.Condition == format.Leaving || mix(m.ID^c.self.ID, ^turn)%uint64(len(v.Members)) >= linksWanted
	})
	dial := append(pick(v.Members, linksWanted, 0), pick(strangers, strangersDialled, turn)...)
	for _, claim := range v.Self.Claims {
		if standby := c.members[claim.Standby]; standby != nil {
			dial = append(dial, standby.Member)
		}
	}
	if seat := v.Self.Seat; seat.Taken && v.Lane(seat.Lane).Owner != nil {
		dial = append(dial, v.Lane(seat.Lane).Owner)
	}
	for _, receiver := range c.balance.receivers {
		dial = append(dial, receiver.Member)
	}
	return dial
}
