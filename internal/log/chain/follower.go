package chain

import (
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// HeadGuessBytes is how much of a slot is read in the hope that its header fits.
	HeadGuessBytes = 64 << 10
	// Slots are read firstProbes at a time and sealed firstSeals at a time, then twice as many
	// after each round that does not reach the end. A live owner fills about 13 in a round.
	firstProbes, firstSeals, maxLead = 4, 8, 256
	// A standby's first round is longer, up to mostFirstSeals, if its owner has had so many in flight that all might be full.
	mostFirstSeals = 2 * firstSeals
	// coldProbes takes the place of firstProbes after a checkpoint, which a busy lane leaves
	// up to 430 slots behind. Those then take four rounds, not seven.
	coldProbes = 32
	// maxOffered bounds the headers kept while the slots before them are being read.
	maxOffered = 1024
)

// errLost stops a follower, which cannot know what the lane holds without the segment's header.
var errLost = format.Damaged("missing, and no checkpoint is past it")

// A Follower folds a lane that it does not own, from the store and from the owner's offers, and
// can take it over. It is a sequential procedure: one method at a time.
type Follower struct {
	// AskPeers, if set, begins to ask other nodes how far they have seen the lane. What it returns gives the furthest answer.
	// followed says that the epoch's owner has made this follower offers.
	AskPeers func(followed bool) (answer func() format.Position)
	// Passed is told how far a takeover has come.
	Passed func(Stage)
	// Cold, if set, is told of a read that is far longer than any of a lane with a recent checkpoint.
	Cold ColdReader
	// MayHaveMissedOffers says that the owner may have gone far past its last offer, as while this node was paused or cut off.
	MayHaveMissedOffers bool

	client store.Client
	lane   format.LaneID
	loader Loader
	state  Fold // nil until a checkpoint is loaded
	// blank says that the state has come from no checkpoint and no segment.
	blank bool
	// ahead is what is known of slots from state.Next on.
	ahead map[format.Position]slot
	// offered is the slot after the newest that an owner has said is committed.
	offered format.Position
	// inFlight is the most slots that the owner has lately had uncommitted, by its offers.
	inFlight int
	// witnessed is the slot after the newest that some node has seen committed by other means.
	witnessed format.Position
	// unlisted says that the store has not listed the slots when asked, which is not waited for twice.
	unlisted bool
	// prepared is the end at which Prepare has found nothing amiss.
	prepared format.Position
}

// A slot holds a segment or a seal.
type slot struct {
	segment *format.Segment
	// vouched marks a seal that its owner says is the closing seal.
	vouched bool
}

func (s slot) sealed() bool { return s.segment == nil }

// Progress is what one CatchUp saw.
type Progress struct {
	// Advanced says that a slot was filled, or an epoch opened, since the last look.
	Advanced bool
	// Ownerless says that the lane was never opened, or that its owner is stopped by a seal.
	Ownerless bool
}

func NewFollower(client store.Client, lane format.LaneID, loader Loader) *Follower {
	return &Follower{
		Passed: func(Stage) {}, client: client, lane: lane, loader: loader,
		ahead: map[format.Position]slot{}, offered: Nowhere, witnessed: Nowhere, prepared: Nowhere,
	}
}

// Fold is the fold so far, or nil before the first CatchUp.
func (f *Follower) Fold() Fold { return f.state }

// next is the first slot that has not been folded.
func (f *Follower) next() format.Position { return f.state.Reached().Next }

// Behind reports whether the follower needs CatchUp before offers are of use.
func (f *Follower) Behind() bool { return f.state == nil || f.next().Before(f.offered) }

// FarBehind reports whether CatchUp may have more than so many slots to read. They are read at
// once and without pacing, so under a throttle a few hundred would get flushes refused for seconds.
func (f *Follower) FarBehind(slots int) bool {
	if f.state == nil || f.next().Epoch < f.offered.Epoch {
		return true
	}
	return f.Behind() && int(f.offered.Slot-f.next().Slot)-len(f.ahead) > slots
}

// SkipAhead moves to the newest checkpoint, if that is further on, and folds the offers that follow it.
func (f *Follower) SkipAhead(ctx context.Context) error {
	if f.state != nil {
		if newest, err := NewestCheckpoint(ctx, f.client, f.lane); err != nil || !f.next().Before(newest) {
			return err
		}
	}
	if err := f.reload(ctx); err != nil {
		return err
	}
	return f.fold(nil)
}

// HandedOver reports whether the owner has handed the lane over at the slot that the follower has reached.
func (f *Follower) HandedOver() bool { return f.state != nil && f.ahead[f.next()].vouched }

// Offer takes the head of a committed segment, or [End.Seal], from the owner. It saves a read.
func (f *Follower) Offer(object []byte) error {
	at, s, err := f.decodeSlot(object)
	if err != nil || f.state != nil && at.Before(f.next()) {
		return err
	}
	s.vouched = s.sealed()
	if len(f.ahead) < maxOffered || s.vouched {
		f.ahead[at] = s
	}
	if !s.sealed() {
		at.Slot++
		if at.Slot%witnessSlots == 0 {
			f.inFlight--
		}
		f.inFlight = max(f.inFlight, min(int(at.Slot-s.segment.Committed), mostFirstSeals))
	}
	if f.offered.Before(at) {
		f.offered = at
	}
	if f.state == nil {
		return nil
	}
	return f.fold(nil)
}

// Witness says that some node has seen every slot before next committed, as their owner or in a replica.
func (f *Follower) Witness(next format.Position) {
	if f.witnessed.Before(next) {
		f.witnessed = next
	}
}

// Seen is the slot after the newest that the follower knows to be committed.
func (f *Follower) Seen() format.Position {
	seen := format.Later(f.offered, f.witnessed)
	if f.state != nil {
		return format.Later(seen, f.next())
	}
	return seen
}

// CatchUp reads forward until it finds an empty slot or a seal. It writes nothing.
//
// An empty slot may have been collected. CatchUp rechecks the checkpoint when it has evidence
// of that, and TakeOver always does.
func (f *Follower) CatchUp(ctx context.Context) (Progress, error) { return f.catchUp(ctx, firstProbes) }

func (f *Follower) catchUp(ctx context.Context, lead int) (progress Progress, err error) {
	if f.state == nil {
		if err := f.reload(ctx); err != nil {
			return progress, err
		}
		lead = coldProbes
	}
	for ; ; lead = min(2*lead, maxLead) {
		from, known := f.next(), len(f.ahead)
		open, err := f.read(ctx, lead)
		if err != nil {
			return progress, err
		}
		progress.Advanced = progress.Advanced || len(f.ahead) > known
		if err := f.fold(open); err != nil {
			return progress, err
		}
		next := f.next()
		_, sealed := f.ahead[next]
		switch {
		case next.Epoch != from.Epoch:
			progress.Advanced, lead = true, firstProbes
		case next.Slot >= from.Slot+format.Slot(lead):
			// Every slot read was full.
			if lead == maxLead && f.Cold != nil {
				if err := f.leapToTheEnd(ctx); err != nil {
					return progress, err
				}
				lead = firstProbes
			}
		case open != nil || f.Behind():
			if err := f.skipCollected(ctx); err != nil {
				return progress, err
			}
			progress.Advanced = true
		default:
			progress.Ownerless = sealed || next.Epoch == format.NoEpoch
			return progress, nil
		}
	}
}

// read looks at the next slots, and for the next epoch's open record.
//
// Reads that run side by side may see the store at different times, and so miss a slot that an
// open record counts. Once there is one, its epoch is complete, so they are read again.
func (f *Follower) read(ctx context.Context, lead int) (*format.Open, error) {
	key := format.OpenKey(f.lane, f.next().Epoch+1)
	pending := f.client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: key})
	if err := f.visit(ctx, lead, f.probeRequest); err != nil {
		return nil, err
	}
	open, err := Decode(pending.Wait(), format.DecodeOpen)
	if errors.Is(err, ErrCollected) {
		return nil, nil
	} else if err != nil {
		return nil, format.InObject(key, err)
	}
	return &open, f.visit(ctx, min(lead, int(open.ClosingSeal-f.next().Slot)), f.probeRequest)
}

func (f *Follower) probeRequest(at format.Position) store.Request {
	return store.Request{Op: store.Get, Class: store.Flush, Key: format.SlotKey(f.lane, at), Range: store.Range{Length: HeadGuessBytes}}
}

// unknownSlots are those of the next so many whose content is not known.
func (f *Follower) unknownSlots(slots int) (unknown []format.Position) {
	for at := f.next(); at.Epoch != format.NoEpoch && at.Slot < f.next().Slot+format.Slot(slots); at.Slot++ {
		if _, known := f.ahead[at]; !known {
			unknown = append(unknown, at)
		}
	}
	return unknown
}

// visit reads the next slots that are not known, side by side, and notes what they hold.
func (f *Follower) visit(ctx context.Context, slots int, request func(format.Position) store.Request) error {
	unknown := f.unknownSlots(slots)
	pending := make([]store.Pending, len(unknown))
	for i, at := range unknown {
		pending[i] = f.client.Start(ctx, request(at))
	}
	for i, at := range unknown {
		if err := f.note(ctx, at, pending[i].Wait()); err != nil {
			return format.InObject(format.SlotKey(f.lane, at), err)
		}
	}
	return nil
}

func (f *Follower) note(ctx context.Context, at format.Position, result store.Result) error {
	if headBytes, lacks := result.LacksHead(); lacks {
		whole := f.probeRequest(at)
		whole.Range.Length = int64(headBytes)
		result = store.Do(ctx, f.client, whole)
	}
	switch {
	case result.Won:
		f.ahead[at] = slot{}
	case !result.Absent():
		object, err := result.Bytes()
		if err != nil {
			return err
		}
		found, s, err := f.decodeSlot(object)
		if err != nil {
			return err
		} else if found != at {
			return format.Damaged("belongs in slot %v", found)
		}
		f.ahead[at] = s
	}
	return nil
}

func (f *Follower) decodeSlot(object []byte) (format.Position, slot, error) {
	if kind, _, _ := format.Peek(object); kind == format.KindSeal {
		seal, err := format.DecodeSeal(object)
		if err == nil && seal.Lane != f.lane {
			err = format.Damaged("is a seal of lane %d", seal.Lane)
		}
		return seal.At, slot{}, err
	}
	segment, err := format.DecodeSegment(object)
	if err != nil {
		return format.Position{}, slot{}, err
	}
	f.loader.Strip(segment)
	return segment.At, slot{segment: segment}, nil
}

// fold applies the unbroken run of segments that is known, and then the next epoch's open
// record, if there is one and the run reaches its closing seal.
func (f *Follower) fold(open *format.Open) error {
	for open == nil || f.next().Slot < open.ClosingSeal {
		at := f.next()
		s := f.ahead[at]
		if s.sealed() { // or not known
			return nil
		}
		delete(f.ahead, at)
		f.blank = false
		if err := f.state.Apply(s.segment); err != nil {
			f.state = nil
			return format.InObject(format.SlotKey(f.lane, at), err)
		}
	}
	if err := f.state.Reached().Open(*open); err != nil {
		return format.InObject(format.OpenKey(f.lane, f.next().Epoch+1), err)
	}
	f.dropPassed()
	return nil
}

// skipCollected is for when the next slot is known to be committed, and yet holds no segment.
func (f *Follower) skipCollected(ctx context.Context) error {
	stuck := f.next()
	if err := f.reload(ctx); err != nil {
		return err
	}
	if !stuck.Before(f.next()) {
		return format.InObject(format.SlotKey(f.lane, stuck), errLost)
	}
	return nil
}

func (f *Follower) reload(ctx context.Context) error {
	newest, err := NewestCheckpoint(ctx, f.client, f.lane)
	if err != nil {
		return err
	}
	state, err := loadNewest(ctx, f.client, f.lane, f.loader, newest)
	if err != nil {
		return err
	}
	f.state, f.blank = state, state.Reached().Next == Nowhere
	f.dropPassed()
	return nil
}

func (f *Follower) dropPassed() {
	for at := range f.ahead {
		if at.Before(f.next()) {
			delete(f.ahead, at)
		}
	}
}
