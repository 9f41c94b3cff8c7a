package lane

import (
	"context"
	"errors"
	"maps"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// leapHeadBytes takes the place of headGuessBytes when hundreds of slots are read at once.
const leapHeadBytes = 8 << 10

// A Mirror folds a lane for its readers alone, and writes nothing. So it needs no owner, and works
// on a store that refuses every put.
//
// Every segment in the unbroken run after a checkpoint is committed, whoever seals later: its slot
// is taken, so the closing seal comes after it. A slot that has been collected can be filled again
// only with a seal, or with the bytes that it had. A mirror can thus be late, but never wrong, and
// [Mirror.Confirm] shows when it is not late either.
//
// It is a sequential procedure: one method at a time.
type Mirror struct {
	follower *Follower
	image    *Image
}

// An Image is a lane's partitions as of some slot. It knows no producers and no groups, and never changes.
type Image struct {
	state *State
	// released are the partitions in the lane's outgoing release, if that could be read.
	released map[format.Partition]format.MovedPartition
	// liveFrom is the oldest segment that a reader who kept up may still lack.
	liveFrom format.Position
}

func NewMirror(client store.Client, lane format.LaneID) *Mirror {
	follower := NewFollower(client, lane)
	follower.bare = true
	return &Mirror{follower: follower}
}

// Image is nil until a look has succeeded. It never goes back.
func (m *Mirror) Image() *Image { return m.image }

// Bare returns a copy of the state without its producers and its groups' records, for [Mirror.Seed].
func (s *State) Bare() *State {
	bare := NewState(s.Lane)
	bare.Next, bare.Owner, bare.nonce, bare.CatalogSlots = s.Next, s.Owner, s.nonce, s.CatalogSlots
	bare.order, bare.history, bare.moves, bare.departed = s.order, *s.history.Snapshot(), s.moves, maps.Clone(s.departed)
	for name, p := range s.partitions {
		copied := &partition{PartitionState: p.PartitionState}
		copied.Runs, copied.Epochs = slices.Clip(p.Runs), slices.Clip(p.Epochs)
		bare.partitions[name] = copied
	}
	for shard := range s.shards {
		bare.shards[shard] = map[string][]byte{}
	}
	return bare
}

// strip makes a segment's header fit for a bare state.
func strip(segment *format.Segment) {
	segment.Groups, segment.Recalled = nil, nil
	for i := range segment.Runs {
		segment.Runs[i].Sequences = nil
	}
	for _, adoption := range segment.Upkeep.Adoptions {
		stripParcel(adoption.Parcel)
	}
}

func stripParcel(parcel format.Parcel) {
	for i := range parcel.Partitions {
		parcel.Partitions[i].Producers = format.ProducerTable{}
	}
}

// loadBare is [LoadCheckpoint] for a mirror, which has no use for the parts.
func loadBare(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (*State, error) {
	root, err := getRoot(ctx, client, store.Flush, format.CheckpointKey(lane, next))
	if err != nil {
		return nil, err
	}
	root.Producers = nil
	return restore(root).Bare(), nil
}

// Seed takes a committed state that this node had anyway, which saves reading up to it.
func (m *Mirror) Seed(bare *State) {
	if f := m.follower; f.state == nil || f.state.Next.Before(bare.Next) {
		f.state = bare
		f.dropPassed()
	}
}

// Look reads the next few slots, and more while they are full.
func (m *Mirror) Look(ctx context.Context) error {
	if _, err := m.follower.CatchUp(ctx); err != nil {
		return err
	}
	m.show(ctx)
	return nil
}

// Leap is Look for a mirror that may be far behind. It takes three round trips however many slots
// and epochs follow the newest checkpoint, because it lists them.
func (m *Mirror) Leap(ctx context.Context) error {
	f := m.follower
	from, err := NewestCheckpoint(ctx, f.client, f.lane)
	if err != nil {
		return err
	}
	behind := f.state == nil || f.state.Next.Before(from)
	if !behind {
		from = f.state.Next
	}
	listing := f.client.Start(ctx, slotsFromRequest(f.lane, from))
	if behind {
		if err := m.restart(ctx, from); err != nil {
			return err
		}
	}
	if err := m.foldListed(ctx, listing.Wait()); err != nil {
		return err
	}
	m.show(ctx)
	return nil
}

func (m *Mirror) restart(ctx context.Context, checkpoint format.Position) error {
	state, err := NewState(m.follower.lane), error(nil)
	if checkpoint.Epoch != format.NoEpoch {
		state, err = loadBare(ctx, m.follower.client, state.Lane, checkpoint)
	}
	if errors.Is(err, errCollected) {
		return m.follower.reload(ctx)
	} else if err == nil {
		m.Seed(state)
	}
	return err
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
func (m *Mirror) foldListed(ctx context.Context, listing store.Result) error {
	if listing.Err != nil {
		return listing.Err
	}
	f := m.follower
	var positions []format.Position
	last := f.state.Next.Epoch
	for _, object := range listing.Objects {
		if at, stray := format.ParseSlotKey(f.lane, object.Key); stray == nil && !at.Before(f.state.Next) {
			positions, last = append(positions, at), at.Epoch
		}
	}
	var opens []store.Pending
	for epoch := f.state.Next.Epoch; epoch <= last && len(opens) <= len(positions); epoch++ {
		opens = append(opens, f.client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.OpenKey(f.lane, epoch+1)}))
	}
	if err := m.readHeads(ctx, positions); err != nil {
		return err
	}
	for _, pending := range opens {
		epoch := f.state.Next.Epoch
		open, err := decodeResult(pending.Wait(), format.DecodeOpen)
		if errors.Is(err, errCollected) {
			break
		} else if err != nil {
			return format.InObject(format.OpenKey(f.lane, epoch+1), err)
		}
		if err := f.fold(&open); err != nil || f.state.Next.Epoch == epoch {
			return err
		}
	}
	return f.fold(nil)
}

// readHeads takes a second round trip, and no more, for those that are longer than was guessed.
func (m *Mirror) readHeads(ctx context.Context, positions []format.Position) error {
	f := m.follower
	get := func(at format.Position, bytes int) store.Pending {
		r := f.probeRequest(at)
		r.Range.Length = int64(bytes)
		return f.client.Start(ctx, r)
	}
	heads := make([]store.Pending, len(positions))
	for i, at := range positions {
		heads[i] = get(at, leapHeadBytes)
	}
	for i, at := range positions {
		data := heads[i].Wait().Data
		if _, headBytes, err := format.Peek(data); err == nil && headBytes > len(data) {
			heads[i] = get(at, headBytes)
		}
	}
	for i, at := range positions {
		if err := f.note(ctx, at, heads[i].Wait()); err != nil {
			return format.InObject(format.SlotKey(f.lane, at), err)
		}
		heads[i] = nil
	}
	return nil
}

// Confirm is a Look after which the image has all that was committed when it was called: the next
// slot was found empty or sealed, and no later epoch open. By rule 3 that proves nothing until a
// listing, begun after it, shows no checkpoint past that slot.
func (m *Mirror) Confirm(ctx context.Context) error {
	f := m.follower
	for doubted := nowhere; ; {
		if _, err := f.CatchUp(ctx); err != nil {
			return err
		}
		switch behind, err := f.Recheck(ctx); {
		case err != nil:
			return err
		case behind:
		case !f.knowsCommitted(f.state.Next):
			m.show(ctx)
			return nil
		case doubted == f.state.Next:
			return format.InObject(format.SlotKey(f.lane, doubted), errLost)
		default:
			doubted = f.state.Next // it may only have been read before the slot that vouches for it
		}
	}
}

// show makes a new image, if there is more to show.
func (m *Mirror) show(ctx context.Context) {
	state, last := m.follower.state, m.image
	image := last
	if last == nil || last.state.Next.Before(state.Next) {
		image = &Image{state: state.Bare(), liveFrom: state.newestUnpacked(mirroredLiveSegments)}
	}
	switch {
	case image.state.moves.Outgoing == nil || image.released != nil:
	case last != nil && last.released != nil && last.release() == image.release():
		image.released = last.released
	default:
		image = &Image{image.state, m.readReleased(ctx, image), image.liveFrom}
	}
	m.image = image
}

// readReleased returns nil if it cannot. A release that has gone has been adopted, and its
// partitions are found where they went. Any other failure holds up those alone.
func (m *Mirror) readReleased(ctx context.Context, image *Image) map[format.Partition]format.MovedPartition {
	release, err := ReadRelease(ctx, m.follower.client, image.release(), image.state.moves.Outgoing.Lane, nil)
	if err != nil {
		return nil
	}
	stripParcel(release.Parcel)
	released := map[format.Partition]format.MovedPartition{}
	for _, moved := range release.Parcel.Partitions {
		released[moved.State.Partition] = moved
	}
	return released
}

// maxHops bounds the search for a partition. Late images of two lanes may each say that it went to the other.
const maxHops = 16

// Trace finds a partition, starting at any lane that has ever held it. images returns nil for a
// lane that has none yet. The search ends early at a state that holds the event at an offset.
//
// If each image is confirmed when it is asked for, the result is the truth at some moment since.
func Trace(p format.Partition, lane format.LaneID, offset int64, images func(format.LaneID) *Image) (_ Sighting, found bool) {
	var source *Image
	for range maxHops {
		image := images(lane)
		if image == nil {
			break
		}
		if between, released := source.between(p); released && !image.state.moves.HasAdopted(source.release()) {
			return between, true
		}
		if image.state.partitions[p] != nil {
			return image.state.sighting(p, image.liveFrom), true
		}
		if between, released := image.between(p); released && between.Start <= offset && offset < between.End {
			return between, true
		}
		to, departed := image.state.departed[p]
		if !departed {
			break
		}
		source, lane = image, to
	}
	return Sighting{}, false
}

// between returns a partition as the lane's outgoing release has it. The image may be nil.
func (i *Image) between(p format.Partition) (_ Sighting, released bool) {
	if i == nil {
		return Sighting{}, false
	}
	moved, released := i.released[p]
	return Sighting{PartitionState: moved.State, Lane: i.state.Lane, Root: moved.Root, LeaderEpoch: moved.LeaderEpoch}, released
}

func (i *Image) release() format.LaneSlot {
	return format.LaneSlot{Lane: i.state.Lane, At: i.state.moves.Outgoing.At}
}
