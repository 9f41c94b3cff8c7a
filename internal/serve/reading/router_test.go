package reading

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"
)

type memory struct{ *semaphore.Weighted }

func (m memory) Take(ctx context.Context, bytes int64) error { return m.Acquire(ctx, bytes) }
func (m memory) TryTake(bytes int64) bool                    { return m.TryAcquire(bytes) }
func (m memory) Give(bytes int64)                            { m.Release(bytes) }

func TestACrowdOfLookupsWaitsInNoMoreGoroutinesThanThereIsMemoryFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, lanes, room = 100, 5, 20
		stacks, shares := memory{semaphore.NewWeighted(room * stackBytes)}, map[int][]*int{}
		for lane := range lanes {
			shares[lane] = nil
		}
		var begun atomic.Int64
		var crowd sync.WaitGroup
		ctx, giveUp := context.WithCancel(t.Context())
		for range requests {
			crowd.Go(func() {
				sideBySide(ctx, stacks, shares, func(int, []*int) {
					begun.Add(1)
					<-ctx.Done()
				})
			})
		}
		if synctest.Wait(); begun.Load() != room {
			t.Errorf("%d wait at once", begun.Load())
		}
		giveUp()
		if crowd.Wait(); begun.Load() != requests*lanes || !stacks.TryTake(room*stackBytes) {
			t.Errorf("%d shares were answered, or memory was not given back", begun.Load())
		}
	})
}
