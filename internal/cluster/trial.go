package cluster

import (
	"context"
	"encoding/binary"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// This file is the things that a node tries out, when its View asks: see health.go.

// trialInterval is the least time between two trials, or two calls.
const trialInterval = time.Second

// trialBody is never written to, so its pages take no memory.
var trialBody [maxTrialBytes]byte

// trial does what an owner and a follower do to a segment, or only the first, for a sample in each window. Its class keeps
// a trial that hangs from counting as the store's silence.
func (r *Roster) trial(ctx context.Context, key string, bytes int64, putsOnly bool) {
	r.Update((*Core).TrialBegan)
	r.trials++
	body := [][]byte{binary.BigEndian.AppendUint64(format.EncodeTrial(), r.trials), trialBody[:bytes]}
	result := store.Do(ctx, r.Client, store.Request{Op: store.Claim, Class: store.Live, Key: key, Body: body, Range: store.Range{Length: 1}})
	if result.Err == nil && !result.Won {
		// An earlier trial was never deleted. A read alone can find that out, so no put need have got through.
		result = store.Do(ctx, r.Client, store.Request{Op: store.Put, Class: store.Live, Key: key, Body: body})
	}
	if result.Err == nil && !putsOnly {
		result = store.Do(ctx, r.Client, store.Request{Op: store.Get, Class: store.Live, Key: key, Range: store.Range{Length: minTrialBytes}})
	}
	if result.Err == nil {
		r.Update((*Core).TrialEnded)
	}
}

// prove moves its bytes in parts side by side, as a node's work does. All the parts are one object.
func (r *Roster) prove(ctx context.Context, key string, proof Proof) {
	parts := (proof.Bytes + maxTrialBytes - 1) / maxTrialBytes
	put := func(bytes int64) store.Request {
		return store.Request{Op: store.Put, Body: [][]byte{format.EncodeTrial(), trialBody[:bytes]}}
	}
	times := func(count int64, request store.Request) (goOn bool) {
		request.Class, request.Key = store.Live, key
		var pending []store.Pending
		for range count {
			pending = append(pending, r.Client.Start(ctx, request))
		}
		done := true
		for _, p := range pending {
			done = p.Wait().Err == nil && done
		}
		r.Update(func(c *Core) { goOn = c.ProofPartEnded(done) })
		return goOn
	}
	r.Update((*Core).ProofBegan)
	var late []string
	switch {
	case !times(1, put(0)):
		late = append(late, "small put")
	case !times(parts, put(proof.Bytes/parts)):
		late = append(late, "upload")
	case !times(parts, store.Request{Op: store.Get, Range: store.Range{Length: proof.Bytes / parts}}):
		late = append(late, "download")
	}
	keptPace := !proof.Computes || r.Compute()
	if !keptPace {
		late = append(late, "computing")
	}
	if late != nil {
		r.Logger.Info("still too slow for more work", "at", late, "bytes", proof.Bytes)
	}
	r.Update(func(c *Core) { c.ProofEnded(keptPace) })
}

// tryOut makes the trial or the proof that is wanted, on an object of the node's own.
func (r *Roster) tryOut(ctx context.Context) {
	view := r.View()
	key := format.TrialKey(view.Self.ID)
	switch {
	case view.Proof != Proof{}:
		r.prove(ctx, key, view.Proof)
	case view.TrialBytes > 0:
		r.trial(ctx, key, view.TrialBytes, view.TrialPutsOnly)
	default:
		return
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
