package verify

import (
	"errors"
	"slices"

	"driftlog/internal/format"
)

// holders counts the places that each partition and shard is in: a lane, a release that has not
// been adopted, or a catalog slot that its first lane has yet to take.
type holders struct {
	partitions map[format.Partition]int
	shards     map[format.Shard]int
}

// checkHoldings checks the events of every partition, wherever it is.
func (a *audit) checkHoldings(chains []*chain) {
	h := holders{map[format.Partition]int{}, map[format.Shard]int{}}
	for _, c := range chains {
		c.checkHeld(h)
		c.checkOutgoing(h, chains)
	}
	for _, p := range a.packs {
		if !p.needed {
			a.report.DeadPacks++
		}
	}
	// Any other damage may have hidden a move, and is the thing to repair first.
	if len(a.report.Problems) == 0 {
		a.checkOnePlaceEach(h)
	}
}

func (c *chain) checkHeld(h holders) {
	history := c.state.History()
	for _, p := range c.state.Partitions() {
		// Another lane may have dropped a deleted topic already, with its share of the packs.
		if h.partitions[p]++; c.catalog.Deleted(p.Topic) {
			c.spare(history.Root(p))
		} else {
			c.checkEvents(c.state.Partition(p), history.Root(p))
		}
	}
	for _, departure := range c.state.Departures() {
		c.spare(history.Root(departure.Partition))
	}
	untaken := c.catalog.Placement(c.id, c.state.CatalogSlots)
	for _, p := range untaken.Partitions {
		h.partitions[p]++
	}
	for _, shard := range slices.Concat(c.state.Shards(), untaken.Shards) {
		h.shards[shard]++
	}
}

// checkOutgoing checks a release, which until it is adopted is the only copy of what it carries.
func (c *chain) checkOutgoing(h holders, chains []*chain) {
	outgoing := c.state.Holdings().Moves.Outgoing
	if outgoing == nil {
		return
	}
	segment := c.slots[outgoing.At].segment
	if segment == nil || segment.Upkeep.Release == nil {
		c.problem(format.SlotKey(c.id, outgoing.At), errors.New("missing: the release of an unfinished move"))
		return
	}
	if int(outgoing.Lane) < len(chains) {
		to := chains[outgoing.Lane]
		if !to.whole || to.state.Holdings().Moves.HasAdopted(format.LaneSlot{Lane: c.id, At: outgoing.At}) {
			return
		}
	}
	parcel := segment.Upkeep.Release.Parcel
	for _, moved := range parcel.Partitions {
		if p := moved.State.Partition; !c.catalog.Deleted(p.Topic) {
			h.partitions[p]++
			c.checkEvents(&moved.State, moved.Root)
		}
	}
	for _, shard := range parcel.Shards {
		h.shards[shard.Shard]++
	}
}

// checkOnePlaceEach can only name the first lane: which chain has lost its end is not known.
func (a *audit) checkOnePlaceEach(h holders) {
	for _, topic := range a.catalog.Topics() {
		for index, first := range topic.Lanes {
			if n := h.partitions[format.Partition{Topic: topic.ID, Index: int32(index)}]; n != 1 {
				a.problem(format.SlotsPrefix(first), format.Damaged("partition %d of %s began on this lane, and is now on %d lanes", index, topic.Name, n))
			}
		}
	}
	for first := range format.LaneID(a.catalog.Lanes()) {
		for _, shard := range a.catalog.Placement(first, 0).Shards {
			if n := h.shards[shard]; n != 1 {
				a.problem(format.SlotsPrefix(first), format.Damaged("group shard %d began on this lane, and is now on %d lanes", shard, n))
			}
		}
	}
}
