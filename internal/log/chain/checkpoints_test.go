package chain_test

import (
	"context"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// An unservedLoader gives up on one checkpoint, after other things have happened.
type unservedLoader struct {
	diaries
	unserved  format.Position
	meanwhile func()
}

func (l unservedLoader) Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	if next == l.unserved {
		l.meanwhile()
		return nil, store.ErrGivenUp
	}
	return l.diaries.Load(ctx, client, lane, next)
}

func TestAFollowerThatGivesUpOnACheckpointDoesNotFallBackOnAZombies(t *testing.T) {
	client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
	put := func(at format.Position) {
		if err := store.Do(t.Context(), client, store.Request{Op: store.Put, Key: format.CheckpointKey(0, at)}).Err; err != nil {
			t.Fatal(err)
		}
	}
	zombies, unserved, newest := format.Position{Epoch: 1}, format.Position{Epoch: 3, Slot: 10}, format.Position{Epoch: 3, Slot: 20}
	put(unserved)
	follower := chain.NewFollower(client, 0, unservedLoader{unserved: unserved, meanwhile: func() {
		put(newest) // so the one before unserved is deleted, with its segments
		put(zombies)
	}})
	if err := follower.SkipAhead(t.Context()); err != nil {
		t.Fatal(err)
	}
	if reached := follower.Fold().Reached().Next; reached != newest {
		t.Errorf("it has loaded %v, want %v", reached, newest)
	}
}
