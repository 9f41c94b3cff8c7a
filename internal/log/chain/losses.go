package chain

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An empty slot is a chain's end only if nothing speaks against that: not a checkpoint, a later segment, a milestone or another node.
// This file is how a takeover asks them. To go on after a loss would give the lost offsets to other events.

// witnessSlots is how far past a seal to look for a segment which shows that the seal's slot was
// committed. A busy owner learns of a commit about seven slots later.
const witnessSlots = 16

// unlistedSlots is how far to look if the store will not list them. A busy lane puts fewer between two checkpoints.
const unlistedSlots = 512

// approachEnd comes before each round of seals. It reads the slots that are known to be committed, so that no seal
// takes the key of a segment that the store has lost: a backup would copy the seal over its own good segment.
//
// Before the first round it asks the store what is known, unless the owner has kept this follower up to date.
func (f *Follower) approachEnd(ctx context.Context, first bool) error {
	// A step that was cut short may have left segments that are known and not yet folded.
	if err := f.fold(nil); err != nil || f.atSeal() {
		return err
	}
	if first && (!f.followed() || f.MayHaveMissedOffers) {
		if f.prepared != f.next() {
			if err := f.survey(ctx, true); err != nil {
				return err
			}
		}
		if err := f.checkLaterEpoch(ctx); err != nil {
			return err
		}
	}
	for lead := witnessSlots; ; lead = min(2*lead, maxLead) {
		if err := f.fold(nil); err != nil || f.atSeal() || !f.knowsCommitted(f.next()) {
			return err
		}
		if err := f.visit(ctx, lead, f.probeRequest, false); err != nil {
			return err
		}
		if _, found := f.ahead[f.next()]; !found {
			if err := f.checkUncollected(ctx, store.Do(ctx, f.client, newestCheckpointRequest(f.lane))); err != nil {
				return err
			}
			return f.lost(format.SlotKey(f.lane, f.next()))
		}
	}
}

// Prepare asks the store what a seal would first have to, for a follower that must wait anyway. It reports whether the chain has moved on.
func (f *Follower) Prepare(ctx context.Context) (advanced bool, err error) {
	at, known := f.next(), len(f.ahead)
	if err := f.approachEnd(ctx, true); err != nil {
		return false, err
	}
	f.prepared = at
	return f.next() != at || len(f.ahead) > known, nil
}

// followed reports whether the epoch's owner has made this follower offers.
func (f *Follower) followed() bool { return f.offered.Epoch >= f.next().Epoch }

// heed takes what [FindMilestone] has returned.
func (f *Follower) heed(milestone func() (format.Position, error)) error {
	next, err := milestone()
	f.Witness(next)
	return err
}

// checkSeal makes sure that the seal's slot has never held a committed segment.
func (f *Follower) checkSeal(ctx context.Context) error {
	listing := f.client.Start(ctx, newestCheckpointRequest(f.lane))
	// A standby that has watched the chain end here is spared the wait. Offers alone may have stopped long ago.
	err := f.survey(ctx, !f.followed() || f.endSeen != f.next())
	if err == nil {
		err = f.checkUncollected(ctx, listing.Wait())
	}
	if err == nil && f.knowsCommitted(f.next()) {
		return f.lost(format.SlotKey(f.lane, f.next()))
	}
	return err
}

// checkUncollected is rule 3. If we were paused, the next slot may have held a segment that has since been collected.
// The listing of checkpoints must have begun after the slot was sealed, or found empty.
func (f *Follower) checkUncollected(ctx context.Context, listing store.Result) error {
	newest, err := newestCheckpointIn(ctx, f.client, listing, f.lane)
	if err == nil && f.next().Before(newest) {
		f.state = nil
		return ErrOvertaken
	}
	return err
}

// checkWitnessed makes sure that the store has lost nothing that a node has seen. It comes after rule 3, so the seal's slot was not collected.
func (f *Follower) checkWitnessed(ctx context.Context) error {
	if at := f.next(); f.witnessed.Epoch == at.Epoch && at.Before(f.witnessed) {
		return f.lost(format.SlotKey(f.lane, at))
	}
	return f.checkLaterEpoch(ctx)
}

// checkLaterEpoch fails if a later epoch has been seen. Its open record was then written, so the follower is behind or that is lost.
func (f *Follower) checkLaterEpoch(ctx context.Context) error {
	if f.witnessed.Epoch <= f.next().Epoch {
		return nil
	}
	key := format.OpenKey(f.lane, f.next().Epoch+1)
	open := store.Do(ctx, f.client, store.Request{Op: store.Get, Class: store.Flush, Key: key})
	if open.Absent() {
		return f.lost(key)
	}
	_, err := f.CatchUp(ctx)
	return cmp.Or(open.Err, err, ErrOvertaken)
}

// lost forgets what has been read, so that the object is seen if it is put back.
func (f *Follower) lost(key string) error {
	f.state, f.prepared = nil, Nowhere
	clear(f.ahead)
	return format.InObject(key, errLost)
}

// readLast reads the last of the epoch's listed segments, from some slot on. However many are lost before it, it vouches for the most.
// As a rule there is none, and so no round trip.
func (f *Follower) readLast(ctx context.Context, listing store.Result, from format.Position) error {
	objects, err := listing.Listing()
	if errors.Is(err, store.ErrGivenUp) {
		f.unlisted = true
		return f.visit(ctx, unlistedSlots, f.probeRequest, false)
	}
	for _, object := range slices.Backward(objects) {
		at, stray := format.ParseSlotKey(f.lane, object.Key)
		if stray == nil && at.Epoch > from.Epoch {
			f.Witness(format.Position{Epoch: at.Epoch}) // its open record was written
		}
		if stray != nil || at.Epoch != from.Epoch || at.Before(from) || object.Size <= int64(len(format.Seal{Lane: f.lane, At: at}.Encode())) {
			continue
		}
		if _, known := f.ahead[at]; known {
			return nil
		}
		return f.readHeads(ctx, []format.Position{at})
	}
	return err
}

// knowsCommitted reports whether an offer, this node or a later segment shows that a slot was committed.
func (f *Follower) knowsCommitted(at format.Position) bool {
	for later, s := range f.ahead {
		if later.Epoch == at.Epoch && !s.sealed() && s.segment.Committed > at.Slot {
			return true
		}
	}
	return f.offered.Epoch == at.Epoch && f.offered.Slot > at.Slot || f.witnessed.Epoch == at.Epoch && f.witnessed.Slot > at.Slot
}
