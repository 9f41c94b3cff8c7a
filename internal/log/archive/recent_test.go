package archive

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A throttledBucket is a testStore behind a real Driver. It refuses every get until a time.
type throttledBucket struct {
	*testStore
	until time.Time
}

func (b *throttledBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if time.Sleep(90 * time.Millisecond); time.Now().Before(b.until) {
		return nil, store.ErrThrottled
	}
	return b.testStore.Get(ctx, key, r)
}

// readerAfterAThrottle returns once the store is well again, with the pace of catching up at its lowest.
func (l *testLane) readerAfterAThrottle(ctx context.Context, memoryBytes int64) *Reader {
	driver := driver.NewDriver(&throttledBucket{l.store, time.Now().Add(3 * time.Second)}, driver.DriverOptions{})
	var gets sync.WaitGroup
	for range 8 {
		gets.Go(func() { store.Do(ctx, driver, store.Request{Op: store.Get, Class: store.Pack, Key: "none"}) })
	}
	gets.Wait()
	return NewReader(ctx, Index{Client: driver, Cache: NewIndexCache(IndexCacheBytes)}, memoryBytes)
}

// packEach writes one pack, with a batch for each of the first partitions.
func (l *testLane) packEach(partitions, valueBytes int) {
	for i := range partitions {
		l.append(part(i), valueBytes, 0)
	}
	l.must(l.pack(PackBytes))
}

// A move packs a partition's newest events, so its next owner has them in no other place.
func TestEventsThatWereJustPackedAreReadAtOnceAfterAThrottle(t *testing.T) {
	const partitions, oldPacks = 32, 4
	one := func(l *testLane, section, index int) *consumer {
		return l.consumerAt(section, func(i int) bool { return i == index })
	}
	// The first consumer of each case is the live one. Its last partition is timed.
	for name, consumers := range map[string]func(l *testLane) []*consumer{
		"among other live readers": func(l *testLane) (all []*consumer) {
			for i := partitions - 1; i >= 0; i -= 2 {
				all = append(all, one(l, oldPacks, i))
			}
			return all
		},
		"while old data fills the memory": func(l *testLane) []*consumer {
			all := []*consumer{one(l, oldPacks, partitions-1)}
			for i := range partitions {
				all = append(all, one(l, 0, i))
			}
			all[0].late = 4 * time.Second
			return all
		},
		"with a fellow that is behind": func(l *testLane) []*consumer {
			return []*consumer{
				l.consumerAt(oldPacks, func(i int) bool { return i%2 == 1 }),
				l.consumerAt(0, func(i int) bool { return i%2 == 0 }),
			}
		},
		"by a consumer that is behind in other partitions": func(l *testLane) []*consumer {
			c := l.consumerAt(0, all)
			c.offsets[partitions-1] = oldPacks
			return []*consumer{c}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newTestLane(t)
				for range oldPacks {
					l.packEach(partitions, 200_000)
				}
				l.store.now = l.store.now.Add(time.Minute)
				l.append(part(partitions-1), 200_000, 0)
				l.packEach(partitions-1, 1000)
				r, all := l.readerAfterAThrottle(t.Context(), 2<<20), consumers(l)
				live, began, took := all[0], time.Now(), time.Duration(0)
				live.each = func() {
					if took == 0 && live.offsets[partitions-1] > oldPacks {
						took = time.Since(began) - live.late
					}
				}
				if l.replayAll(r, all...); took > 500*time.Millisecond {
					t.Errorf("took %v", took)
				}
			})
		})
	}
}

// A classCounter counts a Client's requests.
type classCounter struct {
	store.Client
	classes []store.Class
}

func (c *classCounter) Start(ctx context.Context, r store.Request) store.Pending {
	c.classes = append(c.classes, r.Class) // the Reader's lock is held
	return c.Client.Start(ctx, r)
}

func TestOnlyRecentPacksAreReadAsLiveAndOnlySoOften(t *testing.T) {
	const partitions = 2000
	for age, most := range map[time.Duration]int{0: partitions / 4, 10 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLane(t)
			l.packEach(partitions, 1000)
			now, r := l.store.now.Add(age), l.newReader(64<<20)
			l.store.now = now
			counter := &classCounter{Client: l.store}
			r.index.Client = counter
			var storm []*consumer
			for i := 0; i < partitions; i += 2 {
				storm = append(storm, l.consumerAt(0, func(index int) bool { return index == i }))
			}
			l.replayAll(r, storm...)
			live := len(slices.DeleteFunc(counter.classes, func(c store.Class) bool { return c != store.Live }))
			if live > most || live < most/2 {
				t.Errorf("%d live gets of a pack that is %v old", live, age)
			}
		})
	}
}
