package roles

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// To a standby that has missed its offers, a collected slot looks like the end of a stalled chain.
func TestAStandbyWhoseNextSlotIsCollectedWaitsOutOnlyOneStall(t *testing.T) {
	ctx, bucket := t.Context(), driver.NewMemory()
	client, nonce := driver.NewDriver(bucket, driver.DriverOptions{}), format.NewNonce()
	owned, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, nonce)
	if err != nil {
		t.Fatal(err)
	}
	var now time.Duration
	successor := NewSuccessor(client, 0, 2, func() time.Duration { return now }, format.NewNonce)
	_, err = successor.CatchUp(ctx)

	for range 100 { // segments that have come and gone
		err = errors.Join(err, owned.Apply(&format.Segment{At: owned.Next, Nonce: nonce}))
	}
	if _, failure := fold.WriteCheckpoint(ctx, client, format.DefaultBounds, new(sync.Mutex), owned); err != nil || failure != nil {
		t.Fatal(err, failure)
	}

	var won *fold.State
	for role := (routing.Role{Action: routing.Watch, Patience: cluster.LongPatience}); won == nil && err == nil; {
		now += successor.Rest(role)
		won, err = successor.Step(ctx, role, 0)
	}
	if err != nil || now >= 2*cluster.LongPatience.At(0) {
		t.Fatalf("the takeover ended after %v with %v", now, err)
	}
}

func TestAStandbyThatHasOnlyLoadedACheckpointIsNotWarm(t *testing.T) {
	ctx := t.Context()
	client, nonce := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), format.NewNonce()
	owned, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, nonce)
	if err != nil {
		t.Fatal(err)
	}
	commit := func() []byte {
		segment := &format.Segment{At: owned.Next, Nonce: nonce}
		put := store.Do(ctx, client, store.Request{Op: store.Put, Key: format.SlotKey(0, segment.At), Body: [][]byte{segment.Head()}})
		if err := errors.Join(put.Err, owned.Apply(segment)); err != nil {
			t.Fatal(err)
		}
		return segment.Head()
	}
	commit()
	if _, err := fold.WriteCheckpoint(ctx, client, format.DefaultBounds, new(sync.Mutex), owned); err != nil {
		t.Fatal(err)
	}
	for range 100 {
		commit()
	}

	core, successor := cluster.NewCore(format.Statement{ID: 2}, 0), NewSuccessor(client, 0, 2, func() time.Duration { return 0 }, format.NewNonce)
	warm := func() bool {
		if successor.HasNews() {
			successor.Report(core)
		}
		core.Settle()
		return len(core.View().Self.Warm) > 0
	}
	for !warm() {
		if _, err := successor.Step(ctx, routing.Role{Action: routing.Follow}, 0); err != nil {
			t.Fatal(err)
		}
	}
	if at := successor.State().Next; at != owned.Next {
		t.Fatalf("it is warm at %v, and the lane ends at %v", at, owned.Next)
	}
	commit() // whose offer is lost
	if err := successor.Offer(commit()); err != nil || warm() {
		t.Fatalf("it is warm after a gap in the offers (%v)", err)
	}
}

func TestAStandbyWaitsAMomentForASealThatNewsOfTheReleaseHasOvertaken(t *testing.T) {
	ctx, client := t.Context(), driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
	owned, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, format.NewNonce())
	if err != nil {
		t.Fatal(err)
	}
	successor, take := NewSuccessor(client, 0, 2, func() time.Duration { return 0 }, format.NewNonce), routing.Role{Action: routing.Take}
	for _, role := range []routing.Role{{Action: routing.Follow}, {Action: routing.Follow}, take} {
		if won, err := successor.Step(ctx, role, 0); won != nil || err != nil {
			t.Fatalf("as %v it won %v: %v", role.Action, won, err)
		}
	}
	if rest := successor.Rest(take); rest != sealWait {
		t.Fatalf("it rests for %v", rest)
	}
	if err := successor.Offer(format.Seal{At: owned.Next}.Encode()); err != nil || successor.Rest(take) > 0 {
		t.Fatalf("it rests with the seal in hand (%v)", err)
	}
}

type spiedOn struct {
	store.Client
	spy func(store.Request)
}

func (s spiedOn) Start(ctx context.Context, r store.Request) store.Pending {
	s.spy(r)
	return s.Client.Start(ctx, r)
}

func TestAFollowerThatOutlastsATakeoverLoadsNothing(t *testing.T) {
	ctx, client, nonce := t.Context(), driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), format.NewNonce()
	_, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, format.NewNonce())
	looks := 0
	second := NewSuccessor(spiedOn{client, func(r store.Request) {
		if strings.HasPrefix(r.Key, format.CheckpointsPrefix(0)) {
			looks++
		}
	}}, 0, 3, func() time.Duration { return 0 }, format.NewNonce)
	follow := func(epoch format.Epoch) {
		for err == nil && second.warm() != epoch {
			_, err = second.Step(ctx, routing.Role{Action: routing.Follow, Epoch: epoch}, 0)
		}
	}
	follow(0)
	owned, failure := fold.NewFollower(client, 0).TakeOver(ctx, 2, nonce)
	if err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	looks, err = 0, second.Offer((&format.Segment{At: owned.Next, Nonce: nonce}).Head())
	if follow(1); err != nil || looks > 0 {
		t.Errorf("it looked for a checkpoint %d times: %v", looks, err)
	}
}

func TestATakeoverSaysWhereItsTimeWent(t *testing.T) {
	ctx, client, nonce := t.Context(), driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), format.NewNonce()
	owned, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, nonce)
	if err != nil {
		t.Fatal(err)
	}
	now, costs := time.Second, map[string]time.Duration{}
	successor := NewSuccessor(spiedOn{client, func(r store.Request) {
		now += costs[r.Key]
		delete(costs, r.Key)
	}}, 0, 2, func() time.Duration { return now }, format.NewNonce)
	for err == nil && successor.warm() == format.NoEpoch {
		_, err = successor.Step(ctx, routing.Role{Action: routing.Follow}, 0)
	}
	if err := errors.Join(err, successor.Offer((&format.Segment{At: owned.Next, Nonce: nonce}).Head())); err != nil {
		t.Fatal(err)
	}
	now += 250
	costs = map[string]time.Duration{format.SlotKey(0, format.Position{Slot: 1}): 90, format.CheckpointsPrefix(0): 80, format.OpenKey(0, 1): 50}
	won, err := successor.Step(ctx, routing.Role{Action: routing.Take, Lost: true}, 0)
	if want := (Timeline{Warm: true, Suspect: 250, Seal: 90, Check: 80, Open: 50}); won == nil || successor.Took() != want {
		t.Errorf("it took %+v: %v", successor.Took(), err)
	}
}

func TestAWatcherLooksForLossesWhileItWaitsAndNotAfterwards(t *testing.T) {
	client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
	_, err := fold.NewFollower(client, 0).TakeOver(t.Context(), 1, format.NewNonce())
	var now time.Duration
	var listedAt []time.Duration
	sealed := false
	successor := NewSuccessor(spiedOn{client, func(r store.Request) {
		if sealed = sealed || r.Op == store.Claim; !sealed && r.Key == format.LaneMilestonesPrefix(0) {
			listedAt = append(listedAt, now)
		}
	}}, 0, 2, func() time.Duration { return now }, format.NewNonce)
	for role := (routing.Role{Action: routing.Watch, Patience: cluster.LongPatience}); !sealed && err == nil; {
		now += successor.Rest(role)
		_, err = successor.Step(t.Context(), role, 0)
	}
	if err != nil || len(listedAt) != 1 || listedAt[0] == now {
		t.Fatalf("it listed the milestones at %v, and sealed at %v: %v", listedAt, now, err)
	}
}
