package cluster

import (
	"errors"
	"sync"
	"testing"
	"time"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

// To a standby that has missed its offers, a collected slot looks like the end of a stalled chain.
func TestAStandbyWhoseNextSlotIsCollectedWaitsOutOnlyOneStall(t *testing.T) {
	ctx, bucket := t.Context(), storeio.NewMemory()
	client, nonce := storeio.NewDriver(bucket, storeio.DriverOptions{}), format.NewNonce()
	owned, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, nonce)
	if err != nil {
		t.Fatal(err)
	}
	var now time.Duration
	heir := NewHeir(client, 0, 2, func() time.Duration { return now }, format.NewNonce)
	_, err = heir.CatchUp(ctx)

	for range 100 { // segments that have come and gone
		err = errors.Join(err, owned.Apply(&format.Segment{At: owned.Next, Nonce: nonce}))
	}
	if _, failure := fold.WriteCheckpoint(ctx, client, format.DefaultBounds, new(sync.Mutex), owned); err != nil || failure != nil {
		t.Fatal(err, failure)
	}

	var won *fold.State
	for duty := (Duty{Role: Watch, Patience: longPatience}); won == nil && err == nil; {
		now += heir.Rest(duty)
		won, err = heir.Step(ctx, duty, 0)
	}
	if err != nil || now >= 2*longPatience.At(0) {
		t.Fatalf("the takeover ended after %v with %v", now, err)
	}
}

func TestAStandbyThatHasOnlyLoadedACheckpointIsNotWarm(t *testing.T) {
	ctx := t.Context()
	client, nonce := storeio.NewDriver(storeio.NewMemory(), storeio.DriverOptions{}), format.NewNonce()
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

	core, heir := NewCore(format.Member{ID: 2}, 0), NewHeir(client, 0, 2, func() time.Duration { return 0 }, format.NewNonce)
	warm := func() bool {
		if heir.HasNews() {
			heir.Report(core)
		}
		return core.isWarm(0)
	}
	for !warm() {
		if _, err := heir.Step(ctx, Duty{Role: Follow}, 0); err != nil {
			t.Fatal(err)
		}
	}
	if at := heir.State().Next; at != owned.Next {
		t.Fatalf("it is warm at %v, and the lane ends at %v", at, owned.Next)
	}
	commit() // whose offer is lost
	if err := heir.Offer(commit()); err != nil || warm() {
		t.Fatalf("it is warm after a gap in the offers (%v)", err)
	}
}

func TestAStandbyWaitsAMomentForASealThatNewsOfTheReleaseHasOvertaken(t *testing.T) {
	ctx, client := t.Context(), storeio.NewDriver(storeio.NewMemory(), storeio.DriverOptions{})
	owned, err := fold.NewFollower(client, 0).TakeOver(ctx, 1, format.NewNonce())
	if err != nil {
		t.Fatal(err)
	}
	heir, take := NewHeir(client, 0, 2, func() time.Duration { return 0 }, format.NewNonce), Duty{Role: Take}
	for _, duty := range []Duty{{Role: Follow}, {Role: Follow}, take} {
		if won, err := heir.Step(ctx, duty, 0); won != nil || err != nil {
			t.Fatalf("as %v it won %v: %v", duty.Role, won, err)
		}
	}
	if rest := heir.Rest(take); rest != sealWait {
		t.Fatalf("it rests for %v", rest)
	}
	if err := heir.Offer(format.Seal{At: owned.Next}.Encode()); err != nil || heir.Rest(take) > 0 {
		t.Fatalf("it rests with the seal in hand (%v)", err)
	}
}
