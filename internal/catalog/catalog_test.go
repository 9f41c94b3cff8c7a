package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func newClient() store.Client { return driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}) }

func open(client store.Client, nodes int) *Catalog {
	layout := Layout{Lanes: nodes}
	for lane := range format.LaneID(nodes) {
		layout.Takers = append(layout.Takers, lane)
	}
	return New(client, func() Layout { return layout }, func() {})
}

func create(name string, partitions int32, placedSlots int64) Plan {
	return Create(name, format.NewNonce(), partitions, nil, func(int) int64 { return placedSlots })
}

func mustChange(t testing.TB, c *Catalog, plan Plan) {
	t.Helper()
	if err := c.Change(t.Context(), plan); err != nil {
		t.Fatal(err)
	}
}

func TestOfRacingNodesExactlyOneCreatesEachTopic(t *testing.T) {
	const nodes, topics = 8, 20
	client := newClient()
	created := make(chan string, nodes*topics)
	var racers sync.WaitGroup
	for range nodes {
		c := open(client, nodes)
		for i := range topics {
			racers.Go(func() {
				name := fmt.Sprint("topic-", i)
				if err := c.Change(t.Context(), create(name, 3, 0)); err == nil {
					created <- name
				} else if !errors.Is(err, ErrTopicExists) {
					t.Error(err)
				}
			})
		}
	}
	racers.Wait()
	fresh := open(client, 1)
	if err := fresh.Refresh(t.Context()); err != nil || len(created) != topics || len(fresh.Snapshot().Topics()) != topics {
		t.Fatalf("%d creations gave %d topics: %v", len(created), len(fresh.Snapshot().Topics()), err)
	}
}

func TestAChangeThatLosesItsSlotDuringAPauseIsNotPlannedIntoTheNext(t *testing.T) {
	client, now := newClient(), time.Unix(1, 0)
	c, other := open(client, 1), open(client, 1)
	mustChange(t, c, create("payments", 1, 0))
	ctx, plans := pause.With(t.Context(), pause.NewWatch(func() time.Time { return now }).Permit(now)), 0
	mustChange(t, other, create("refunds", 1, 0))
	err := c.Change(ctx, func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		if plans++; plans == 2 {
			now = now.Add(2 * pause.Long)
		}
		return Delete(1)(s, lanes)
	})
	if err != pause.ErrOld || c.Snapshot().TopicByName("payments") == nil {
		t.Errorf("after %d plans it gave %v", plans, err)
	}
}

func TestEachPartitionAndShardIsPlacedOnOneLane(t *testing.T) {
	c := open(newClient(), 3)
	mustChange(t, c, create("payments", 10, 0))
	mustChange(t, c, Grow(1, 12))
	shards := 0
	for lane := range format.LaneID(3) {
		placement := c.Snapshot().Placement(lane, 0)
		shards += len(placement.Shards)
		for _, p := range placement.Partitions {
			if c.Snapshot().TopicByID(p.Topic).Lanes[p.Index] != lane || len(placement.Partitions) != 4 {
				t.Fatalf("lane %d got %v", lane, placement.Partitions)
			}
		}
	}
	if shards != format.Shards {
		t.Fatalf("%d shards were placed", shards)
	}
}

func TestALaneThatIsBehindIsGivenOnlyWhatIsNewAndStillExists(t *testing.T) {
	c := open(newClient(), 1)
	for _, plan := range []Plan{create("payments", 1, 0), create("refunds", 1, 0), Grow(1, 2), Delete(2), Grow(1, 3)} {
		mustChange(t, c, plan)
	}
	all := []format.Partition{{Topic: 1, Index: 0}, {Topic: 1, Index: 1}, {Topic: 1, Index: 2}}
	for from, want := range [][]format.Partition{all, all[1:], all[1:], all[2:], all[2:], nil} {
		if got := c.Snapshot().Placement(0, int64(from)); !slices.Equal(got.Partitions, want) || (from == 0) != (got.Shards != nil) {
			t.Errorf("from slot %d: %+v", from, got)
		}
	}
}

func TestADeletedNameIsFreeOnceEveryLaneKnows(t *testing.T) {
	c := open(newClient(), 2)
	mustChange(t, c, create("payments", 1, 0))
	mustChange(t, c, Delete(1))
	if err := c.Change(t.Context(), create("payments", 1, 1)); !errors.Is(err, ErrNameInUse) {
		t.Fatal(err)
	}
	mustChange(t, c, create("payments", 1, 2))
	if id := c.Snapshot().TopicByName("payments").ID; id != 2 {
		t.Fatalf("the new topic has id %d", id)
	}
}

func TestANodeThatIsBehindWaitsForLanesThatItHadNotHeardOf(t *testing.T) {
	client := newClient()
	behind, c := open(client, 1), open(client, 2)
	mustChange(t, c, create("payments", 2, 0))
	mustChange(t, c, Delete(1))
	placedOnLane := []int64{2, 1}
	placedSlots := func(lanes int) int64 { return placedOnLane[lanes-1] }
	if err := behind.Change(t.Context(), Create("payments", format.NewNonce(), 1, nil, placedSlots)); !errors.Is(err, ErrNameInUse) {
		t.Fatal(err)
	}
}

func TestANodeThatIsBehindDoesNotRefuseWrongly(t *testing.T) {
	client := newClient()
	behind := open(client, 1)
	mustChange(t, open(client, 1), create("payments", 1, 0))
	mustChange(t, behind, Configure(1, func(overrides map[string]string) { overrides["retention.ms"] = "10000" }))
	if got := behind.Snapshot().TopicByID(1).Settings.RetentionMillis; got != 10_000 {
		t.Fatalf("retention is %d", got)
	}
}

func TestIllegalChangesAreRefusedAndStoreNothing(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 4, 0))
	for _, test := range []struct {
		plan Plan
		want error
	}{
		{create("", 1, 0), ErrBadName},
		{create("..", 1, 0), ErrBadName},
		{create("a/b", 1, 0), ErrBadName},
		{create("a\n", 1, 0), ErrBadName},
		{create(strings.Repeat("a", 250), 1, 0), ErrBadName},
		{create("a", 0, 0), ErrBadPartitions},
		{create("a", 1<<31-1, 0), ErrBadPartitions},
		{Grow(1, 4), ErrBadPartitions},
		{Delete(2), ErrUnknownTopic},
		{Create("a", format.NewNonce(), 1, map[string]string{"cleanup.policy": "shred"}, nil), ErrBadSetting},
		{Create("a", format.NewNonce(), 1, map[string]string{"retention": "1"}, nil), ErrBadSetting},
	} {
		if err := c.Change(t.Context(), test.plan); !errors.Is(err, test.want) || c.Snapshot().Slots() != 1 {
			t.Errorf("got %v, want %v", err, test.want)
		}
	}
}

func TestNoProducerIDIsGivenTwice(t *testing.T) {
	client := newClient()
	var seen sync.Map
	var askers sync.WaitGroup
	for range 16 {
		ids := NewProducerIDs(client)
		for range 50 {
			askers.Go(func() {
				id, err := ids.NewProducerID(t.Context())
				if _, twice := seen.LoadOrStore(id, true); err != nil || twice {
					t.Errorf("id %d: %v", id, err)
				}
			})
		}
	}
	askers.Wait()
}

func TestTheCatalogRemembersThatATopicWasCompacted(t *testing.T) {
	client := newClient()
	c := open(client, 1)
	mustChange(t, c, create("payments", 1, 0))
	set := func(name, value string) Plan {
		return Configure(1, func(overrides map[string]string) { overrides[name] = value })
	}
	mustChange(t, c, func(*Snapshot, []format.LaneID) (format.CatalogChange, error) { // as earlier releases allowed
		return format.CatalogChange{Action: format.ConfigureTopic, Topic: 1, Overrides: map[string]string{"min.cleanable.dirty.ratio": "half"}}, nil
	})
	mustChange(t, c, set("retention.ms", "10000"))
	wantRefusal(t, c, set("cleanup.policy", "compact"), ErrBadSetting)
	mustChange(t, c, set("min.cleanable.dirty.ratio", "0.1"))

	for _, step := range []struct {
		policy string
		millis int64
		cleans bool
	}{{"compact", Unlimited, true}, {"delete, compact", 10000, true}, {"delete", 10000, false}} {
		mustChange(t, c, set("cleanup.policy", step.policy))
		if got := c.Snapshot().Retention(1); got.Millis != step.millis || got.Cleaning.On != step.cleans {
			t.Errorf("%s gives %+v", step.policy, got)
		}
	}
	restored, err := restore(c.Snapshot().Checkpoint().Encode())
	if err != nil || !restored.TopicByID(1).EverCompacted {
		t.Errorf("a checkpoint forgets it: %v", err)
	}
}
