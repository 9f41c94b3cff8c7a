package fold

import (
	"context"

	"driftlog/internal/admission"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// A Follower is a [chain.Follower] whose fold is a whole [State].
type Follower struct{ *chain.Follower }

func NewFollower(client store.Client, lane format.LaneID) *Follower {
	return &Follower{chain.NewFollower(client, lane, wholeLoader{})}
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

type wholeLoader struct{}

func (wholeLoader) Strip(*format.Segment) {}

func (wholeLoader) Spare(ctx context.Context, bytes int64) chain.Room {
	return admission.Spare(ctx, bytes)
}

func (wholeLoader) Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	if next == chain.Nowhere {
		return NewState(lane), nil
	}
	state, err := LoadCheckpoint(ctx, client, lane, next)
	if err != nil {
		return nil, err
	}
	return state, nil
}
