package cluster

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const (
	// watchInterval is the least time between two looks at a watched chain.
	watchInterval = 100 * time.Millisecond
	// A standby that is far behind looks up to maxSkips times for the checkpoint that the owner
	// writes for it, before it reads the slots instead. After each look it waits skipInterval
	// longer, and will put up with gapPerSkip more slots.
	maxSkips     = 12
	skipInterval = 150 * time.Millisecond
	gapPerSkip   = 8
)

// An Heir carries out a node's duty on a lane that it does not own. It is a sequential procedure.
type Heir struct {
	*lane.Follower
	self  format.NodeID
	now   func() time.Duration
	nonce func() format.Nonce

	skips    int
	watching bool
	// quietSince is about when the end of the chain was first seen where it is now. If it is
	// still there at stalledAt, the owner is taken for dead.
	quietSince, stalledAt time.Duration
}

func NewHeir(follower *lane.Follower, self format.NodeID, now func() time.Duration, nonce func() format.Nonce) *Heir {
	return &Heir{Follower: follower, self: self, now: now, nonce: nonce}
}

// Step does what a duty asks for now, given the store's usual latency. If that wins the lane, it
// returns the state. Otherwise it wants to be called again at the time that it returns, or
// sooner if the duty changes or there has been an offer.
func (h *Heir) Step(ctx context.Context, duty Duty, latency time.Duration) (won *lane.State, again time.Duration, err error) {
	h.watching = h.watching && duty.Role == Watch && duty.Patience > 0
	switch state := h.State(); {
	case h.HandedOver():
		return h.takeOver(ctx)
	case duty.Role == Take && state != nil && state.Next.Epoch == duty.Epoch:
		return h.takeOver(ctx)
	case duty.Role == Follow && !h.Behind() && state.Next.Epoch >= duty.Epoch:
		h.skips = 0
		return nil, lane.Never, nil
	case duty.Role == Follow && h.FarBehind((h.skips+1)*gapPerSkip) && h.skips < maxSkips:
		h.skips++
		began := h.now()
		return nil, began + time.Duration(h.skips)*skipInterval, h.SkipAhead(ctx)
	case h.watching && state != nil && state.Next.Epoch == duty.Epoch && h.now() >= h.stalledAt:
		// The last look is the seal itself, which loses to an owner that has moved on.
		h.watching = false
		if sealed, err := h.SealNext(ctx); !sealed {
			return nil, h.now(), err
		}
		return h.takeOver(ctx)
	}

	began := h.now()
	progress, err := h.CatchUp(ctx)
	ended := h.now()
	switch {
	case err != nil:
		h.watching = false
		return nil, ended, err
	case duty.Role != Watch:
		return nil, began + watchInterval, nil
	case progress.Ownerless:
		return h.takeOver(ctx)
	case !progress.Advanced && !h.watching && duty.Patience > shortPatience:
		// A standby that missed offers may be watching a collected slot. Rule 3 would say so
		// too, but only after a wait that would then have to be repeated.
		if behind, err := h.Recheck(ctx); behind || err != nil {
			return nil, h.now(), err
		}
		fallthrough
	case progress.Advanced || !h.watching || h.State().Next.Epoch != duty.Epoch:
		h.watching, h.quietSince = duty.Patience > 0, max(began, ended-latency)
	}
	// A store that is slow for us may be as slow for the owner.
	h.stalledAt = h.quietSince + max(duty.Patience, 2*latency, 2*(ended-began))
	if h.watching && h.stalledAt < ended+latency {
		return nil, h.stalledAt, nil // rather than be in the middle of a look by then
	}
	return nil, began + watchInterval, nil
}

func (h *Heir) takeOver(ctx context.Context) (*lane.State, time.Duration, error) {
	h.watching = false
	state, err := h.TakeOver(ctx, h.self, h.nonce())
	if errors.Is(err, lane.ErrOvertaken) {
		err = nil
	}
	return state, h.now(), err
}
