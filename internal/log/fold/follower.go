package fold

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// A Follower is a [chain.Follower] whose fold is a whole [State].
type Follower struct {
	*chain.Follower
	// Hold is told the [State.RecordBytes] so far while a checkpoint is decoded, and an error ends that. It may be nil.
	Hold func(recordBytes int64) error
}

func NewFollower(client store.Client, lane format.LaneID) *Follower {
	f := &Follower{}
	f.Follower = chain.NewFollower(client, lane, wholeLoader{f})
	return f
}

// State is the fold so far, or nil before the first CatchUp.
func (f *Follower) State() *State {
	state, _ := f.Fold().(*State)
	return state
}

// TakeOver is [chain.Follower.TakeOver].
func (f *Follower) TakeOver(ctx context.Context, self format.NodeID, nonce format.Nonce) (*State, error) {
	won, err := f.Follower.TakeOver(ctx, self, nonce)
	state, _ := won.(*State)
	return state, err
}

type wholeLoader struct{ f *Follower }

func (wholeLoader) Strip(*format.Segment) {}

func (l wholeLoader) Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	if next == chain.Nowhere {
		return NewState(lane), nil
	}
	state, err := loadCheckpoint(ctx, client, lane, next, l.f.Hold)
	if err != nil {
		return nil, err
	}
	return state, nil
}
