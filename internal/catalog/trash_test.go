package catalog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

var noon = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

func restoreAs(id format.TopicID, name string) Plan {
	return Restore(id, name, format.NewNonce(), func(int) int64 { return math.MaxInt64 })
}

func TestATopicComesOutOfTheTrashAsItWentIn(t *testing.T) {
	c := open(newClient(), 2)
	mustChange(t, c, create("payments", 2, 0))
	mustChange(t, c, Configure(1, setting("cleanup.policy", "compact")))
	mustChange(t, c, Grow(1, 3))
	before := c.Snapshot()
	mustChange(t, c, Trash(1, noon))
	s, was := c.Snapshot(), before.TopicByID(1)
	if s.TopicByID(1) != nil || s.TopicByName("payments") != nil || s.TopicByUUID(was.UUID) != nil || len(s.Topics()) > 0 {
		t.Error("clients can find it in the trash")
	}
	if p := s.Placement(0, 0); s.Deleted(1) || !p.Trash.Has(1) || len(p.Partitions) != 2 || s.Retention(1) != before.Retention(1) {
		t.Errorf("a lane that has yet to hear of it takes %+v, with the retention %+v", p, s.Retention(1))
	}
	mustChange(t, c, restoreAs(1, "payments"))
	if s = c.Snapshot(); !reflect.DeepEqual(s.TopicByUUID(was.UUID), was) || s.Bytes() != before.Bytes() || s.Placement(0, 0).Trash.Has(1) {
		t.Errorf("it is back as %+v, and was %+v", s.TopicByID(1), was)
	}
	if err := c.Change(t.Context(), restoreAs(1, "payments")); !Made(err) {
		t.Errorf("a retry got %v", err)
	}
	wantRefusal(t, c, Purge(1), ErrNotInTrash)
}

func TestARestoredTopicTakesOnlyANameThatIsFreeOnEveryLane(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	uuid, behind := c.Snapshot().TopicByID(1).UUID, func(int) int64 { return 1 }
	mustChange(t, c, Trash(1, noon))
	if history, err := c.LookBack(t.Context(), "payments", behind); err != nil || history.Placed(behind)(1) != 1 {
		t.Errorf("looking back misses the deletion: %+v, %v", history, err)
	}
	wantRefusal(t, c, create("payments", 1, 1), ErrNameInUse)
	mustChange(t, c, create("payments", 1, 2))
	wantRefusal(t, c, restoreAs(1, "payments"), ErrTopicExists)
	wantRefusal(t, c, restoreAs(1, format.AuditTopic), ErrTopicExists)
	wantRefusal(t, c, restoreAs(1, nameless), ErrBadName)
	wantRefusal(t, c, restoreAs(2, "other"), ErrNotInTrash)
	mustChange(t, c, Trash(2, noon))
	wantRefusal(t, c, Restore(1, "payments", format.NewNonce(), func(int) int64 { return 3 }), ErrNameInUse)
	if mustChange(t, c, restoreAs(1, "old")); c.Snapshot().TopicByName("old").UUID == uuid {
		t.Error("it has its old UUID under another name")
	}
}

func TestACheckpointHasTheTrashBesideTopicsOfTheSameNames(t *testing.T) {
	client := newClient()
	c := open(client, 2)
	for id := format.TopicID(1); id <= 4; id++ {
		mustChange(t, c, create("payments", 2, 100))
		mustChange(t, c, Configure(id, setting("cleanup.policy", "compact")))
		mustChange(t, c, Configure(id, setting("cleanup.policy", "delete")))
		mustChange(t, c, Trash(id, noon.Add(time.Duration(id)*time.Hour)))
	}
	mustChange(t, c, restoreAs(2, "payments"))
	mustChange(t, c, Purge(4))
	other := open(client, 2)
	restored, err := restore(c.Snapshot().Checkpoint().Encode())
	if err = errors.Join(err, other.Refresh(t.Context())); err != nil || !reflect.DeepEqual(restored.AllKept(), c.Snapshot().AllKept()) ||
		restored.Bytes() != c.Snapshot().Bytes() || !slices.Equal(restored.Checkpoint().Encode(), other.Snapshot().Checkpoint().Encode()) {
		t.Errorf("the checkpoint and the chain give different catalogs: %v", err)
	}
}

func TestOfARestorationAndAPurgeExactlyOneIsMade(t *testing.T) {
	for range 50 {
		client := newClient()
		c := open(client, 1)
		mustChange(t, c, create("payments", 1, 0))
		mustChange(t, c, Trash(1, noon))
		var restored, purged error
		var racers sync.WaitGroup
		racers.Go(func() { restored = open(client, 1).Change(t.Context(), restoreAs(1, "payments")) })
		racers.Go(func() { purged = open(client, 1).Change(t.Context(), Purge(1)) })
		racers.Wait()
		if err := c.Refresh(t.Context()); err != nil || !errors.Is(errors.Join(restored, purged), ErrNotInTrash) ||
			c.Snapshot().Deleted(1) != (purged == nil) || (c.Snapshot().TopicByID(1) != nil) != (restored == nil) {
			t.Fatalf("the restoration got %v, and the purge %v (%v)", restored, purged, err)
		}
	}
}

func TestAStayEndsWhenItWasSaidToAndNoSooner(t *testing.T) {
	const day = 24 * time.Hour
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	mustChange(t, c, Trash(1, noon))
	mustChange(t, c, ConfigureCluster(setting(TrashRetention, "1")))
	if due := len(c.Snapshot().Expire(noon.Add(day-time.Millisecond))) + len(c.Snapshot().Expire(time.Time{})); due > 0 {
		t.Error("it expires early, or while the time is unknown")
	}
	late := c.Snapshot().Expire(noon.Add(day))[0]
	mustChange(t, c, restoreAs(1, "payments"))
	mustChange(t, c, Trash(1, noon.Add(day)))
	wantRefusal(t, c, late, ErrNotInTrash)
	if mustChange(t, c, c.Snapshot().Expire(noon.Add(2 * day))[0]); !c.Snapshot().Deleted(1) || c.Snapshot().topicsBytes != 0 {
		t.Error("something is left of it")
	}
	mustChange(t, c, ConfigureCluster(setting(TrashRetention, "0")))
	mustChange(t, c, create("refunds", 1, 100))
	if mustChange(t, c, Trash(2, noon)); !c.Snapshot().Deleted(2) {
		t.Error("a cluster that keeps no trash has kept a topic")
	}
}

func TestThereIsNoTrashAndNoProtectionWhileAnEarlierBuildMayRun(t *testing.T) {
	client := newClient()
	first := format.CatalogSlot{Lanes: 1, Shards: make([]format.LaneID, format.Shards), Changes: []format.CatalogChange{{Action: format.RaiseVersion, Version: 2}}}
	c := open(client, 1)
	if err := errors.Join(store.Do(t.Context(), client, store.Request{Op: store.Put, Key: format.CatalogKey(0), Body: [][]byte{first.Encode()}}).Err, c.Refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	mustChange(t, c, create("payments", 1, 0))
	wantRefusal(t, c, Configure(1, setting(Protection, "true")), format.ErrNotRaised)
	wantRefusal(t, c, ConfigureCluster(setting(TrashRetention, "0")), format.ErrNotRaised)
	if mustChange(t, c, Configure(1, setting(Protection, "false"))); c.Snapshot().TopicByID(1).stored[Protection] != "" {
		t.Error("the catalog has a setting that an earlier build takes for damage")
	}
	if slices.ContainsFunc(c.Snapshot().ClusterSettings().Known(), func(s Setting[ClusterSettings]) bool { return s.Name == TrashRetention }) {
		t.Error("the cluster's settings speak of a trash")
	}
	if mustChange(t, c, Trash(1, noon)); !c.Snapshot().Deleted(1) || format.Version(2).Check(c.Snapshot().Checkpoint().Encode()) != nil {
		t.Error("the topic is kept")
	}
}

func TestTheTrashGivesUpOnlyTheRoomThatAChangeNeeds(t *testing.T) {
	c := open(newClient(), 1)
	for id := format.TopicID(1); id <= 4; id++ {
		mustChange(t, c, create(fmt.Sprint("wide-", id), MaxPartitions/4, 100))
		mustChange(t, c, Trash(id, noon.Add(-time.Duration(id)*time.Hour)))
	}
	wantTrash := func(want ...format.TopicID) {
		t.Helper()
		if got := c.Snapshot().Placement(0, math.MaxInt64).Trash; !slices.Equal(got, want) {
			t.Errorf("the trash has %v, want %v", got, want)
		}
	}
	wantRefusal(t, c, create("too-wide", MaxPartitions+1, 100), ErrBadPartitions)
	if err := c.Check(t.Context(), create("dry-run", MaxPartitions, 100)); err != nil {
		t.Errorf("a dry run got %v", err)
	}
	wantTrash(1, 2, 3, 4)
	mustChange(t, c, create("payments", MaxPartitions/4+1, 100))
	wantTrash(1, 2)
	c.MemoryBytes = c.Snapshot().Bytes()
	wantRefusal(t, c, Configure(5, setting("retention.ms", "never")), ErrBadSetting)
	mustChange(t, c, pad(5, 100))
	wantTrash(1)
	c.MemoryBytes = 1
	mustChange(t, c, restoreAs(1, "wide-1"))
}

func TestAUserWhoChurnsThroughTopicsPushesNoOthersOutOfTheTrash(t *testing.T) {
	c := open(newClient(), 1)
	c.MemoryBytes = 100_000
	mustChange(t, c, MadeBy(userNamed("ledger"), create("payments", 20, 0)))
	mustChange(t, c, Trash(1, noon))
	for id := format.TopicID(2); id < 100; id++ {
		mustChange(t, c, MadeBy(userNamed("tests"), create("scratch", 5, 1000)))
		mustChange(t, c, Trash(id, noon.Add(time.Hour)))
	}
	restored, err := restore(c.Snapshot().Checkpoint().Encode())
	if s := c.Snapshot(); !s.Trashed(1) || !s.Deleted(2) || err != nil || len(s.made)+len(restored.made) > 0 || restored.Bytes() != s.Bytes() {
		t.Errorf("the trash has %v, and users are charged %v (%v)", s.Placement(0, 0).Trash, s.made, err)
	}
}

func TestAUserWhoHasMostOfTheRoomPurgesNothingWhileThereIsMore(t *testing.T) {
	const twentieth = MaxPartitions / 20
	c := open(newClient(), 1)
	mustChange(t, c, MadeBy(userNamed("ledger"), create("payments", 7*twentieth, 0)))
	mustChange(t, c, Trash(1, noon))
	mustChange(t, c, MadeBy(userNamed("tests"), create("scratch", 12*twentieth, 100)))
	wantRefusal(t, c, MadeBy(userNamed("tests"), create("more", 7*twentieth, 100)), ErrOverQuota)
	if !c.Snapshot().Trashed(1) {
		t.Error("the other user's topic is purged")
	}
}

func TestAProtectedTopicIsCleanedNoSooner(t *testing.T) {
	c := open(newClient(), 1)
	settings := map[string]string{Protection: "true", "cleanup.policy": "compact", "min.compaction.lag.ms": "900000000", "delete.retention.ms": "900000000"}
	mustChange(t, c, Create("balances", format.NewNonce(), 1, settings, nil))
	for _, name := range []string{"min.compaction.lag.ms", "delete.retention.ms"} {
		wantRefusal(t, c, Configure(1, setting(name, "1000")), ErrProtected)
		wantRefusal(t, c, Configure(1, func(overrides map[string]string) { delete(overrides, name) }), ErrProtected)
		mustChange(t, c, Configure(1, setting(name, "900000001")))
	}
}

func TestAProtectedTopicIsNotDeletedAndKeepsItsRetention(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, Create("payments", format.NewNonce(), 1, map[string]string{Protection: " TRUE "}, nil))
	for _, plan := range []Plan{
		Trash(1, noon), Delete(1), Configure(1, setting("retention.ms", "1000")),
		Configure(1, setting("retention.bytes", "1000000000")), Configure(1, setting("cleanup.policy", "compact")),
	} {
		wantRefusal(t, c, plan, ErrProtected)
	}
	mustChange(t, c, Grow(1, 2))
	mustChange(t, c, Configure(1, setting("retention.ms", "-1")))
	wantRefusal(t, c, Configure(1, func(overrides map[string]string) { delete(overrides, "retention.ms") }), ErrProtected)
	mustChange(t, c, Configure(1, func(overrides map[string]string) {
		maps.Copy(overrides, map[string]string{"cleanup.policy": "", "retention.ms": "1000"}) // which then counts for nothing
	}))
	wantRefusal(t, c, Configure(1, setting("cleanup.policy", "delete")), ErrProtected)
	mustChange(t, c, Configure(1, setting(Protection, "false")))
	mustChange(t, c, Trash(1, noon))
}
