package lane

import (
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

// franz-go heeds what a refusal says of other nodes only if the refusal has a newer leader epoch than it knows. So when
// clients must leave some node, an owner raises its partitions' epochs by a record in the chain. Nothing in flight notices.

var errMoving = errors.New("a release has the leader epochs as they are")

// raises is what an owner knows of its own.
type raises struct {
	// uncommitted are in segments that have been cut. Later batches are stamped with the epoch that follows them.
	uncommitted int32
	// since has each partition's leader epoch before the first raise that it has had under this owner.
	since map[format.Partition]int32
}

// RaiseLeaderEpochs fails while partitions are being released.
func (o *Owner) RaiseLeaderEpochs(done func(error)) {
	switch {
	case len(o.frozen) > 0:
		o.Answer(chain.Tell(done, errMoving))
	case len(o.state.Partitions()) == 0:
		o.Answer(chain.Tell(done, nil))
	default:
		o.Keep(format.Upkeep{Raise: true}, done)
	}
}

// noteRaise comes before the fold of one.
func (o *Owner) noteRaise() {
	since := map[format.Partition]int32{}
	for _, p := range o.state.Partitions() {
		since[p] = o.heldSince(p)
	}
	o.raises = raises{o.raises.uncommitted - 1, since}
}

// heldSince is the leader epoch in which a partition came to this owner.
func (o *Owner) heldSince(p format.Partition) int32 {
	if first, raised := o.raises.since[p]; raised {
		return first
	}
	return o.state.LeaderEpoch(p)
}
