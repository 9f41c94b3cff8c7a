package cluster

import (
	"context"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// This file is the two things that a node tries out, when its View asks: see health.go.

// trialInterval is the least time between two trials, or two calls.
const trialInterval = time.Second

// trialBody is never written to, so its pages take no memory.
var trialBody [maxTrialBytes]byte

// trial does to an object of its own what an owner and a follower do to a segment. Its class keeps
// a trial that hangs from counting as the store's silence.
func (r *Roster) trial(ctx context.Context) {
	view := r.View()
	if view.TrialBytes == 0 {
		return
	}
	key := format.TrialKey(view.Self.ID)
	r.Update((*Core).TrialBegan)
	put := store.Do(ctx, r.Client, store.Request{
		Op: store.Claim, Class: store.Live, Key: key, Body: [][]byte{format.EncodeTrial(), trialBody[:view.TrialBytes]}, Range: store.Range{Length: 1},
	})
	get := store.Do(ctx, r.Client, store.Request{Op: store.Get, Class: store.Live, Key: key, Range: store.Range{Length: minTrialBytes}})
	if put.Err == nil && get.Err == nil {
		r.Update((*Core).TrialEnded)
	}
	// Not waited for, so that deletes which fail hold up no trial. The next one gives this up.
	if r.stopClearing != nil {
		r.stopClearing()
	}
	ctx, r.stopClearing = context.WithCancel(ctx)
	r.Client.Start(ctx, store.Request{Op: store.Delete, Class: store.Live, Key: key, Keys: []string{key}})
}

func (r *Roster) callSelf(ctx context.Context) {
	if r.View().CallSelf {
		answered := r.CallSelf(ctx)
		r.Update(func(c *Core) { c.CalledSelf(answered) })
	}
}
