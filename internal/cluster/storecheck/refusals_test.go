package storecheck

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// A getFate is how long a get takes, so long after the test began, and whether it then fails.
type getFate func(key string, at time.Duration) (takes time.Duration, fails bool)

type fatedBucket struct {
	store.Bucket
	began time.Time
	fate  getFate
}

func (b fatedBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if takes, fails := b.fate(key, time.Since(b.began)); !sleep.For(ctx, takes) || fails {
		return nil, errors.New("access denied")
	}
	return b.Bucket.Get(ctx, key, r)
}

func TestANodeIsRefusedAloneOnlyWhileOthersGetThePackThatItCannot(t *testing.T) {
	const usual, faultEnds, testEnds = 50 * time.Millisecond, time.Minute, 2 * time.Minute
	sound := func(string, time.Duration) (time.Duration, bool) { return usual, false }
	refused := func(from, to time.Duration) getFate {
		return func(key string, at time.Duration) (time.Duration, bool) {
			return usual, isPack(key) && at >= from && at < to
		}
	}
	hanging := func(key string, at time.Duration) (time.Duration, bool) {
		if isPack(key) && at < faultEnds {
			return time.Hour, false
		}
		return usual, false
	}
	slow := func(string, time.Duration) (time.Duration, bool) { return 20 * time.Second, false }
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	erratic := func(key string, _ time.Duration) (time.Duration, bool) {
		mu.Lock()
		defer mu.Unlock()
		return usual, isPack(key) && random.IntN(10) < 7
	}
	type test struct {
		own, others getFate
		alone       bool
	}
	tests := map[string]test{
		"it is refused":                    {refused(0, faultEnds), sound, true},
		"its gets hang":                    {hanging, sound, true},
		"it is refused, and later all are": {refused(0, testEnds), refused(faultEnds, testEnds), true},
		"all are refused":                  {refused(0, testEnds), refused(0, testEnds), false},
		"the store is slow for all":        {slow, slow, false},
		"it is late with every object":     {slow, sound, false},
		"most gets fail, for all":          {erratic, erratic, false},
	}
	for ends := time.Second; ends < 15*time.Second; ends += 250 * time.Millisecond {
		tests["all are refused for "+ends.String()] = test{refused(0, ends), refused(0, ends), false}
	}
	for name, test := range tests {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			reader := func(fate getFate) *Refusals {
				driver := driver.NewDriver(fatedBucket{driver.NewMemory(), began, fate}, driver.DriverOptions{})
				return &Refusals{Client: driver, Latency: func() time.Duration { return usual }}
			}
			own, peer := reader(test.own), reader(test.others)
			ctx, cancel := context.WithCancel(t.Context())
			var warned atomic.Bool
			go own.watch(ctx, func(ctx context.Context, trial packTrial) bool {
				passed, _ := peer.Witness(ctx, trial)
				return passed
			}, func(string) { warned.Store(true) })
			go func() {
				for !own.alone.Load() && sleep.For(ctx, timing.Tick) { // a node that is stuck has no readers
					store.Do(ctx, own, store.Request{Op: store.Get, Class: store.CatchUp, Key: "packs/old", Impatient: true})
				}
			}()
			if time.Sleep(faultEnds - time.Second); own.alone.Load() != test.alone {
				t.Errorf("%s: it is refused alone: %v", name, !test.alone)
			}
			if time.Sleep(testEnds - faultEnds); own.alone.Load() || warned.Load() != test.alone {
				t.Errorf("%s: in the end it is refused alone: %v, and it has warned: %v", name, own.alone.Load(), warned.Load())
			}
			cancel()
			time.Sleep(time.Minute) // for attempts that linger
		})
	}
}
