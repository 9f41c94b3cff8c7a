package catalog

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/format"
)

func userNamed(name string) audit.Actor { return audit.Actor{Principal: "User:" + name} }

func limitPartitions(t *testing.T, c *Catalog, limit float64) int16 {
	req := &kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{
		Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: auth.UserEntity}},
		Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: "max_partitions", Value: limit}},
	}}}
	return auth.Administer(t.Context(), c, req).(*kmsg.AlterClientQuotasResponse).Entries[0].ErrorCode
}

func TestPartitionsCountAgainstWhoeverMadeThem(t *testing.T) {
	client := newClient()
	c := open(client, 1)
	if code := limitPartitions(t, c, 5); code != 0 {
		t.Fatal(code)
	}
	for i, step := range []struct {
		user string
		plan Plan
		want error
	}{
		{"ann", create("payments", 4, 0), nil}, {"ann", create("refunds", 2, 0), ErrOverQuota}, {"ann", Grow(1, 6), ErrOverQuota},
		{"bob", Grow(1, 8), nil}, {"bob", create("refunds", 2, 0), ErrOverQuota}, {"ann", Grow(1, 9), nil},
		{"ANONYMOUS", create("open", 5, 0), nil}, {"ANONYMOUS", Grow(1, 10), ErrOverQuota},
		{"ann", Delete(1), nil}, {"bob", create("refunds", 5, 0), nil},
	} {
		if err := c.Change(t.Context(), MadeBy(userNamed(step.user), step.plan)); !errors.Is(err, step.want) {
			t.Fatalf("step %d: %v", i, err)
		}
		reader := open(client, 1)
		restored, err := restore(c.Snapshot().Checkpoint().Encode())
		if err := errors.Join(err, reader.Refresh(t.Context())); err != nil {
			t.Fatal(err)
		}
		for _, s := range []*Snapshot{restored, reader.Snapshot()} {
			if !maps.Equal(s.made, c.Snapshot().made) || s.Bytes() != c.Snapshot().Bytes() || s.Policy().Quotas().Entities() != 1 {
				t.Fatalf("step %d: another node has %v, and not %v", i, s.made, c.Snapshot().made)
			}
		}
	}
}

func TestWithNoQuotaOneUserLeavesRoomForOthers(t *testing.T) {
	for memory, partitions := range map[int]int32{0: MaxPartitions / 20, 100_000: 1} {
		c := open(newClient(), 1)
		c.MemoryBytes = memory
		var err error
		for i := 0; err == nil; i++ {
			err = c.Change(t.Context(), MadeBy(userNamed("eve"), create(fmt.Sprint("mine-", i), partitions, 0)))
		}
		if !errors.Is(err, ErrOverQuota) {
			t.Fatal(err)
		}
		mustChange(t, c, MadeBy(userNamed("ann"), create("payments", partitions, 0)))
	}
}

func TestQuotasAndMakersWaitForTheWriteVersion(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	earlier := *c.Snapshot()
	earlier.version = format.Quotas.Since() - 1
	c.snapshot.Store(&earlier)
	mustChange(t, c, MadeBy(userNamed("ann"), Grow(1, 2)))
	if code := limitPartitions(t, c, 5); code == 0 {
		t.Error("a quota was set")
	}
	if err := earlier.version.Check(c.Snapshot().Checkpoint().Encode()); err != nil {
		t.Error(err)
	}
}
