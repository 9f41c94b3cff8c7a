package laneio

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A checkedBucket takes a second for each put, and no time for a get. Those of open records meet its trouble, if it has any.
type checkedBucket struct {
	*driver.Memory
	trouble atomic.Pointer[func(context.Context) error]
	checks  atomic.Int32
}

func (b *checkedBucket) Put(ctx context.Context, key string, body [][]byte) error {
	time.Sleep(time.Second)
	return b.Memory.Put(ctx, key, body)
}

func (b *checkedBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if trouble := b.trouble.Load(); trouble != nil && strings.HasPrefix(key, format.OpensPrefix(0)) {
		b.checks.Add(1)
		return nil, (*trouble)(ctx)
	}
	return b.Memory.Get(ctx, key, r)
}

// withIdleLane has ping ask the lane ten times a second, as a feed does, and return its last answer.
func withIdleLane(t *testing.T, test func(t *testing.T, b *checkedBucket, d *driver.Driver, ping func(times int) time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		b := &checkedBucket{Memory: driver.NewMemory()}
		l := foundIn(t, b, 1<<20, new(endings))
		defer time.Sleep(time.Minute) // for the twins
		defer l.Abandon()
		l.stepper.Start() // and start no chores
		test(t, b, l.config.Store, func(times int) (unvouched time.Duration) {
			for range times {
				time.Sleep(100 * time.Millisecond)
				unvouched = l.Unvouched()
			}
			synctest.Wait()
			return unvouched
		})
	})
}

// Each wait for the store goes by that latency, so the node would take the next put for a silence.
func TestQuickChecksDoNotHideThatPutsAreSlow(t *testing.T) {
	withIdleLane(t, func(t *testing.T, _ *checkedBucket, d *driver.Driver, ping func(int) time.Duration) {
		for range 20 {
			d.Start(t.Context(), store.Request{Op: store.Put, Class: store.Flush, Key: "heartbeat", Body: [][]byte{{1}}})
			ping(20)
		}
		if latency := d.Health().Latency; latency < time.Second {
			t.Errorf("puts take a second, and the latency is %v", latency)
		}
	})
}

func TestChecksThatTheStoreRefusesDoNotPileUp(t *testing.T) {
	withIdleLane(t, func(t *testing.T, b *checkedBucket, _ *driver.Driver, ping func(int) time.Duration) {
		refuse := func(context.Context) error { return store.ErrThrottled }
		b.trouble.Store(&refuse)
		if unvouched := ping(100); unvouched < 9*time.Second || b.checks.Load() > 100 {
			t.Errorf("100 pings made %d gets, and %v are unvouched", b.checks.Load(), unvouched)
		}
	})
}

func TestChecksThatAreNeverAnsweredHoldUpNoLaterOnes(t *testing.T) {
	withIdleLane(t, func(t *testing.T, b *checkedBucket, _ *driver.Driver, ping func(int) time.Duration) {
		hang := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		b.trouble.Store(&hang)
		if unvouched := ping(200); unvouched < 19*time.Second {
			t.Errorf("only %v are unvouched", unvouched)
		}
		b.trouble.Store(nil)
		if unvouched := ping(2); unvouched > 100*time.Millisecond {
			t.Errorf("the store is well again, and %v are unvouched", unvouched)
		}
	})
}
