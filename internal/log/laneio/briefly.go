package laneio

import (
	"context"
	"time"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// briefHoldUp is how long appends wait for a step of packing that could be left out.
var briefHoldUp = store.Wait{RoundTrips: 8, Plus: 500 * time.Millisecond}

// briefly is [chores.Host.Briefly].
func (l *Lane) briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for heldUp := time.Duration(0); heldUp < briefHoldUp.At(l.config.Store.Health().Latency) && sleep.For(ctx, timing.Tick); {
			if l.config.Tail.Overflowing(l.ID) {
				heldUp += timing.Tick
			}
		}
	}()
	return ctx, cancel
}
