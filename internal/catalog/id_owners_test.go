package catalog

import (
	"errors"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestAnyNodeLearnsWhoseAProducerIDIs(t *testing.T) {
	now := firstBlockAt.AddDate(1, 0, 0)
	client := store.Dated(driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), func() time.Time { return now })
	want := func(id int64, owner format.IDOwner, known bool) {
		t.Helper()
		other := NewProducerIDs(client)
		other.LearnOwner(t.Context(), id)
		if got, is := other.Owner(id); got != owner || is != known {
			t.Errorf("the owner of %d is %q (known: %t), want %q (%t)", id, got, is, owner, known)
		}
	}
	damage := func(key string) {
		if err := store.Do(t.Context(), client, store.Request{Op: store.Put, Key: key, Body: [][]byte{[]byte("junk")}}).Err; err != nil {
			t.Fatal(err)
		}
	}
	giver, given, last := NewProducerIDs(client), map[int64]bool{}, int64(0)
	for _, owner := range []format.IDOwner{"User:ann", format.Anybody, "User:eve", format.Transactors, "User:ann"} {
		id, err := giver.NewProducerIDFor(t.Context(), owner)
		if err != nil || given[id] {
			t.Fatalf("%q is given %d: %v", owner, id, err)
		}
		given[id], last = true, id
		want(id, owner, true)
	}
	want(last+1000*IDsPerBlock, format.Anybody, false) // somebody may yet be given it
	want(7, format.Anybody, true)

	now = now.Add(time.Hour)
	damage(format.IDBlockKey(last / IDsPerBlock))
	want(last, "User:ann", true)
	damage(format.IDBlockCopyKey(last / IDsPerBlock))
	want(last, format.Anybody, false)
}

func TestProducerIDsCannotBeBoundWhileAnEarlierBuildMayRun(t *testing.T) {
	client := newClient()
	first := format.CatalogSlot{Lanes: 1, Shards: make([]format.LaneID, format.Shards), Changes: []format.CatalogChange{{Action: format.RaiseVersion, Version: 2}}}
	c := open(client, 1)
	if err := errors.Join(store.Do(t.Context(), client, store.Request{Op: store.Put, Key: format.CatalogKey(0), Body: [][]byte{first.Encode()}}).Err, c.Refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, c, ConfigureCluster(setting(BindProducerIDs, "true")), format.ErrNotRaised)
}
