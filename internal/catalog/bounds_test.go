package catalog

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func pad(id format.TopicID, bytes int) Plan {
	return Configure(id, func(overrides map[string]string) {
		overrides["leader.replication.throttled.replicas"] = "0:" + strings.Repeat("9", max(bytes-31, 1)) // the name is part of the padding
	})
}

func TestChangesTakeAsManySlotsAsTheyNeed(t *testing.T) {
	bounds := format.Bounds{CatalogSlotBytes: 300}
	client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{Check: func(r store.Request) error { return bounds.Check(r.Body) }})
	c := open(client, 1)
	c.SlotBytes = bounds.CatalogSlotBytes
	var plans []Plan
	for i := range 30 {
		plans = append(plans, create(fmt.Sprint("topic-", i), 1, 0))
	}
	const tooLarge = 20
	plans[tooLarge] = pad(1, bounds.CatalogSlotBytes)
	for i, err := range c.Commit(t.Context(), plans) {
		if i == tooLarge && !errors.Is(err, format.ErrTooLarge) || i != tooLarge && err != nil {
			t.Errorf("change %d gave %v", i, err)
		}
	}
	if got := c.Snapshot().TopicByName("topic-29").ID; got != 29 {
		t.Errorf("the last topic is number %d", got)
	}
}

func TestASlotThatTheLastCheckRefusesIsNotTriedAgain(t *testing.T) {
	client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{Check: func(store.Request) error { return format.ErrTooLarge }})
	if err := open(client, 1).Change(t.Context(), create("payments", 1, 0)); !errors.Is(err, format.ErrTooLarge) {
		t.Fatal(err)
	}
}

func TestTheSettingsOfAllTopicsAreBounded(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	mustChange(t, c, create("refunds", 1, 0))
	mustChange(t, c, pad(1, maxOverridesBytes/2))
	if err := c.Change(t.Context(), pad(2, maxOverridesBytes/2)); !errors.Is(err, ErrBadSetting) {
		t.Fatal(err)
	}
	mustChange(t, c, Delete(1))
	mustChange(t, c, pad(2, maxOverridesBytes/2))
}

func TestTopicIDsDoNotOverflow(t *testing.T) {
	if _, err := create("payments", 1, 0)(&Snapshot{lastID: math.MaxInt32}, []format.LaneID{0}); !errors.Is(err, format.ErrTooLarge) {
		t.Fatal(err)
	}
}

func TestALaneCanTakeEveryPartitionInOneSegment(t *testing.T) {
	placement := format.Placement{CatalogSlots: math.MaxInt64 / 2}
	for range MaxPartitions {
		placement.Partitions = append(placement.Partitions, format.Partition{Topic: math.MaxInt32, Index: MaxPartitions})
		placement.Dropped = append(placement.Dropped, math.MaxInt32)
	}
	// A lane may also still have as many that are deleted, and a pack's notice names both.
	widest := format.Ref{Pack: format.PackID{Lane: format.MaxLanes, Epoch: math.MaxInt32, Number: 1 << 62},
		At: 1 << 31, Length: 1 << 31, Base: 1 << 62, Bytes: 1 << 62, MaxTimestamp: 1 << 62, Stamp: 1 << 62}
	entry := format.Upkeep{Packs: []format.PackNotice{{Entries: []format.PackEntry{{Partition: placement.Partitions[0], Ref: widest}}}}}
	if got := max(placement.HeadBytes(), 2*MaxPartitions*entry.HeadBytes()); got > format.DefaultBounds.HeadRoom() {
		t.Fatalf("a record may have %d bytes", got)
	}
}
