package cluster

import (
	"errors"
	"sync"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/storeio"
)

// To a standby that has missed its offers, a collected slot looks like the end of a stalled chain.
func TestAStandbyWhoseNextSlotIsCollectedWaitsOutOnlyOneStall(t *testing.T) {
	ctx, bucket := t.Context(), storeio.NewMemory()
	client, nonce := storeio.NewDriver(bucket, storeio.DriverOptions{}), format.NewNonce()
	owned, err := lane.NewFollower(client, 0).TakeOver(ctx, 1, nonce)
	if err != nil {
		t.Fatal(err)
	}
	var now time.Duration
	heir := NewHeir(client, 0, 2, func() time.Duration { return now }, format.NewNonce)
	_, err = heir.CatchUp(ctx)

	for range 100 { // segments that have come and gone
		err = errors.Join(err, owned.Apply(&format.Segment{At: owned.Next, Nonce: nonce}))
	}
	if _, failure := lane.WriteCheckpoint(ctx, client, format.DefaultBounds, new(sync.Mutex), owned); err != nil || failure != nil {
		t.Fatal(err, failure)
	}

	var won *lane.State
	for duty := (Duty{Role: Watch, Patience: longPatience}); won == nil && err == nil; {
		now += heir.Rest(duty)
		won, err = heir.Step(ctx, duty, 0)
	}
	if err != nil || now >= 2*longPatience {
		t.Fatalf("the takeover ended after %v with %v", now, err)
	}
}
