package chain

import (
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// witnessSlots is how far past a seal to look for a segment which shows that the seal's slot was
// committed. A busy owner learns of a commit about seven slots later.
const witnessSlots = 16

// unlistedSlots is how far to look if the store will not list them. A busy lane puts fewer between two checkpoints.
const unlistedSlots = 512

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
	var packs, everOpened store.Pending
	if f.blank {
		packs = f.client.Start(ctx, firstPackRequest(f.lane))
	}
	opened := f.next().Epoch != format.NoEpoch
	if opened {
		if err := f.seal(ctx); err != nil {
			return nil, err
		}
	} else {
		everOpened = f.client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.OpenedKey(f.lane)})
	}
	// Until the seal has landed, its slot can still be filled, served and lost. So an earlier answer would prove nothing.
	var peers func() format.Position
	if f.AskPeers != nil && !f.HandedOver() {
		peers = f.AskPeers(f.offered.Epoch >= f.next().Epoch)
	}
	if opened && !f.HandedOver() {
		if err := f.checkSeal(ctx); err != nil {
			return nil, err
		}
	}
	if f.blank {
		if err := f.checkBlank(ctx, packs.Wait()); err != nil {
			return nil, err
		}
	}
	if !opened {
		if err := f.checkNew(ctx, everOpened.Wait()); err != nil {
			return nil, err
		}
	}
	if peers != nil {
		f.Witness(peers())
		if err := f.checkWitnessed(ctx); err != nil {
			return nil, err
		}
	}
	open := format.Open{Lane: f.lane, Epoch: f.next().Epoch + 1, ClosingSeal: f.next().Slot, Owner: self, Nonce: nonce}
	key := format.OpenKey(f.lane, open.Epoch)
	result := store.Do(ctx, f.client, store.Request{Op: store.Claim, Class: store.Flush, Key: key, Body: [][]byte{open.Encode()}})
	if result.Err != nil {
		return nil, result.Err
	}
	if !result.Won {
		winner, err := store.Decode(result, format.DecodeOpen)
		if err != nil {
			return nil, format.InObject(key, err)
		}
		return nil, errors.Join(ErrOvertaken, f.fold(&winner))
	}
	state := f.state
	f.state = nil
	return state, state.Reached().Open(open)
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

// ErrLaneLost is for a lane's first open record.
var ErrLaneLost = format.Damaged("missing, though the lane has had an owner: put back all of the lane's objects")

// checkNew makes sure that a lane without an open record has never had one. If another node has opened it meanwhile, that record is there now.
func (f *Follower) checkNew(ctx context.Context, everOpened store.Result) error {
	if everOpened.Err != nil || everOpened.Absent() {
		return everOpened.Err
	}
	key := format.OpenKey(f.lane, 0)
	if open := store.Do(ctx, f.client, store.Request{Op: store.Get, Class: store.Flush, Key: key}); !open.Absent() {
		return open.Err
	}
	f.state = nil // so that a checkpoint is seen if it is put back
	return format.InObject(key, ErrLaneLost)
}

// seal fills empty slots until an unbroken run of segments ends in a seal, and folds that run.
func (f *Follower) seal(ctx context.Context) error {
	for lead := firstSeals; ; lead = min(2*lead, maxLead) {
		// A step that was cut short may have left segments that are known and not yet folded.
		if err := f.fold(nil); err != nil {
			return err
		}
		if _, sealed := f.ahead[f.next()]; sealed {
			return nil
		}
		if err := f.visit(ctx, lead, f.sealRequest, true); err != nil {
			return err
		}
	}
}

// checkSeal makes sure that the seal's slot has never held a committed segment.
func (f *Follower) checkSeal(ctx context.Context) error {
	listing := f.client.Start(ctx, newestCheckpointRequest(f.lane))
	past := slotsFromRequest(f.lane, f.next())
	past.Limit, past.Impatient = maxLead+witnessSlots, true // more than one takeover's seals
	later, unread := f.client.Start(ctx, past), f.next()
	// A standby that has watched the chain end here is spared the wait. Offers alone may have stopped long ago.
	if f.offered.Epoch < f.next().Epoch || f.endSeen != f.next() {
		if err := f.visit(ctx, witnessSlots, f.probeRequest, false); err != nil {
			return err
		}
		unread.Slot += witnessSlots
	}
	// Rule 3. If we were paused, the slot may have held a segment that has since been collected.
	newest, err := newestCheckpointIn(ctx, f.client, listing.Wait(), f.lane)
	if err == nil && f.next().Before(newest) {
		f.state = nil
		return ErrOvertaken
	}
	if err == nil {
		err = f.readLast(ctx, later.Wait(), unread)
	}
	// Or the store may have lost one. To go on would give its offsets to other events.
	if at := f.next(); err == nil && f.knowsCommitted(at) {
		return f.lost(format.SlotKey(f.lane, at))
	}
	return err
}

// checkWitnessed makes sure that the store has lost nothing that a node has seen. It comes after rule 3, so
// the seal's slot was not collected. A node that has seen a later epoch shows that the next open record was written.
func (f *Follower) checkWitnessed(ctx context.Context) error {
	at := f.next()
	if f.witnessed.Epoch > at.Epoch {
		key := format.OpenKey(f.lane, at.Epoch+1)
		if open := store.Do(ctx, f.client, store.Request{Op: store.Get, Class: store.Flush, Key: key}); !open.Absent() {
			return open.Err
		}
		return f.lost(key)
	}
	if at.Before(f.witnessed) {
		return f.lost(format.SlotKey(f.lane, at))
	}
	return nil
}

// lost forgets what has been read, so that the object is seen if it is put back.
func (f *Follower) lost(key string) error {
	f.state = nil
	clear(f.ahead)
	return format.InObject(key, errLost)
}

// readLast reads the last of the epoch's listed segments, from some slot on. However many are lost before it, it vouches for the most.
// As a rule there is none, and so no round trip.
func (f *Follower) readLast(ctx context.Context, listing store.Result, from format.Position) error {
	objects, err := listing.Listing()
	if errors.Is(err, store.ErrGivenUp) {
		return f.visit(ctx, unlistedSlots, f.probeRequest, false)
	}
	for _, object := range slices.Backward(objects) {
		at, stray := format.ParseSlotKey(f.lane, object.Key)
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

// SealNext seals only the slot that CatchUp has reached, and reports whether the owner is now
// stopped. It does an owner that has filled that slot no harm.
func (f *Follower) SealNext(ctx context.Context) (sealed bool, err error) {
	if err := errors.Join(f.visit(ctx, 1, f.sealRequest, true), f.fold(nil)); err != nil {
		return false, err
	}
	_, sealed = f.ahead[f.next()]
	return sealed, nil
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
