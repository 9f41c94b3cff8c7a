package driver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
)

type hangingListings struct{ store.Bucket }

func (hangingListings) List(ctx context.Context, _, _ string, _ int) ([]store.Object, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAStoreIsNotSilentWhileOnlyItsListingsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDriver(hangingListings{NewMemory()}, DriverOptions{})
		ctx, cancel := context.WithCancel(t.Context())
		listing := d.Start(ctx, store.Request{Op: store.List, Class: store.Flush, Key: "members/", Limit: 1})
		for range 5 {
			store.Do(ctx, d, store.Request{Op: store.Get, Class: store.Flush, Key: "knock"})
			if time.Sleep(time.Second); d.Health().Silence > 0 {
				t.Errorf("it has been silent for %v", d.Health().Silence)
			}
		}
		cancel()
		listing.Wait()
		time.Sleep(time.Minute) // for its attempts to end
	})
}
