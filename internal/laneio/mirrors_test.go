package laneio

import (
	"context"
	"log/slog"
	"testing"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
	"driftlog/internal/tail"
)

// A tripCounter counts round trips: a request that is sent after the answer to another belongs to a later one.
type tripCounter struct {
	store.Client
	tally
}

type tally struct{ trips, requests, urgent int }

type trip struct {
	store.Pending
	counter *tripCounter
	number  int
}

func (c *tripCounter) Start(ctx context.Context, r store.Request) store.Pending {
	if c.requests++; r.Class == store.Flush {
		c.urgent++
	}
	return trip{c.Client.Start(ctx, r), c, c.trips + 1}
}

func (t trip) Wait() store.Result {
	t.counter.trips = max(t.counter.trips, t.number)
	return t.Pending.Wait()
}

func (c *tripCounter) take() (sofar tally) {
	sofar, c.tally = c.tally, tally{}
	return sofar
}

// withoutCheckpoints opens lane 0, and returns mirrors and a way to fill the lane's next slots.
func withoutCheckpoints(t *testing.T) (_ *Mirrors, _ *tripCounter, fill func(slots int)) {
	driver, logger := storeio.NewDriver(storeio.NewMemory(), storeio.DriverOptions{}), slog.New(slog.DiscardHandler)
	state, err := fold.NewFollower(driver, 0).TakeOver(t.Context(), 1, format.NewNonce())
	must(t, err)
	counter := &tripCounter{Client: driver}
	config := Config{Tail: tail.New(driver, 1<<20, logger), Logger: logger}
	config.Metrics = NewMetrics(nil, config.Tail, nil)
	mirrors := NewMirrors(config, 2)
	mirrors.client = counter
	return mirrors, counter, func(slots int) {
		for range slots {
			segment := &format.Segment{At: state.Next, Nonce: state.Nonce}
			put := store.Request{Op: store.Put, Key: format.SlotKey(0, state.Next), Body: [][]byte{segment.Head()}}
			must(t, store.Do(t.Context(), driver, put).Err)
			must(t, state.Apply(segment))
		}
	}
}

func TestAMirrorThatIsKeptUpReadsEachSlotOnceAndBehindFlushes(t *testing.T) {
	const pages, overhead = 10, 40
	mirrors, counter, fill := withoutCheckpoints(t)
	fill(pages*store.MaxListKeys - 1)
	for mirrors.KeepUp(t.Context(), []format.LaneID{0}) {
	}
	kept := counter.take()
	t.Logf("keeping up: %+v", kept)
	if kept.trips > pages+5 || kept.requests < pages*store.MaxListKeys || kept.requests > pages*store.MaxListKeys+overhead || kept.urgent > 0 {
		t.Errorf("%d pages of slots took %+v", pages, kept)
	}

	fill(1)
	mirrors.confirmed(t.Context(), 0)(payments, 0)
	if asked := counter.take(); asked.requests > overhead || asked.urgent != asked.requests {
		t.Errorf("a reader's look took %+v", asked)
	}
}
