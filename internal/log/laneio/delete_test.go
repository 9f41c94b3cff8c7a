package laneio

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A hangingBucket answers no get from a pack.
type hangingBucket struct{ store.Bucket }

func (b hangingBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if strings.HasPrefix(key, format.PacksPrefix(0)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return b.Bucket.Get(ctx, key, r)
}

func TestATransactionalPartitionIsTrimmedThoughItsPacksAreNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := foundIn(t, hangingBucket{driver.NewMemory()}, 1<<20, new(endings))
		defer l.Abandon()
		l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
		l.stepper.Start() // and start no chores
		l.Append([]*lane.Append{{Partition: payments, Batch: event(0), Waiter: waiter(func() {})}})
		must(t, l.await(t.Context(), (*lane.Owner).Confirm))
		l.Inspect(func(s *fold.State) { s.Partition(payments).Parts.MarkedTo = 1 }) // as if that were a marker
		_, err := l.chores.Pack(t.Context(), archive.PackBytes, archive.PackBytes)
		must(t, err)

		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		d := &lane.Deletion{Partition: payments, Before: lane.AllEvents}
		if l.DeleteRecords(ctx, []*lane.Deletion{d}); d.Err != nil || d.Start != 1 {
			t.Errorf("it starts at %d: %v", d.Start, d.Err)
		}
	})
}
