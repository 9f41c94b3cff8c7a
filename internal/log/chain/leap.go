package chain

import (
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// These are for a follower that serves readers, or that finds its lane cold: far past its newest checkpoint.

const (
	// leapHeadBytes takes the place of HeadGuessBytes when hundreds of slots are read at once.
	leapHeadBytes = 8 << 10
	// leapBytes of long heads are read at once, and more only while the loader has room for them.
	leapBytes = 4 << 20
	// headCopies is about what a head takes while it is read and decoded, for each of its bytes.
	headCopies = 4
	// leapPages bounds one leap, so that other lanes get their turn.
	leapPages = 8
)

// A ColdReader decides when a follower reads a cold lane, so that several do not all read the same slots.
type ColdReader interface {
	// AwaitTurn comes before each page of slots from next on. An error ends the read.
	AwaitTurn(ctx context.Context, next format.Position) error
	// CaughtUp says that a CatchUp which found the lane cold has no more pages to read.
	CaughtUp()
}

func (f *Follower) leapToTheEnd(ctx context.Context) error {
	err := f.Cold.AwaitTurn(ctx, f.next())
	for more := true; more && err == nil; {
		more, err = f.Leap(ctx)
	}
	if err == nil {
		f.Cold.CaughtUp()
	}
	return err
}

// Seed takes a committed state that this node had anyway, which saves reading up to it.
func (f *Follower) Seed(state Fold) {
	if f.state == nil || f.next().Before(state.Reached().Next) {
		f.state, f.blank = state, state.Reached().Next == Nowhere
		f.dropPassed()
	}
}

// Leap is CatchUp for a follower that may be far behind. It takes three round trips for as many slots and
// epochs as one listing holds, and one more for each further page. After leapPages it stops, and reports more.
func (f *Follower) Leap(ctx context.Context) (more bool, err error) {
	from, err := NewestCheckpoint(ctx, f.client, f.lane)
	if err != nil {
		return false, err
	}
	behind := f.state == nil || f.next().Before(from)
	if !behind {
		from = f.next()
	}
	request := slotsFromRequest(f.lane, from)
	listing := f.client.Start(ctx, request)
	if behind {
		state, err := loadNewest(ctx, f.client, f.lane, f.loader, from)
		if err != nil {
			return false, err
		}
		if f.Seed(state); f.next().Before(from) { // it has had to take the older checkpoint
			request = slotsFromRequest(f.lane, f.next())
			listing = f.client.Start(ctx, request)
		}
	}
	for page := 1; ; page++ {
		listed, err := listing.Wait().Listing()
		if err != nil {
			return false, err
		}
		before := f.next()
		if more = len(listed) == request.Limit; more && f.Cold != nil {
			if err := f.Cold.AwaitTurn(ctx, before); err != nil {
				return false, err
			}
		}
		if more && page < leapPages {
			request.After = listed[request.Limit-1].Key
			listing = f.client.Start(ctx, request)
		}
		if err := f.foldListed(ctx, listed); err != nil || f.next() == before {
			return false, err
		} else if !more || page == leapPages {
			return more, nil
		}
	}
}

func slotsFromRequest(lane format.LaneID, from format.Position) store.Request {
	r := store.Request{Op: store.List, Class: store.Flush, Key: format.SlotsPrefix(lane), Limit: store.MaxListKeys}
	if from.Slot > 0 {
		r.After = format.SlotKey(lane, format.Position{Epoch: from.Epoch, Slot: from.Slot - 1})
	} else if from.Epoch > 0 {
		r.After = format.EpochSlotsPrefix(lane, from.Epoch)
	}
	return r
}

// foldListed reads the listed slots and their epochs' open records, all at once. Only those say
// which of the slots count.
func (f *Follower) foldListed(ctx context.Context, listed []store.Object) error {
	var positions []format.Position
	last := f.next().Epoch
	for _, object := range listed {
		if at, stray := format.ParseSlotKey(f.lane, object.Key); stray == nil && !at.Before(f.next()) {
			positions, last = append(positions, at), at.Epoch
		}
	}
	var opens []store.Pending
	for epoch := f.next().Epoch; epoch <= last && len(opens) <= len(positions); epoch++ {
		opens = append(opens, f.client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.OpenKey(f.lane, epoch+1)}))
	}
	first := f.next().Epoch
	return f.readHeads(ctx, positions, func() error { return f.foldEpochs(opens[f.next().Epoch-first:]) })
}

// foldEpochs folds what is known, given the gets of the open records after the follower's epoch.
func (f *Follower) foldEpochs(opens []store.Pending) error {
	for _, pending := range opens {
		epoch := f.next().Epoch
		open, err := Decode(pending.Wait(), format.DecodeOpen)
		if errors.Is(err, ErrCollected) {
			break
		} else if err != nil {
			return format.InObject(format.OpenKey(f.lane, epoch+1), err)
		}
		if err := f.fold(&open); err != nil || f.next().Epoch == epoch {
			return err
		}
	}
	return f.fold(nil)
}

// readHeads takes a second round trip for those that are longer than was guessed, and more only if they do not fit
// in memory together. It has each lot folded before it reads the next.
func (f *Follower) readHeads(ctx context.Context, positions []format.Position, fold func() error) error {
	heads := make([]store.Pending, len(positions))
	for i, at := range positions {
		heads[i] = f.getHead(ctx, at, leapHeadBytes)
	}
	for {
		read, err := f.readLot(ctx, positions, heads, fold)
		if positions, heads = positions[read:], heads[read:]; err != nil || len(positions) == 0 {
			return err
		}
	}
}

// readLot finishes the first of some heads whose gets have begun, and at least one.
func (f *Follower) readLot(ctx context.Context, positions []format.Position, heads []store.Pending, fold func() error) (read int, _ error) {
	room := f.loader.Spare(ctx, headCopies*leapBytes)
	defer room.Give()
	for ; read < len(positions); read++ {
		if headBytes, lacks := heads[read].Wait().LacksHead(); lacks {
			if !room.Take(headCopies * int64(headBytes)) {
				break
			}
			heads[read] = f.getHead(ctx, positions[read], headBytes)
		}
	}
	for i, at := range positions[:read] {
		if err := f.note(ctx, at, heads[i].Wait()); err != nil {
			return 0, format.InObject(format.SlotKey(f.lane, at), err)
		}
		heads[i] = nil
	}
	f.dropPassed() // an earlier lot may have ended their epoch
	return read, fold()
}

func (f *Follower) getHead(ctx context.Context, at format.Position, bytes int) store.Pending {
	r := f.probeRequest(at)
	r.Range.Length = int64(bytes)
	return f.client.Start(ctx, r)
}

// Confirm is a CatchUp after which the fold has all that was committed when it was called: the next
// slot was found empty or sealed, and no later epoch open. By rule 3 that proves nothing until a
// listing, begun after it, shows no checkpoint past that slot.
// It expects about so many new slots, and calls folded when it has them, ahead of that listing.
func (f *Follower) Confirm(ctx context.Context, slots int, folded func()) error {
	for doubted := Nowhere; ; slots = 0 {
		if _, err := f.catchUp(ctx, firstProbes+min(slots, coldProbes)); err != nil {
			return err
		}
		folded()
		switch behind, err := f.Recheck(ctx); {
		case err != nil:
			return err
		case behind:
		case !f.knowsCommitted(f.next()) && f.witnessed.Epoch <= f.next().Epoch:
			return nil
		case doubted == f.next() && !f.knowsCommitted(doubted):
			return format.InObject(format.OpenKey(f.lane, doubted.Epoch+1), errLost)
		case doubted == f.next():
			return format.InObject(format.SlotKey(f.lane, doubted), errLost)
		default:
			doubted = f.next() // it may only have been read before the slot that vouches for it
		}
	}
}
