package greeters

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// greetersStore holds one object, and gives up every request while it is away.
type greetersStore struct {
	store.Client
	mu     sync.Mutex
	object []byte
	puts   int
	away   bool
}

type greetersResult store.Result

func (r greetersResult) Wait() store.Result { return store.Result(r) }

func (s *greetersStore) Start(_ context.Context, r store.Request) store.Pending {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.away {
		return greetersResult{Err: store.ErrGivenUp}
	} else if r.Op == store.Put {
		s.object, s.puts = r.Body[0], s.puts+1
	}
	return greetersResult(store.Got(s.object))
}

// live runs a process that some clients greet, and whose store is away at first. It returns those that the process came to know.
func (s *greetersStore) live(clients ...uint64) []uint64 {
	ctx, cancel := context.WithCancel(context.Background())
	greeters := NewKeeper()
	var keeper sync.WaitGroup
	s.away = true
	keeper.Go(func() { greeters.Run(ctx, s, 7) })
	greeters.Known.Add(clients...)
	time.Sleep(10 * time.Second)
	s.mu.Lock()
	s.away = false
	s.mu.Unlock()
	time.Sleep(time.Minute + time.Millisecond)
	cancel()
	keeper.Wait()
	known, _ := greeters.Known.Since(0)
	slices.Sort(known)
	return known
}

func TestANodeKnowsTheOldestClientsThatGreetedEarlierProcesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &greetersStore{object: []byte("damaged")}
		for i, process := range []struct {
			greeted, known []uint64
			puts           int
		}{
			{},
			{[]uint64{1, 1 << 63}, []uint64{1, 1 << 63}, 1},
			{[]uint64{2}, []uint64{1, 2, 1 << 63}, 2},
			{[]uint64{1}, []uint64{1, 2, 1 << 63}, 2},
		} {
			if known := s.live(process.greeted...); !slices.Equal(known, process.known) || s.puts != process.puts {
				t.Errorf("process %d knows %v, after %d puts in all", i, known, s.puts)
			}
		}
		if err := format.DefaultBounds.Check([][]byte{s.object}); err != nil {
			t.Error(err)
		}
	})
}

// greetersRefused is a bucket that fails every put of greeters, as one may that limits the writes to a key.
type greetersRefused struct{ store.Bucket }

func (greetersRefused) Put(context.Context, string, [][]byte) error { return store.ErrThrottled }

// A node whose store is silent fails /readyz, and gives up its lanes.
func TestGreetersThatCannotBeStoredDoNotMakeTheStoreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		driver := driver.NewDriver(greetersRefused{driver.NewMemory()}, driver.DriverOptions{})
		greeters := NewKeeper()
		var keeper sync.WaitGroup
		greeters.Known.Add(1)
		keeper.Go(func() { greeters.Run(ctx, driver, 7) })
		var longest time.Duration
		for range 100 {
			time.Sleep(301 * time.Millisecond)
			longest = max(longest, driver.Health().Silence)
		}
		if longest > 0 {
			t.Errorf("the store was silent for %v", longest)
		}
		cancel()
		keeper.Wait()
		time.Sleep(time.Minute)
	})
}
