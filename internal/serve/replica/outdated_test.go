package replica

import (
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// commitTo puts a lane's next segment in the store.
func (s *storedLane) commitTo(state *fold.State, upkeep format.Upkeep) (at format.LaneSlot) {
	segment := &format.Segment{Lane: state.Lane, At: state.Next, Nonce: state.Nonce, Upkeep: upkeep}
	s.must(store.Do(s.Context(), s.driver, store.Request{Op: store.Put, Key: format.SlotKey(state.Lane, state.Next), Body: [][]byte{segment.Head()}}).Err)
	s.must(state.Apply(segment))
	return format.LaneSlot{Lane: segment.Lane, At: segment.At}
}

// The lane that a partition has left keeps its release until it hears of the adoption, which an owner that has lost its peers never does.
func TestAReleaseGivesNoEventThatTheAdoptingLaneHasDeleted(t *testing.T) {
	for _, maxAge := range []time.Duration{time.Minute, lane.Never} {
		s := newStoredLane(t, driver.NewMemory())
		s.view.Lanes = append(s.view.Lanes, s.view.Lanes[0])
		other := format.Partition{Topic: 2}
		root := &format.Root{Partition: other, Refs: []format.Ref{{End: 3, Level: format.SectionLevel, Length: 1, Bytes: 1}}}
		parcel := format.Parcel{Partitions: []format.MovedPartition{{State: format.PartitionState{Partition: other, End: 3}, Root: root}}}
		s.commitTo(s.state, format.Upkeep{Adoptions: []format.Adoption{{From: format.LaneSlot{Lane: 2}, Parcel: parcel}}})
		parcel.Partitions[0].LeaderEpoch = 1
		release := s.commitTo(s.state, format.Upkeep{Release: &format.Release{To: 1, Parcel: parcel}})
		destination, err := fold.NewFollower(s.driver, 1).TakeOver(t.Context(), 3, format.NewNonce())
		s.must(err)

		readAfterLooksAt := func(lanes ...format.LaneID) lane.Read {
			for _, id := range lanes {
				s.must(s.use(id).Look(t.Context(), s.driver, Look{Leap: true}))
			}
			read := lane.Read{Partition: other, MaxBytes: 1 << 20, MaxAge: maxAge}
			s.ReadTraced(&read, 0, 1<<20, true)
			return read
		}
		if read := readAfterLooksAt(0); read.Err != nil || read.Cold() {
			t.Errorf("with nothing known of the destination, a read gets %+v", read)
		}
		s.now += 2 * patience
		if read := readAfterLooksAt(); read.Cold() {
			t.Errorf("with no answer about the destination, a read gets %+v", read)
		}
		if read := readAfterLooksAt(1); !read.Cold() {
			t.Errorf("before the adoption, a read gets %+v", read)
		}
		s.commitTo(destination, format.Upkeep{Adoptions: []format.Adoption{{From: release, Parcel: parcel}}})
		s.commitTo(destination, format.Upkeep{Trims: []format.Trim{{Partition: other, Start: 2}}})
		s.now += time.Hour
		if read := readAfterLooksAt(0, 1); read.Cold() || read.Err != lane.ErrOutOfRange {
			t.Errorf("after the deletion, a read gets %+v", read)
		}
	}
}

func TestAReplicaThatTheStoreDoesNotAnswerGivesNoEventThatMayBeDeleted(t *testing.T) {
	s := newScene(t)
	s.view.Self.Seat = format.Seat{Taken: true, Serving: true}
	s.read(0, 0)
	s.ping()
	s.appendEvent()
	s.deliver()
	s.now = time.Minute
	if read := s.read(0, 0); len(read.Batches) > 0 {
		t.Fatal("it serves events before it has tried the store")
	}
	if s.now += 2 * patience; len(s.read(0, 0).Batches) > 0 {
		t.Errorf("it serves events that it last heard of %v ago", s.now)
	}
}
