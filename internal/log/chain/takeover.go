package chain

import (
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ErrOvertaken means that a takeover found the lane further on than its follower knew: another
// node has opened the next epoch, or the slots that it sealed had been collected.
var ErrOvertaken = errors.New("the lane has moved on")

// TakeOver ends the epoch that the follower has reached and opens the next one for this node.
// It is safe at any time, whatever the owner is doing. On success the state is the caller's and
// the follower is spent.
func (f *Follower) TakeOver(ctx context.Context, self format.NodeID, nonce format.Nonce) (Fold, error) {
	if f.state == nil {
		if _, err := f.CatchUp(ctx); err != nil {
			return nil, err
		}
	}
	var packs store.Pending
	if f.blank {
		packs = f.client.Start(ctx, firstPackRequest(f.lane))
	}
	opened := f.next().Epoch != format.NoEpoch
	if opened {
		if err := f.seal(ctx); err != nil {
			return nil, err
		}
	}
	// Until the seal has landed, its slot can still be filled, served and lost. So an earlier answer would prove nothing.
	var peers func() format.Position
	if f.AskPeers != nil && !f.HandedOver() {
		peers = f.AskPeers(f.followed())
	}
	if opened && !f.HandedOver() {
		if err := f.checkSeal(ctx); err != nil {
			return nil, err
		}
	}
	if !opened {
		if err := f.heed(FindMilestone(ctx, f.client, f.lane)); err != nil {
			return nil, err
		}
	}
	if f.blank {
		if err := f.checkBlank(ctx, packs.Wait()); err != nil {
			return nil, err
		}
	}
	if peers != nil {
		f.Witness(peers())
	}
	if err := f.checkWitnessed(ctx); err != nil {
		return nil, err
	}
	open := format.Open{Lane: f.lane, Epoch: f.next().Epoch + 1, ClosingSeal: f.next().Slot, Owner: self, Nonce: nonce}
	key := format.OpenKey(f.lane, open.Epoch)
	result := store.Do(ctx, f.client, store.Request{Op: store.Claim, Class: store.Flush, Key: key, Body: [][]byte{open.Encode()}})
	if !result.Won {
		return nil, f.overtakenBy(key, result)
	}
	state := f.state
	f.state = nil
	return state, state.Reached().Open(open)
}

// overtakenBy takes the next epoch's open record, which is another node's.
func (f *Follower) overtakenBy(key string, record store.Result) error {
	if record.Err != nil {
		return record.Err
	}
	winner, err := store.Decode(record, format.DecodeOpen)
	if err != nil {
		return format.InObject(key, err)
	}
	return errors.Join(ErrOvertaken, f.fold(&winner))
}

// ErrStartLost is for a lane's checkpoints. An owner that began afresh would give every offset out again, and delete the packs.
var ErrStartLost = format.Damaged("missing, as is the lane's first segment, though the lane has packs")

func firstPackRequest(lane format.LaneID) store.Request {
	return store.Request{Op: store.List, Class: store.Flush, Key: format.PacksPrefix(lane), Limit: 1}
}

// checkBlank makes sure that a lane which has folded to nothing never held anything. A pack has only committed
// events, so it is a later owner's or else proof of a loss. That owner's open record would be older than the pack.
func (f *Follower) checkBlank(ctx context.Context, packs store.Result) error {
	pack, err := store.FirstWanted(ctx, f.client, firstPackRequest(f.lane), packs, func(key string) bool {
		_, ours := format.ParsePackKey(key)
		return ours
	})
	if pack == nil {
		return err
	}
	open := store.Do(ctx, f.client, store.Request{Op: store.Get, Class: store.Flush, Key: format.OpenKey(f.lane, f.next().Epoch+1)})
	if !open.Absent() {
		return open.Err
	}
	f.state = nil // so that a checkpoint is seen if it is put back
	clear(f.ahead)
	return format.InObject(format.CheckpointsPrefix(f.lane), ErrStartLost)
}

// survey learns how far the milestones and the later segments say that the chain is committed.
// It reads the last of those segments, and if near is set the next few too.
func (f *Follower) survey(ctx context.Context, near bool) error {
	milestone := FindMilestone(ctx, f.client, f.lane)
	past := slotsFromRequest(f.lane, f.next())
	past.Limit, past.Impatient = maxLead+witnessSlots, true // more than one takeover's seals
	if f.unlisted {
		return errors.Join(f.visit(ctx, unlistedSlots, f.probeRequest, false), f.heed(milestone))
	}
	later, unread := f.client.Start(ctx, past), f.next()
	if near {
		if err := f.visit(ctx, witnessSlots, f.probeRequest, false); err != nil {
			return err
		}
		unread.Slot += witnessSlots
	}
	err := f.heed(milestone)
	if err == nil {
		err = f.readLast(ctx, later.Wait(), unread)
	}
	return err
}

// seal fills empty slots until an unbroken run of segments ends in a seal, and folds that run.
func (f *Follower) seal(ctx context.Context) error {
	for lead := firstSeals; ; lead = min(2*lead, maxLead) {
		if sealed, err := f.sealAhead(ctx, lead, lead == firstSeals); sealed || err != nil {
			return err
		}
	}
}

// SealNext seals only the slot that CatchUp has reached, and reports whether the owner is now
// stopped. It does an owner that has filled that slot no harm.
func (f *Follower) SealNext(ctx context.Context) (sealed bool, err error) {
	at := f.next()
	if err := f.approachEnd(ctx, true); err != nil || f.next() != at {
		return false, err
	}
	return f.sealAhead(ctx, 1, false)
}

// sealAhead is one round of seals. It reports whether the run now ends in one.
func (f *Follower) sealAhead(ctx context.Context, slots int, first bool) (sealed bool, err error) {
	if err = f.approachEnd(ctx, first); err == nil && !f.atSeal() {
		err = errors.Join(f.visit(ctx, slots, f.sealRequest, true), f.fold(nil))
	}
	return err == nil && f.atSeal(), err
}

func (f *Follower) atSeal() bool {
	s, known := f.ahead[f.next()]
	return known && s.sealed()
}

// Recheck starts again from the newest checkpoint if that is past the follower, whose next slot
// is then empty only because it has been collected. It reports whether it did.
func (f *Follower) Recheck(ctx context.Context) (behind bool, err error) {
	newest, err := NewestCheckpoint(ctx, f.client, f.lane)
	if err != nil || !f.next().Before(newest) {
		return false, err
	}
	return true, f.reload(ctx)
}

func (f *Follower) sealRequest(at format.Position) store.Request {
	r := f.probeRequest(at)
	r.Op, r.Body = store.Claim, [][]byte{format.Seal{Lane: f.lane, At: at}.Encode()}
	return r
}

// Receipt is for the tip at which a hand-over ended. It puts an empty segment behind the seal, where it counts for
// nothing but to show that all before the seal were committed. A successor's open record would, but there may be none for long.
func (t *Tip) Receipt() store.Request {
	at := format.Position{Epoch: t.Next.Epoch, Slot: t.Next.Slot + 1}
	receipt := format.Segment{Lane: t.Lane, At: at, Nonce: t.Nonce, Committed: t.Next.Slot, ClockMillis: t.ClockMillis}
	return store.Request{
		Op: store.Claim, Class: store.Flush, Key: format.SlotKey(t.Lane, at), Body: [][]byte{receipt.Head()}, Range: store.Range{Length: format.EnvelopeBytes},
	}
}
