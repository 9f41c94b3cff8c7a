package fold

import (
	"context"
	"maps"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// Bare returns a copy of the state without its producers and its groups' records, which is all that readers need.
func (s *State) Bare() *State {
	bare := NewState(s.Lane)
	bare.Tip, bare.CatalogSlots, bare.Version, bare.Trash = s.Tip, s.CatalogSlots, s.Version, s.Trash
	bare.order, bare.history, bare.moves, bare.departed = s.order, *s.history.Snapshot(), s.moves, maps.Clone(s.departed)
	bare.partitions = make(map[format.Partition]*Partition, len(s.partitions))
	bare.held = make([]*Partition, len(s.held))
	for i, shared := range s.Share() {
		bare.held[i] = &Partition{PartitionState: shared}
		bare.partitions[s.order[i]] = bare.held[i]
	}
	for shard := range s.shards {
		bare.shards[shard] = map[string][]byte{}
	}
	return bare
}

// Strip takes out of a segment what a bare state does not keep.
func Strip(segment *format.Segment) {
	segment.ShardRecords, segment.Recalled, segment.Upkeep.Legacies = nil, nil, nil
	for i := range segment.Runs {
		segment.Runs[i].Sequences = nil
	}
	for _, adoption := range segment.Upkeep.Adoptions {
		stripParcel(adoption.Parcel)
	}
}

func stripParcel(parcel format.Parcel) {
	for i := range parcel.Partitions {
		parcel.Partitions[i].Producers = format.ProducerTable{}
	}
}

// LoadBare is [LoadCheckpoint] for a bare state, which has no use for the parts.
func LoadBare(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (*State, error) {
	if next == chain.Nowhere {
		return NewState(lane), nil
	}
	var bare *State
	err := useRoot(ctx, client, store.Flush, format.CheckpointKey(lane, next), func(root *format.Checkpoint) { bare = restoreBare(root) })
	return bare, err
}

// restoreBare makes no second copy, since a wide lane's state takes many megabytes.
func restoreBare(root *format.Checkpoint) *State {
	root.Producers, root.SetAside, root.SweptTo = nil, nil, ""
	for i := range root.Shards {
		root.Shards[i].Records = map[string][]byte{}
	}
	bare := restore(root)
	bare.unpackedBytes = 0
	return bare
}

// Lend encodes a bare state for another node's [Borrow], as a checkpoint's root that is never stored.
// It is nil for a lane that was never opened.
func (s *State) Lend() []byte {
	if s.Next == chain.Nowhere {
		return nil
	}
	return s.checkpoint().Encode()
}

// Borrow returns a bare state.
func Borrow(lane format.LaneID, lent []byte) (*State, error) {
	root, err := format.DecodeCheckpoint(lent)
	if err != nil {
		return nil, err
	} else if root.Lane != lane {
		return nil, format.Damaged("is an image of lane %d", root.Lane)
	}
	return restoreBare(root), nil
}
