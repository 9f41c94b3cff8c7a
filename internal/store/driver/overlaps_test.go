package driver_test

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

const jealousTrip = 100 * time.Millisecond

// A jealousBucket refuses every put-if-absent that overlaps another to its key, or with spareFirst all but the first.
type jealousBucket struct {
	store.Bucket
	spareFirst bool
	puts       atomic.Int64

	mu     sync.Mutex
	flying map[string][]*atomic.Bool
}

func newJealousBucket() *jealousBucket {
	return &jealousBucket{Bucket: driver.NewMemory(), flying: map[string][]*atomic.Bool{}}
}

func (b *jealousBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	time.Sleep(jealousTrip)
	return b.Bucket.Get(ctx, key, r)
}

func (b *jealousBucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil {
		return err
	}
	b.puts.Add(1)
	doomed := new(atomic.Bool)
	b.mu.Lock()
	for _, rival := range b.flying[key] {
		rival.CompareAndSwap(false, !b.spareFirst)
		doomed.Store(true)
	}
	b.flying[key] = append(b.flying[key], doomed)
	b.mu.Unlock()
	time.Sleep(jealousTrip + mathrand.N(10*time.Millisecond))
	b.mu.Lock()
	b.flying[key] = slices.DeleteFunc(b.flying[key], func(put *atomic.Bool) bool { return put == doomed })
	b.mu.Unlock()
	if doomed.Load() {
		return store.ErrOverlap
	}
	return b.Bucket.PutIfAbsent(context.Background(), key, body)
}

func TestAStoreThatRefusesAllPutsOfAnOverlapPassesTheProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must(t, driver.Prove(t.Context(), newJealousBucket()))
		time.Sleep(time.Minute)
	})
}

func TestCopiesOfAPutAreGivenUpOnlyWhileTheyKeepEachOtherFromWinning(t *testing.T) {
	const claims, copies = 20, 3
	for spareFirst, want := range map[bool]int64{false: claims + copies, true: claims * copies} {
		synctest.Test(t, func(t *testing.T) {
			b := newJealousBucket()
			b.spareFirst = spareFirst
			d := driver.NewDriver(b, driver.DriverOptions{Twins: store.TwinsNone})
			send := func(times int) int64 {
				before := b.puts.Load()
				for range times {
					r := claim(rand.Text())
					if r.Twins = copies - 1; !store.Do(t.Context(), d, r).Won {
						t.Fatal("a claim was not won")
					}
				}
				return b.puts.Load() - before
			}
			if puts := send(claims); puts != want {
				t.Errorf("sparing the first: %v. There were %d puts, want %d", spareFirst, puts, want)
			}
			if many := int(store.RetryLater / jealousTrip); send(many) == int64(many) {
				t.Error("copies are never tried again")
			}
			time.Sleep(time.Minute)
		})
	}
}
