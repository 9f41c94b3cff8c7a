package metadata

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
	"driftlog/test/known"
)

func TestOnlyACatalogThatCannotBeReadLeavesANodeInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &Tracker{Logger: slog.New(slog.DiscardHandler), Began: time.Now(), Catalog: catalog.New(nil, nil, func() {})}
		tracker.admitted.Store(true)
		var storeTakes, peerTakes atomic.Int64
		source := func(takes *atomic.Int64) catalog.Source {
			return func(ctx context.Context, _ int64) ([]byte, error) {
				sleep.For(ctx, time.Duration(takes.Load()))
				return nil, ctx.Err()
			}
		}
		go tracker.dispelDoubt(t.Context(), source(&storeTakes), source(&peerTakes))
		doubtedWithin := func(d, store, peer time.Duration) (doubted bool) {
			storeTakes.Store(int64(store))
			peerTakes.Store(int64(peer))
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(timing.Tick) {
				doubted = doubted || tracker.InDoubt()
			}
			return doubted
		}
		const never = time.Hour
		if doubtedWithin(time.Minute, 12*time.Second, never) {
			t.Error("a slow store left it in doubt")
		}
		if doubtedWithin(time.Minute, never, 0) {
			t.Error("it was in doubt though a peer read for it")
		}
		if !doubtedWithin(policyLife+time.Second, never, never) {
			t.Error("it went on without news")
		}
		if doubtedWithin(confirmInterval+timing.Tick, 0, never); tracker.InDoubt() {
			t.Error("it is still in doubt behind reads that are stuck")
		}
	})
}

// doubtedOnASlowStore has topics created together, while each read takes 12 s.
func doubtedOnASlowStore(t *testing.T, topics ...string) (doubted bool) {
	synctest.Test(t, func(t *testing.T) {
		writer := catalog.New(driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), func() catalog.Layout { return catalog.Layout{} }, func() {})
		tracker := &Tracker{Logger: slog.New(slog.DiscardHandler), Began: time.Now(), Catalog: catalog.New(nil, nil, func() {})}
		tracker.admitted.Store(true)
		go tracker.dispelDoubt(t.Context(), func(ctx context.Context, slot int64) ([]byte, error) {
			if !sleep.For(ctx, 12*time.Second) {
				return nil, ctx.Err()
			}
			return writer.ReadSlot(ctx, slot)
		})
		time.Sleep(30*time.Second + timing.Tick)
		for _, topic := range topics {
			if err := writer.Change(t.Context(), catalog.Create(topic, format.NewNonce(), 1, nil, func(int) int64 { return 0 })); err != nil {
				t.Fatal(err)
			}
		}
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(timing.Tick) {
			doubted = doubted || tracker.InDoubt()
		}
		if tracker.InDoubt() || tracker.Catalog.Snapshot().Slots() != writer.Snapshot().Slots() {
			t.Error("it has not caught up")
		}
	})
	return doubted
}

func TestAChangeToTheCatalogLeavesNoNodeInDoubtOnASlowStore(t *testing.T) {
	if doubtedOnASlowStore(t, "payments") {
		t.Error("it was in doubt")
	}
}

func TestSeveralChangesToTheCatalogLeaveNoNodeInDoubtOnASlowStore(t *testing.T) {
	if doubtedOnASlowStore(t, "payments", "refunds") {
		known.Shows(t, "changes-on-a-slow-store", "it was in doubt after two")
	}
}
