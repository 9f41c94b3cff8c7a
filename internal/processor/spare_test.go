package processor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAwaitLetsWaitingGoroutinesRunFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd, turnsEach = 10, 5
	var spare Spare
	for range 20 {
		spare.Await()
		before := spare.usedAt
		var done atomic.Int32
		var all sync.WaitGroup
		for range crowd {
			all.Go(func() {
				for range turnsEach {
					runtime.Gosched()
				}
				done.Add(1)
			})
		}
		if spare.Await(); done.Load() < crowd && spare.usedAt-before < mostYielded {
			t.Errorf("only %d of %d goroutines had finished", done.Load(), crowd)
		}
		all.Wait()
	}
}

func TestEndlessOtherWorkDoesNotStarveAwait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stop atomic.Bool
	var all sync.WaitGroup
	defer all.Wait()
	defer stop.Store(true)
	for range 4 {
		all.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	var spare Spare
	spare.Await()
	before := Used()
	if spare.Await(); Used()-before < mostYielded/2 {
		t.Errorf("the others got only %v", Used()-before)
	}
}
