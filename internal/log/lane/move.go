package lane

import (
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
)

// Freeze stops every change to the cargo, and calls done once those accepted so far are committed.
// It lasts until the cargo is released or another Freeze, of nothing for instance, replaces it.
// It is not in the chain: a new owner starts with nothing frozen.
func (o *Owner) Freeze(cargo fold.Cargo, done func(error)) {
	o.frozen, o.frozenShards = map[format.Partition]bool{}, cargo.Shards
	for _, p := range cargo.Partitions {
		o.frozen[p] = true
	}
	o.Drain(done)
}

func (o *Owner) holdsShard(shard format.Shard) bool {
	return o.state.HasShard(shard) && !slices.Contains(o.frozenShards, shard)
}

var (
	errCatalogBehind = errors.New("this node's catalog is behind the lane's")
	errVersionBehind = errors.New("the lane has yet to take the write version that the release is in")
)

// Adopt commits an adoption, less the topics that are deleted. The lane may have said
// already that it is past their deletion, which frees their names.
func (o *Owner) Adopt(a format.Adoption, catalog Catalog, done func(error)) {
	if catalog.Slots() < o.catalogSlots {
		o.Answer(chain.Tell(done, errCatalogBehind))
		return
	}
	a.Parcel.Partitions = slices.DeleteFunc(slices.Clone(a.Parcel.Partitions), func(p format.MovedPartition) bool {
		return catalog.Deleted(p.State.Partition.Topic)
	})
	upkeep := format.Upkeep{Adoptions: []format.Adoption{a}}
	if o.state.Version.Check((&format.Segment{Upkeep: upkeep}).Head()) != nil {
		o.Answer(chain.Tell(done, errVersionBehind))
		return
	}
	o.Keep(upkeep, done)
}

// forgetReleased drops what the owner kept beside the state.
func (o *Owner) forgetReleased(r *format.Release) {
	for _, moved := range r.Parcel.Partitions {
		delete(o.cursors, moved.State.Partition)
		delete(o.raises.since, moved.State.Partition)
	}
	o.frozen, o.frozenShards = nil, nil
}
