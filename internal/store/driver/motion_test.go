package driver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// A narrowBucket takes five seconds over each get, and moves so many bytes in each 10 ms of them.
type narrowBucket struct {
	store.Bucket
	stride int64
	gets   atomic.Int32
}

func (b *narrowBucket) Get(ctx context.Context, _ string, _ store.Range) ([]byte, error) {
	b.gets.Add(1)
	for i := 0; i < 500 && ctx.Err() == nil; i++ {
		time.Sleep(10 * time.Millisecond)
		remote.MotionIn(ctx).Note(b.stride)
	}
	return nil, ctx.Err()
}

func TestATransferThatIsStillMovingGetsNoTwinButATrickleDoes(t *testing.T) {
	for stride, wantsTwin := range map[int64]bool{64 << 10: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := &narrowBucket{Bucket: NewMemory(), stride: stride}
			store.Do(t.Context(), NewDriver(bucket, DriverOptions{}), store.Request{Op: store.Get, Class: store.Live, Key: "a", Range: store.Range{Length: 1 << 20}})
			if gets := bucket.gets.Load(); gets > 1 != wantsTwin {
				t.Errorf("at %d bytes in 10 ms there were %d attempts", stride, gets)
			}
			time.Sleep(time.Minute) // for those that linger
		})
	}
}

func TestAStoreThatIsStillMovingABodyIsNotSilent(t *testing.T) {
	for stride, silent := range map[int64]bool{64 << 10: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			driver := NewDriver(&narrowBucket{Bucket: NewMemory(), stride: stride}, DriverOptions{})
			pending := driver.Start(t.Context(), store.Request{Op: store.Get, Class: store.Flush, Key: "a", Range: store.Range{Length: 1 << 20}})
			time.Sleep(3 * time.Second)
			if silence := driver.Health().Silence; silence > 0 != silent {
				t.Errorf("at %d bytes in 10 ms it has been silent for %v", stride, silence)
			}
			pending.Wait()
			time.Sleep(time.Minute)
		})
	}
}
