package metadata

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

type exactClock struct{}

func (exactClock) Earliest() time.Time { return time.Now() }
func (exactClock) Latest() time.Time   { return time.Now() }

func TestAnotherNameWaitsForTheLastAppendThatADoorsNodeMayHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
		a := &Admin{Catalog: catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {}), Clock: exactClock{}}
		deletedAt := time.Now()
		for _, plan := range []catalog.Plan{
			catalog.Create("payments", format.NewNonce(), 1, nil, nil), catalog.Create("taken", format.NewNonce(), 1, nil, nil), catalog.Trash(1, deletedAt),
		} {
			if err := a.Catalog.Change(t.Context(), plan); err != nil {
				t.Fatal(err)
			}
		}
		own, taken := a.awaitRenaming(t.Context(), 1, "payments"), a.awaitRenaming(t.Context(), 1, "taken")
		if own != nil || !errors.Is(taken, catalog.ErrTopicExists) || time.Since(deletedAt) >= policyLife {
			t.Errorf("after %v its own name got %v, and a taken one %v", time.Since(deletedAt), own, taken)
		}
		if err := a.awaitRenaming(t.Context(), 1, "old"); err != nil || time.Since(deletedAt) < policyLife+timing.Patience {
			t.Errorf("after %v another name got %v", time.Since(deletedAt), err)
		}
	})
}

func TestAnotherNameIsRefusedToATopicThatWasDeletedAfterTheRequestCame(t *testing.T) {
	c := catalog.New(driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), func() catalog.Layout { return catalog.Layout{} }, func() {})
	after := func(plan catalog.Plan) *catalog.Snapshot {
		if err := c.Change(t.Context(), plan); err != nil {
			t.Fatal(err)
		}
		return c.Snapshot()
	}
	live := after(catalog.Create("payments", format.NewNonce(), 1, nil, nil))
	deleted := after(catalog.Trash(1, time.Now()))
	after(catalog.Restore(1, "payments", format.NewNonce(), func(int) int64 { return math.MaxInt64 }))
	deletedAgain := after(catalog.Trash(1, time.Now().Add(time.Minute)))
	for name, c := range map[string]struct {
		seen, now *catalog.Snapshot
		as        string
		want      error
	}{
		"the same stay":       {deleted, deleted, "old", nil},
		"its own name":        {live, deleted, "payments", nil},
		"deleted since":       {live, deleted, "old", catalog.ErrNotInTrash},
		"deleted again since": {deleted, deletedAgain, "old", catalog.ErrNotInTrash},
	} {
		if err := checkSameStay(c.seen, c.now, 1, c.as); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
