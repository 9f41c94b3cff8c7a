package lane

import (
	"fmt"
	"maps"
	"slices"

	"driftlog/internal/format"
)

// A Catalog is as much of one snapshot of the catalog as a lane needs.
type Catalog interface {
	Slots() int64
	Deleted(format.TopicID) bool
	// Placement is the partitions and shards that the slots from a given one on put on a lane.
	Placement(lane format.LaneID, from int64) format.Placement
}

// Untaken is what the catalog's slots that the lane has not taken yet mean for it. The catalog
// keeps no list of purged topics, so the lane asks about each one that it has.
func (o *Owner) Untaken(catalog Catalog) format.Placement {
	p := catalog.Placement(o.state.Lane, o.catalogSlots)
	for _, topic := range o.topics() {
		if catalog.Deleted(topic) && !o.dropped[topic] {
			p.Dropped = append(p.Dropped, topic)
		}
	}
	return p
}

// topics are those that the lane has anything of, or will have once all that it has accepted is
// committed, in order.
func (o *Owner) topics() []format.TopicID {
	topics := map[format.TopicID]bool{}
	note := func(partitions []format.Partition) {
		for _, p := range partitions {
			topics[p.Topic] = true
		}
	}
	noteAdopted := func(upkeep *format.Upkeep) {
		for _, adoption := range upkeep.Adoptions {
			for _, moved := range adoption.Parcel.Partitions {
				topics[moved.State.Partition.Topic] = true
			}
		}
	}
	note(o.state.Partitions())
	for _, departure := range o.state.Departures() {
		topics[departure.Partition.Topic] = true
	}
	for segment := range o.Uncommitted {
		note(segment.Placement.Partitions)
		noteAdopted(&segment.Upkeep)
	}
	note(o.draft.placement.Partitions)
	if o.draft.upkeep != nil {
		noteAdopted(o.draft.upkeep)
	}
	return slices.Sorted(maps.Keys(topics))
}

// Place takes what [Owner.Untaken] returned.
func (o *Owner) Place(p format.Placement) {
	if !o.Accepting() || p.CatalogSlots <= o.catalogSlots {
		return
	}
	headBytes := p.HeadBytes()
	if err := o.makeRoom(headBytes, 0); err != nil {
		panic(fmt.Sprintf("lane %d: the catalog has more partitions than a placement can name: %v", o.state.Lane, err))
	}
	o.catalogSlots, o.trash, o.draft.headBytes = p.CatalogSlots, p.Trash, o.draft.headBytes+headBytes
	for _, topic := range p.Dropped {
		o.dropped[topic] = true
	}
	draft := &o.draft.placement
	draft.CatalogSlots, draft.Version, draft.Trash = p.CatalogSlots, p.Version, p.Trash
	for _, partition := range p.Partitions {
		draft.Add(partition, p.FirstEpochs[partition.Topic])
	}
	draft.Shards = append(draft.Shards, p.Shards...)
	draft.Dropped = append(draft.Dropped, p.Dropped...)
}
