package catalog

import (
	"errors"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestANewCatalogBeginsAtTheNewestVersion(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, nil)
	if got := c.Snapshot().WriteVersion(); got != format.Newest {
		t.Errorf("it begins at %d", got)
	}
}

func TestAnOldCatalogTakesNothingNewUntilItIsRaisedAndNeverFalls(t *testing.T) {
	var c *Catalog
	client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{Check: func(r store.Request) error { return c.Snapshot().WriteVersion().Check(r.Body[0]) }})
	c = open(client, 1)
	node := open(client, 1).ForNode(format.Security{}) // which finds the catalog empty
	first := &format.CatalogSlot{Lanes: 1, Shards: make([]format.LaneID, format.Shards)}
	if !store.Do(t.Context(), client, store.Request{Op: store.Claim, Key: format.CatalogKey(0), Body: [][]byte{first.Encode()}}).Won {
		t.Fatal("the first slot is not written")
	}
	wantRefusal(t, node, create("payments", 1, 0), format.ErrNotRaised)
	if err := c.ChangeSecurity(t.Context(), func(*format.Security) error { return nil }); !errors.Is(err, format.ErrNotRaised) {
		t.Errorf("security before the raise: %v", err)
	}
	raise := func(to format.Version, offered format.Security, want bool) error {
		raised, err := c.Raise(t.Context(), to, offered)
		if raised != want {
			t.Errorf("a raise to %d with %+v reports %v", to, offered, raised)
		}
		return err
	}
	err := errors.Join(
		c.WriteCheckpoint(t.Context()),
		raise(format.Newest, format.Security{Passwords: true}, true),
		raise(format.Newest, format.Security{}, false),
		raise(format.Oldest, format.Security{}, false),
		c.WriteCheckpoint(t.Context()),
	)
	fresh := open(client, 1)
	if err := errors.Join(err, fresh.Refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	if s := fresh.Snapshot(); s.WriteVersion() != format.Newest || s.Slots() != 2 || !s.Policy().Security().Passwords || s.Placement(0, 1).Version != format.Newest {
		t.Errorf("version %d after %d slots, with %+v", s.WriteVersion(), s.Slots(), s.Policy().Security())
	}
}
