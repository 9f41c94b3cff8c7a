package driver_test

import (
	"context"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestARefusedRequestIsRepeatedAsItsRankSays(t *testing.T) {
	for name, c := range map[string]struct {
		rank     store.Rank
		requests int
		// These bound the attempts at each in three seconds.
		least, most int
	}{
		"a poll":                 {store.Routine, 1, 3, 6},
		"one of a crowd":         {store.Usual, 5, 5, 8},
		"alone":                  {store.Usual, 1, 13, 19},
		"a takeover's":           {store.Takeover, 5, 33, 39},
		"a takeover's long read": {store.Takeover, 100, 13, 19},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, driver.DriverOptions{}, func(r rig) {
				r.bucket.script(func(store.Op, int) fate { return fate{refusal: store.ErrThrottled} })
				ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
				defer cancel()
				for range c.requests {
					r.driver.Start(ctx, store.Request{Op: store.Get, Key: "slot", Rank: c.rank})
				}
				if time.Sleep(2 * time.Second); r.driver.Health().Silence > 0 {
					r.Error("the waits were taken for the store's silence")
				}
				time.Sleep(2 * time.Second)
				r.wantAttempts(store.Get, c.least*c.requests, c.most*c.requests)
			})
		})
	}
}
