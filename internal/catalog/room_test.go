package catalog

import (
	"errors"
	"fmt"
	"testing"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/test/known"
)

func TestACatalogThatFillsItsMemoryTakesOnlyChangesThatNeedNoMore(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, create("payments", 1, 0))
	mustChange(t, c, pad(1, 1000))
	setPassword(t, c, auth.Unrestricted, "ann")
	c.MemoryBytes = c.Snapshot().Bytes()
	for name, plan := range map[string]Plan{"a topic": create("refunds", 1, 0), "a partition": Grow(1, 2), "a setting": pad(1, 1001)} {
		if err := c.Change(t.Context(), plan); !errors.Is(err, ErrFull) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if setPassword(t, c, auth.Unrestricted, "bob") {
		t.Error("a user was added")
	}
	c.MemoryBytes = 1
	if !setPassword(t, c, auth.Unrestricted, "ann") {
		t.Error("a password cannot be changed")
	}
	mustChange(t, c, pad(1, 10))
	restored, err := restore(c.Snapshot().Checkpoint().Encode())
	if err != nil || restored.Bytes() != c.Snapshot().Bytes() {
		t.Errorf("its checkpoint weighs otherwise: %v", err)
	}
	if mustChange(t, c, Delete(1)); c.Snapshot().topicsBytes != 0 {
		t.Errorf("no topics weigh %d bytes", c.Snapshot().topicsBytes)
	}
}

func TestFirstUseLeavesMemoryToAdministrators(t *testing.T) {
	c := open(newClient(), 1)
	c.MemoryBytes = 100_000
	var plans []Plan
	for i := range byte(200) {
		plans = append(plans, CreateOnFirstUse(fmt.Sprint("typo-", i), [16]byte{i}, func(int) int64 { return 0 }))
	}
	if outcomes := c.Commit(t.Context(), plans); outcomes[0] != nil || !errors.Is(outcomes[len(plans)-1], ErrFull) {
		t.Fatal(outcomes)
	}
	mustChange(t, c, create("payments", 1, 0))
}

func TestANodeHoldsNoMoreOfTheCatalogThanItsShare(t *testing.T) {
	client := newClient()
	large, small := open(client, 1), open(client, 1)
	large.MemoryBytes, small.MemoryBytes = 100_000, 15_000
	for i := range 20 {
		mustChange(t, large, create(fmt.Sprint("payments-", i), 1, 0))
	}
	if err := small.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	switch held := small.Snapshot().Bytes(); {
	case held > large.MemoryBytes:
		t.Errorf("it holds %d bytes, which no node had room for", held)
	case held > small.MemoryBytes:
		known.Shows(t, "inherited-catalog", "it holds %d bytes, with a share of %d", held, small.MemoryBytes)
	}
}

func withTopics(t *testing.T, c *Catalog, topics int, partitions int32) *Catalog {
	for i := range topics {
		mustChange(t, c, create(fmt.Sprint("payments-", i), partitions, 0))
	}
	return c
}

func TestANodeDoesNotStartWithACatalogOfOverFourTimesItsShare(t *testing.T) {
	client := newClient()
	bytes := withTopics(t, open(client, 1), 20, 1).Snapshot().Bytes()
	for share, want := range map[int]error{(bytes + 3) / 4: nil, bytes/4 - 1: ErrTooLittleMemory} {
		small := open(client, 1)
		small.MemoryBytes = share
		if err := small.Refresh(t.Context()); !errors.Is(err, want) {
			t.Errorf("a share of %d bytes for %d gives %v", share, bytes, err)
		}
	}
}

func TestANodeDoesNotLoadACatalogThatIsFarTooLarge(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		client := newClient()
		large, small := withTopics(t, open(client, 1), 30, 1), open(client, 1)
		if checkpoint && large.WriteCheckpoint(t.Context()) != nil {
			t.Fatal("no checkpoint")
		}
		small.MemoryBytes = large.Snapshot().Bytes() / 20
		if err, held := small.Refresh(t.Context()), small.Snapshot().Bytes(); !errors.Is(err, ErrTooLittleMemory) || held > 2*heldShares*small.MemoryBytes {
			t.Errorf("it holds %d bytes, with a share of %d: %v", held, small.MemoryBytes, err)
		}
	}
}

func TestASmallNodeStartsOnceALargeOneHasDeletedEnough(t *testing.T) {
	client := newClient()
	large, small := withTopics(t, open(client, 1), 9, 10_000), open(client, 1)
	if err := large.WriteCheckpoint(t.Context()); err != nil {
		t.Fatal(err)
	}
	for topic := range format.TopicID(7) {
		if mustChange(t, large, Delete(topic+1)); len(large.checkpointDue) > 0 {
			<-large.checkpointDue
			if err := large.WriteCheckpoint(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	small.MemoryBytes = large.Snapshot().Bytes()
	if err := small.Refresh(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestARunningNodeFollowsACatalogOfAnySize(t *testing.T) {
	client := newClient()
	large, small := open(client, 1), open(client, 1)
	small.MemoryBytes = 1000
	for _, topics := range []int{0, 30} {
		withTopics(t, large, topics, 1)
		if err := small.Refresh(t.Context()); err != nil || small.Snapshot().Slots() != large.Snapshot().Slots() {
			t.Errorf("with %d topics it has %d slots: %v", topics, small.Snapshot().Slots(), err)
		}
	}
}
