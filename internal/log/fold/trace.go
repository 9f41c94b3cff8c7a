package fold

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Release is the partitions that are on their way out of a lane.
type Release struct {
	At         format.LaneSlot
	partitions map[format.Partition]format.MovedPartition
}

// LoadRelease keeps none of their producers.
func LoadRelease(ctx context.Context, client store.Client, from format.LaneSlot, to format.LaneID) (Release, error) {
	whole, err := readRelease(ctx, client, from, to, nil)
	if err != nil {
		return Release{}, err
	}
	stripParcel(whole.Release.Parcel)
	release := Release{from, map[format.Partition]format.MovedPartition{}}
	for _, moved := range whole.Release.Parcel.Partitions {
		release.partitions[moved.State.Partition] = moved
	}
	return release, nil
}

// Lacks reports whether a state has an outgoing release other than this.
func (r Release) Lacks(s *State) bool {
	return s.moves.Outgoing != nil && (r.partitions == nil || r.At.At != s.moves.Outgoing.At)
}

// A Trail is what one lane knew of a partition at some moment. The zero value leads nowhere.
type Trail struct {
	// Sighting is set if the partition is held, or released by the lane's outgoing release.
	Sighting
	held, released bool
	release        format.LaneSlot
	departed       bool
	to             format.LaneID
	moves          format.Moves
}

// Trail takes the last of the lane's releases that has been loaded, if any has.
func (s *State) Trail(p format.Partition, unpacked Unpacked, release Release) Trail {
	if s.Trash.Has(p.Topic) {
		return Trail{moves: s.moves} // or a release that it has adopted would pass for the partition's latest state
	}
	t := Trail{held: s.partitions[p] != nil, release: release.At, moves: s.moves}
	t.to, t.departed = s.departed[p]
	if moved, released := release.partitions[p]; t.held {
		t.Sighting = s.Sight(p, unpacked)
	} else if released && s.moves.Outgoing != nil && !release.Lacks(s) {
		t.Sighting, t.released = Sighting{PartitionState: moved.State, Lane: s.Lane, Root: moved.Root, LeaderEpoch: moved.LeaderEpoch}, true
	}
	return t
}

// NoOffset makes [Trace] go all the way.
const NoOffset = -1

// maxHops bounds the search for a partition. Late states of two lanes may each say that it went to the other.
const maxHops = 16

// Trace finds a partition, starting at any lane that has ever held it. A lane of which nothing is known
// has no trail. The search ends early at a release that holds the event at an offset.
//
// If each trail is from some moment after a question came, so is the result.
func Trace(lane format.LaneID, offset int64, trails func(format.LaneID) (_ Trail, known bool)) (_ Sighting, found bool) {
	var source Trail
	for range maxHops {
		t, known := trails(lane)
		switch {
		case !known:
			return Sighting{}, false
		case source.released && !t.moves.HasAdopted(source.release):
			return source.Sighting, true
		case t.held, t.released && t.Start <= offset && offset < t.End:
			return t.Sighting, true
		case !t.departed:
			return Sighting{}, false
		}
		source, lane = t, t.to
	}
	return Sighting{}, false
}
