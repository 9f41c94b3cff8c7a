package replica

import (
	"context"
	"sync"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// An interrupted client lets a test act before each request.
type interrupted struct {
	store.Client
	before func()
}

func (c interrupted) Start(ctx context.Context, r store.Request) store.Pending {
	c.before()
	return c.Client.Start(ctx, r)
}

// The deletion is an hour old, and no checkpoint has it. A reader asks at every step of a new node's way to the lane's end.
func TestANewReplicaGivesNoEventThatWasDeletedAfterItsCheckpoint(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	other := format.Partition{Topic: 2}
	root := &format.Root{Partition: other, Refs: []format.Ref{{End: 3, Level: format.SectionLevel, Length: 1, Bytes: 1}}}
	parcel := format.Parcel{Partitions: []format.MovedPartition{{State: format.PartitionState{Partition: other, End: 3}, Root: root}}}
	s.commitTo(s.state, format.Upkeep{Adoptions: []format.Adoption{{From: format.LaneSlot{Lane: 2}, Parcel: parcel}}})
	_, err := fold.WriteCheckpoint(t.Context(), s.driver, format.DefaultBounds, new(sync.Mutex), s.state)
	s.must(err)
	s.commitTo(s.state, format.Upkeep{Trims: []format.Trim{{Partition: other, Start: 2}}})
	s.now += time.Hour

	served, last := 0, lane.Read{}
	read := func() {
		last = lane.Read{Partition: other, MaxBytes: 1 << 20, MaxAge: lane.Never}
		if s.ReadTraced(&last, 0, 1<<20, true); last.Cold() {
			served++
		}
	}
	s.must(s.use(0).Look(t.Context(), interrupted{s.driver, read}, Look{Leap: true}))
	if read(); last.Err != lane.ErrOutOfRange {
		t.Errorf("at the lane's end, a read gets %+v", last)
	}
	if served > 0 {
		t.Errorf("on the way there, %d reads were sent to the deleted event's pack", served)
	}
}
