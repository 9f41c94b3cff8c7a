package cluster

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/chain"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

const (
	// watchInterval is the least time between two looks at a watched chain.
	watchInterval = 100 * time.Millisecond
	// A standby that is far behind looks up to maxSkips times for the checkpoint that the owner
	// writes for it, before it reads the slots instead. After each look it waits skipInterval
	// longer, and will put up with gapPerSkip more slots.
	maxSkips   = 12
	gapPerSkip = 8
	// sealWait is for the seal that an owner offers just before it says that it is gone. That news
	// comes by way of other nodes too, and may be first. Without the seal a takeover needs four round trips, not one.
	sealWait = 30 * time.Millisecond
)

// A Successor carries out a node's role on a lane that it does not own. It is a sequential procedure:
// its shell gives it the owner's offers, passes on its news, waits for as long as Rest says, and calls Step.
type Successor struct {
	*fold.Follower
	id    format.LaneID
	self  format.NodeID
	now   func() time.Duration
	nonce func() format.Nonce

	// role is the last step's, which asked for another by again.
	role  Role
	again time.Duration

	// looked is the epoch whose end has been seen in the store, and reported the last that Report called warm.
	looked, reported format.Epoch
	stepped          bool // since then

	skips    int
	watching bool
	// quietSince is about when the end of the chain was first seen where it is now. If it is
	// still there at stalledAt, the owner is taken for dead.
	quietSince, stalledAt time.Duration
}

func NewSuccessor(client store.Client, id format.LaneID, self format.NodeID, now func() time.Duration, nonce func() format.Nonce) *Successor {
	return &Successor{Follower: fold.NewFollower(client, id), id: id, self: self, now: now, nonce: nonce, looked: format.NoEpoch, reported: format.NoEpoch}
}

// Rest is how long there is nothing to do, unless the role changes or there is an offer.
func (h *Successor) Rest(role Role) time.Duration {
	if role != h.role || h.HandedOver() || h.again == lane.Never && h.Behind() {
		return 0
	}
	return max(0, h.again-h.now())
}

// Step does what a role asks for now, given the store's usual latency. If that wins the lane, it
// returns the state, and the successor is spent.
func (h *Successor) Step(ctx context.Context, role Role, latency time.Duration) (won *fold.State, err error) {
	was, began := h.role.Action, h.now()
	if h.role, h.stepped = role, true; was == Follow && role.Action == Take && !h.HandedOver() {
		h.again = began + sealWait
		return nil, nil
	}
	if won, h.again, err = h.step(ctx, role, latency); err != nil || h.now()-began > slowStep.At(latency) {
		h.looked = format.NoEpoch
	}
	return won, err
}

// warm is the epoch at whose end the successor is, or NoEpoch. A checkpoint alone says nothing of the
// end, and the offers that came during a step may show that it has moved on.
func (h *Successor) warm() format.Epoch {
	if h.Behind() || h.State().Next.Epoch != h.looked {
		return format.NoEpoch
	}
	return h.looked
}

// HasNews reports whether Report is due.
func (h *Successor) HasNews() bool { return h.stepped || h.warm() != h.reported }

// Report tells the core what the successor has learnt. Its shell gives it all waiting offers first.
func (h *Successor) Report(c *Core) {
	h.stepped, h.reported = false, h.warm()
	c.SetWarm(h.id, h.reported)
	if state := h.State(); state != nil {
		c.Observed(h.id, state.Next.Epoch, state.Owner)
	}
}

func (h *Successor) step(ctx context.Context, role Role, latency time.Duration) (won *fold.State, again time.Duration, err error) {
	h.watching = h.watching && role.Action == Watch && role.Patience.At(latency) > 0
	switch state := h.State(); {
	case h.HandedOver():
		return h.takeOver(ctx)
	case role.Action == Take && state != nil && state.Next.Epoch == role.Epoch:
		return h.takeOver(ctx)
	case role.Action == Follow && h.warm() != format.NoEpoch && state.Next.Epoch >= role.Epoch:
		h.skips = 0
		return nil, lane.Never, nil
	case role.Action == Follow && h.FarBehind((h.skips+1)*gapPerSkip) && h.skips < maxSkips:
		h.skips++
		began := h.now()
		return nil, began + time.Duration(h.skips)*skipInterval.At(latency), h.SkipAhead(ctx)
	case h.watching && state != nil && state.Next.Epoch == role.Epoch && h.now() >= h.stalledAt:
		// The last look is the seal itself, which loses to an owner that has moved on.
		h.watching = false
		if sealed, err := h.SealNext(ctx); !sealed {
			return nil, h.now(), err
		}
		return h.takeOver(ctx)
	}
	return h.look(ctx, role, latency)
}

// look reads the chain to its end, and works out when a watched one will count as stalled.
func (h *Successor) look(ctx context.Context, role Role, latency time.Duration) (won *fold.State, again time.Duration, err error) {
	began := h.now()
	progress, err := h.CatchUp(ctx)
	ended := h.now()
	if err != nil {
		h.watching = false
		return nil, ended, err
	}
	switch h.looked = h.State().Next.Epoch; {
	case role.Action != Watch:
		return nil, began + watchInterval, nil
	case progress.Ownerless:
		return h.takeOver(ctx)
	case !progress.Advanced && !h.watching && role.Patience.At(latency) > shortPatience.At(latency):
		// A standby that missed offers may be watching a collected slot. Rule 3 would say so
		// too, but only after a wait that would then have to be repeated.
		if behind, err := h.Recheck(ctx); behind || err != nil {
			return nil, h.now(), err
		}
		fallthrough
	case progress.Advanced || !h.watching || h.State().Next.Epoch != role.Epoch:
		h.watching, h.quietSince = role.Patience.At(latency) > 0, max(began, ended-latency)
	}
	// A store that is slow for us may be as slow for the owner.
	h.stalledAt = h.quietSince + max(role.Patience.At(latency), 2*latency, 2*(ended-began))
	if h.watching && h.stalledAt < ended+latency {
		return nil, h.stalledAt, nil // rather than be in the middle of a look by then
	}
	return nil, began + watchInterval, nil
}

func (h *Successor) takeOver(ctx context.Context) (*fold.State, time.Duration, error) {
	h.watching = false
	state, err := h.TakeOver(ctx, h.self, h.nonce())
	if errors.Is(err, chain.ErrOvertaken) {
		err = nil
	}
	return state, h.now(), err
}
