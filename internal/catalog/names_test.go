package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"driftlog/internal/format"
)

// namesOfOneClass are all the same to a snapshot.
func namesOfOneClass(count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint("topic-", i); format.NameClass(name) == 0 {
			names = append(names, name)
		}
	}
	return names
}

// deleteAsFormat1 leaves out what a deletion has gained since.
func deleteAsFormat1(id format.TopicID) Plan {
	return func(*Snapshot, []format.LaneID) (format.CatalogChange, error) {
		return format.CatalogChange{Action: format.DeleteTopic, Topic: id}, nil
	}
}

func TestANameIsRefusedExactlyWhileALaneLacksItsOwnDeletion(t *testing.T) {
	for _, oldRounds := range []int{0, 4, 12} {
		random, names := rand.New(rand.NewPCG(uint64(oldRounds), 0)), append(namesOfOneClass(10), "payments", "refunds")
		c, deletedBy := open(newClient(), 1), map[string]int64{}
		for round := range 12 {
			var deletions []Plan
			var deleted []string
			for _, i := range random.Perm(len(names) - 1)[:1+random.IntN(3)] {
				name := names[i+1] // the first is never used
				mustChange(t, c, create(name, 1, allPlaced))
				plan := Delete
				if round < oldRounds {
					plan = deleteAsFormat1
				}
				deletions, deleted = append(deletions, plan(c.Snapshot().TopicByName(name).ID)), append(deleted, name)
			}
			if err := errors.Join(c.Commit(t.Context(), deletions)...); err != nil {
				t.Fatal(err)
			}
			for _, name := range deleted {
				deletedBy[name] = c.Snapshot().Slots()
			}
		}
		if err := c.WriteCheckpoint(t.Context()); err != nil {
			t.Fatal(err)
		}
		fresh, _ := startBeside(t, c)
		for placed := range fresh.Snapshot().Slots() + 1 {
			for _, name := range names {
				placedSlots := func(int) int64 { return placed }
				history, err := fresh.LookBack(t.Context(), name, placedSlots)
				if err == nil {
					err = fresh.Check(t.Context(), Create(name, format.NewNonce(), 1, nil, history.Placed(placedSlots)))
				}
				if inUse := deletedBy[name] > placed; errors.Is(err, ErrNameInUse) != inUse || !inUse && err != nil {
					t.Fatalf("%s was deleted by %d, lanes are at %d, and creating it gave %v", name, deletedBy[name], placed, err)
				}
			}
		}
	}
}

func TestALookBackSaysNothingOfALaterDeletion(t *testing.T) {
	c, stuck := open(newClient(), 1), func(int) int64 { return 0 }
	mustChange(t, c, create("refunds", 1, 0))
	history, err := c.LookBack(t.Context(), "payments", stuck)
	mustChange(t, c, create("payments", 1, 0))
	mustChange(t, c, Delete(2))
	if refusal := c.Check(t.Context(), Create("payments", format.NewNonce(), 1, nil, history.Placed(stuck))); err != nil || !errors.Is(refusal, ErrNameInUse) {
		t.Fatal(err, refusal)
	}
}
