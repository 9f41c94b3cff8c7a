package fold

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// Bare returns a copy of the state without its producers and its groups' records, which is all that readers need.
func (s *State) Bare() *State {
	bare := NewState(s.Lane)
	bare.Tip, bare.CatalogSlots, bare.Version, bare.Needs = s.Tip, s.CatalogSlots, s.Version, s.Needs
	bare.order, bare.history, bare.moves, bare.departed = s.order, *s.history.Snapshot(), s.moves, maps.Clone(s.departed)
	for name, p := range s.partitions {
		copied := &Partition{PartitionState: p.PartitionState}
		copied.Runs, copied.Epochs = slices.Clip(p.Runs), slices.Clip(p.Epochs)
		copied.Parts.Aborts = slices.Clip(p.Parts.Aborts)
		bare.partitions[name] = copied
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
	root, err := GetRoot(ctx, client, store.Flush, format.CheckpointKey(lane, next))
	if err != nil {
		return nil, err
	}
	root.Producers = nil
	return restore(root).Bare(), nil
}

// ReadBare folds a lane up to its first empty slot. With an error it returns as much as it has read.
func ReadBare(ctx context.Context, client store.Client, lane format.LaneID) (_ *State, err error) {
	follower := Follower{chain.NewFollower(client, lane, bareLoader{})}
	for more := true; more && err == nil; {
		more, err = follower.Leap(ctx)
	}
	return cmp.Or(follower.State(), NewState(lane)), err
}

type bareLoader struct{}

func (bareLoader) Strip(segment *format.Segment) { Strip(segment) }

func (bareLoader) Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	return LoadBare(ctx, client, lane, next)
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
	return restore(root).Bare(), nil
}
