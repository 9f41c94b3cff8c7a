// Package placement decides how many lanes are busy, which nodes own them, and which partitions they hold. It is pure.
//
// Every node plans from the same statements, and carries out only its own part, so none plans for the others.
// All of it goes by demand. A lane that is late is better not disturbed, so strain, a backlog and a node's stop move no partition.
//
//	placement.go   a [Snapshot] goes in, and [Orders] come out
//	sizing.go      how many lanes a load gets, and how large a bill
//	demand.go      lanes split and retire, until they are so many
//	capacity.go    how much one owner takes before its lane splits
//	balance.go     each is on a node of its own, and they are about as busy
//	hosts.go       who takes a lane that has no owner, or is about to be filled
//	meter.go       an owner measures its partitions, and picks those that move
package placement

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

// Settings are the same on all nodes. With the zero Settings each node has a lane, whatever the load.
type Settings struct {
	// LaneLoad is how much of what a [Meter] counts is worth a lane.
	LaneLoad int64
	// FirstLanes, if set, is how many a new cluster begins with, if it has a node for each.
	FirstLanes int
	// RetireAfter, if set, is how long a peak keeps its lanes. The simulator and the fault run cannot wait for minutes.
	RetireAfter time.Duration
}

func (s Settings) followsLoad() bool { return s.LaneLoad > 0 }

// WorthStating reports whether a change in a lane's load is large enough to tell every node.
func (s Settings) WorthStating(was, is int64) bool {
	least := min(minShedLoad, cmp.Or(s.LaneLoad/5, minShedLoad))
	return max(is-was, was-is) > max(was/20, least/4)
}

// A Snapshot is the cluster as one node sees it.
type Snapshot struct {
	Settings
	Now  time.Duration
	Self format.NodeID
	// Ready says that this node is in touch with the store and its peers.
	Ready bool
	// ShortOfMemory and Taxed are of this node. See [Capacity.Taxed].
	ShortOfMemory, Taxed bool
	// Flooded says that this node and most other owners are behind.
	Flooded bool
	// Nodes are those that can take a lane, by id.
	Nodes []Node
	// Alive also counts those that are starting or unfit, and Known those that have stopped or been lost lately too.
	Alive, Known int
	// Carries is the least that any of them states. See [Carries]. A node of an earlier release states 0.
	Carries int64
	// Cores is the median of those that state theirs, or 0.
	Cores float64
	// Lanes are all that the catalog has, by id.
	Lanes []Lane
}

// A Node is one that can take a lane.
type Node struct {
	ID   format.NodeID
	Zone string
	Seat format.Seat
	// Settled says that it has been there for long enough to be given work that has an owner.
	Settled bool
}

// A Lane is the newest that is known of one.
type Lane struct {
	format.Claim
	Owner format.NodeID
	// Held says that its owner is beyond suspicion, and Mine that this node is.
	Held, Mine bool
	// InArrears is as in [Pace], for a lane of this node's.
	InArrears bool
}

// stays reports whether a lane has an owner that is keeping it.
func (l *Lane) stays() bool { return l.Held && !l.HandingOver }

// moves reports whether some of a lane is on its way to another.
func (l *Lane) moves() bool { return l.Moving || l.Holdings.Moves.Outgoing != nil }

// Orders are what one node should do now. They hold until its next plan.
type Orders struct {
	HandOvers []HandOver
	// Shed is for one of its lanes, From.
	From format.LaneID
	Shed Shed
	// Open asks it to add lanes to the catalog: see [Snapshot.Layout].
	Open bool

	// lanes is how many the catalog should have, and retiring are those that are being emptied.
	lanes    int
	retiring []format.LaneID
}

// A HandOver asks a node to give another a lane that it owns.
type HandOver struct {
	To   format.NodeID
	Lane format.LaneID
}

// A Shed asks the owner of a lane to move some of it to others. See [Meter.Choose].
type Shed struct {
	To []format.LaneID
	// Parts, if set, is into how many equal ones to split the lane. Each of To gets one, and the rest stay.
	Parts int
	// Otherwise there is one destination. Load is about how much it should get, and Gap by how much this lane is the busier.
	Load, Gap int64
}

// everything is the Load of a merge.
const everything = 1 << 60

// None reports whether it asks nothing.
func (s Shed) None() bool { return len(s.To) == 0 }

// Merges reports whether it would leave the lane empty.
func (s Shed) Merges() bool { return s.Load == everything }

func shedTo(lane format.LaneID, load, gap int64) Shed {
	return Shed{To: []format.LaneID{lane}, Load: load, Gap: gap}
}

// A Planner is what a node remembers between plans. The zero Planner is ready for use.
type Planner struct {
	peaks peaks
	// bare says that the cluster had no partitions at the last plan.
	bare bool
	// These are the troubles that must last before anything is done about them.
	short, spare, calm, laneless, crowded, uneven, overfull, unspared, uneasy, ready Lasting
	// The load counts as rising until risingUntil. level is its peak as of then, or its recent one if that is less.
	level       int64
	risingUntil time.Duration
	// merging says that surplus lanes are to retire, down to the last.
	merging bool
	// movingUntil is until when the cluster counts as being in the middle of spreading its work.
	movingUntil time.Duration
}

// A Lasting condition knows when it last changed.
type Lasting struct {
	Holds bool
	Since time.Duration
}

// Has notes whether it holds now, and reports whether it has done so for long enough.
func (l *Lasting) Has(holds bool, now, lasted time.Duration) bool {
	if holds != l.Holds {
		l.Holds, l.Since = holds, now
	}
	return holds && now-l.Since >= lasted
}

// A plan is one in the making.
type plan struct {
	*Planner
	*Snapshot
	Orders
}

// Plan expects to be called several times a second.
func (planner *Planner) Plan(s *Snapshot) Orders {
	p := &plan{Planner: planner, Snapshot: s}
	shares := slices.DeleteFunc(s.shares(), func(s *share) bool { return !s.Settled })
	if slices.ContainsFunc(s.Lanes, func(l Lane) bool { return l.moves() }) {
		p.movingUntil = s.Now + afterMove
	}
	own := &share{}
	if i := slices.IndexFunc(shares, func(other *share) bool { return other.ID == s.Self }); i >= 0 {
		own = shares[i]
		p.evenLanes(shares, own)
	}
	if p.crowded.Has(len(own.busy) > 1 && len(p.HandOvers) == 0, s.Now, mergeAfter) && own.steady {
		p.shedFrom(own.busy[len(own.busy)-1], shedTo(own.main(), everything, 0))
	}
	if s.followsLoad() {
		p.followLoad(shares, own)
		shares = slices.DeleteFunc(shares, func(s *share) bool { return len(s.busy) == 0 || slices.Contains(p.retiring, s.main()) })
	} else {
		p.Open = p.laneless.Has(own.Node != nil && own.lanes() == 0 && len(s.Lanes) > 0 && len(s.Lanes) < len(shares), s.Now, openAfter)
	}
	p.evenOut(shares, own)
	return p.Orders
}

// shedFrom asks for a move, if the lane is this node's and nothing more urgent has been asked for.
func (p *plan) shedFrom(l *Lane, shed Shed) {
	if l.Mine && p.Shed.None() {
		p.From, p.Shed = l.Lane, shed
	}
}

// handOver asks for one of some lanes to go to each receiver, as far as they are this node's and not on their way already.
// A receiver gets a lane whose standby it is, or else the last.
func (p *plan) handOver(lanes []*Lane, receivers ...*share) {
	lanes = slices.DeleteFunc(slices.Clone(lanes), func(l *Lane) bool { return !l.Mine || l.HandingOver })
	give := func(to *share, i int) (given bool) {
		if i >= 0 {
			p.HandOvers, lanes = append(p.HandOvers, HandOver{to.ID, lanes[i].Lane}), slices.Delete(lanes, i, i+1)
		}
		return i >= 0
	}
	var unmatched []*share
	for _, to := range receivers {
		if !give(to, slices.IndexFunc(lanes, func(l *Lane) bool { return l.Standby == to.ID })) {
			unmatched = append(unmatched, to)
		}
	}
	for _, to := range unmatched {
		give(to, len(lanes)-1)
	}
}

// Layout is how many lanes the catalog should have, and which get new partitions, given the last orders.
func (s *Snapshot) Layout(o Orders) (lanes int, takers []format.LaneID) {
	if s.followsLoad() {
		takers = s.takersByLoad(o.retiring)
		return max(o.lanes, int(slices.Max(takers))+1), takers
	}
	// With a lane for each node, those are all but the empty ones whose node has another.
	spare, shares := map[format.LaneID]bool{}, s.shares()
	for _, share := range shares {
		for _, l := range share.empty {
			spare[l.Lane] = l.Lane != share.main()
		}
	}
	for id := range format.LaneID(max(len(s.Lanes), len(shares))) {
		if !spare[id] {
			takers = append(takers, id)
		}
	}
	return len(shares), takers
}
