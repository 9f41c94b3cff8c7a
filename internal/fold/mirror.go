package fold

import (
	"context"
	"maps"
	"slices"

	"driftlog/internal/chain"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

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
	client   store.Client
	follower *chain.Follower
	image    *Image
	// short says that the last look was a leap that stopped before the end.
	short bool
}

// An Image is a lane's partitions as of some slot. It knows no producers and no groups, and never changes.
type Image struct {
	state *State
	// released are the partitions in the lane's outgoing release, if that could be read.
	released map[format.Partition]format.MovedPartition
	unpacked Unpacked
}

func NewMirror(client store.Client, lane format.LaneID) *Mirror {
	return &Mirror{client: client, follower: chain.NewFollower(client, lane, bareLoader{})}
}

// Image is nil until a look has succeeded. It never goes back.
func (m *Mirror) Image() *Image { return m.image }

// ProducerEntries is [State.ProducerEntries], which should be none, once a look has succeeded.
func (m *Mirror) ProducerEntries() int { return m.follower.Fold().(*State).ProducerEntries() }

// Bare returns a copy of the state without its producers and its groups' records, for [Mirror.Seed].
func (s *State) Bare() *State {
	bare := NewState(s.Lane)
	bare.Tip, bare.CatalogSlots, bare.Version = s.Tip, s.CatalogSlots, s.Version
	bare.order, bare.history, bare.moves, bare.departed = s.order, *s.history.Snapshot(), s.moves, maps.Clone(s.departed)
	for name, p := range s.partitions {
		copied := &Partition{PartitionState: p.PartitionState}
		copied.Runs, copied.Epochs = slices.Clip(p.Runs), slices.Clip(p.Epochs)
		bare.partitions[name] = copied
	}
	for shard := range s.shards {
		bare.shards[shard] = map[string][]byte{}
	}
	return bare
}

// A bareLoader is a mirror's [chain.Loader]. It keeps no producers and no groups, so its follower can never take over.
type bareLoader struct{}

func (bareLoader) Strip(segment *format.Segment) { Strip(segment) }

// Strip takes out of a segment what a bare state does not keep.
func Strip(segment *format.Segment) {
	segment.ShardRecords, segment.Recalled = nil, nil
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

// Load has no use for the parts.
func (bareLoader) Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	if next == chain.Nowhere {
		return NewState(lane), nil
	}
	root, err := GetRoot(ctx, client, store.Flush, format.CheckpointKey(lane, next))
	if err != nil {
		return nil, err
	}
	root.Producers = nil
	return restore(root).Bare(), nil
}

// Seed takes a committed state that this node had anyway, which saves reading up to it.
func (m *Mirror) Seed(bare *State) { m.follower.Seed(bare) }

// Look reads the next few slots, and more while they are full.
func (m *Mirror) Look(ctx context.Context) error {
	_, err := m.follower.CatchUp(ctx)
	return m.show(ctx, false, err)
}

// Leap is Look by [chain.Follower.Leap], for a mirror that may be far behind.
func (m *Mirror) Leap(ctx context.Context) error {
	more, err := m.follower.Leap(ctx)
	return m.show(ctx, more, err)
}

// Short reports whether the image is known to lack slots, which another Leap would read.
func (m *Mirror) Short() bool { return m.short }

// Confirm is a Look after which the image has all that was committed when it was called. See [chain.Follower.Confirm].
func (m *Mirror) Confirm(ctx context.Context) error {
	return m.show(ctx, false, m.follower.Confirm(ctx))
}

// show makes a new image after a look that has not failed, if there is more to show.
func (m *Mirror) show(ctx context.Context, short bool, failure error) error {
	if m.short = short; failure != nil {
		return failure
	}
	state, last := m.follower.Fold().(*State), m.image
	image := last
	if last == nil || last.state.Next.Before(state.Next) {
		image = &Image{state: state.Bare(), unpacked: state.Unpacked()}
	}
	switch {
	case image.state.moves.Outgoing == nil || image.released != nil:
	case last != nil && last.released != nil && last.release() == image.release():
		image.released = last.released
	default:
		image = &Image{image.state, m.readReleased(ctx, image), image.unpacked}
	}
	m.image = image
	return nil
}

// readReleased returns nil if it cannot. A release that has gone has been adopted, and its
// partitions are found where they went. Any other failure holds up those alone.
func (m *Mirror) readReleased(ctx context.Context, image *Image) map[format.Partition]format.MovedPartition {
	release, err := ReadRelease(ctx, m.client, image.release(), image.state.moves.Outgoing.Lane, nil)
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

// Lend encodes the image for another node's [Borrow], as a checkpoint's root that is never stored.
// It is nil for a lane that was never opened.
func (i *Image) Lend() []byte { return i.state.Lend() }

// Lend is [Image.Lend] for a state that is bare.
func (s *State) Lend() []byte {
	if s.Next == chain.Nowhere {
		return nil
	}
	return s.checkpoint().Encode()
}

// Borrow returns a state for [Mirror.Seed].
func Borrow(lane format.LaneID, lent []byte) (*State, error) {
	root, err := format.DecodeCheckpoint(lent)
	if err != nil {
		return nil, err
	} else if root.Lane != lane {
		return nil, format.Damaged("is an image of lane %d", root.Lane)
	}
	return restore(root).Bare(), nil
}

// NoOffset makes [Trace] go all the way.
const NoOffset = -1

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
		if sighting, held := image.Sight(p); held {
			return sighting, true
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

// Sight finds a partition only if it is on the image's own lane.
func (i *Image) Sight(p format.Partition) (_ Sighting, held bool) {
	if i.state.partitions[p] == nil {
		return Sighting{}, false
	}
	return i.state.Sight(p, i.unpacked), true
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
