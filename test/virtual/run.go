// Package virtual runs whole nodes and real franz-go clients in virtual time, on a network and a store that are in memory.
// A minute of a cluster's life takes seconds, and a busy machine changes no time that a test sees.
//
//	func TestSomething(t *testing.T) {
//		virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
//			c.Start(3)
//			load := c.StartLoad()
//			time.Sleep(5 * time.Second)
//			c.Owner(virtual.Topic, 0).Kill()
//			time.Sleep(5 * time.Second)
//			load.Check()
//		})
//	}
//
// Tests need the build tag "synctests", with which franz-go's locks let time pass. Under "make test-virtual" a seed decides
// the order of goroutines and every random number, so a run repeats. Computing takes no time and memory has no end. See journal/virtual-time.md.
//
// # Where to start
//
//	process.go       each test's process, and its seed
//	cluster.go       starting nodes and making clients
//	node.go          what can be done to one node
//	real_door.go     a door, and what can be done to it
//	store.go         the bucket, and its faults
//	load.go          producers, and the record of what clients see
//	groups.go        consumer groups
//	transactions.go  transactional clients
//	times.go         how long clients have waited
//	judge.go         the audit, and the verdict of test/chaos/check
package virtual

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"driftlog/internal/processor"
)

// Run gives a test an empty cluster, in parallel with other tests. It must be all that the test or subtest does.
//
// Each test gets a process of its own, since nodes keep channels in pools, and a channel may be used in only one bubble of virtual time.
func Run(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	run(t, nextSeed(t), *twice, test)
}

// RunTwice is [Run], but with a seed it also fails unless a second run prints just the same.
func RunTwice(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	run(t, nextSeed(t), true, test)
}

// RunSeeds is [Run] in a subtest for each of so many seeds, or as many as -seeds asks for. The test draws what it needs from math/rand/v2.
func RunSeeds(t *testing.T, count uint64, test func(*testing.T, *Cluster)) {
	t.Helper()
	t.Parallel()
	if !hasSeededRuntime {
		count = max(1, count/4) // the race detector makes a run eight times as dear
	}
	for range cmp.Or(*seedCount, count) {
		seed := nextSeed(t)
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { run(t, seed, *twice, test) })
	}
}

// NeedSeeds skips a test if Go's runtime is as it comes, as under the race detector.
func NeedSeeds(t *testing.T) {
	t.Helper()
	if !hasSeededRuntime {
		t.Skip("this test needs the seeded runtime of make test-virtual")
	}
}

func run(t *testing.T, seed uint64, twice bool, test func(*testing.T, *Cluster)) {
	t.Helper()
	if os.Getenv(childVariable) != t.Name() {
		t.Parallel()
		runInChild(t, seed, twice)
		return
	}
	if os.Getenv(seedVariable) != "" {
		cryptotest.SetGlobalRandom(new(testing.T), rand.Uint64()) // it would refuse t, if a parent is parallel
	}
	var beats atomic.Int64
	go watchClock(t, &beats)
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for sleep(t.Context(), 100*time.Millisecond) {
				beats.Add(1)
			}
		}()
		defer time.AfterFunc(time.Hour, func() { giveUp("the test has not ended after an hour of virtual time") }).Stop()
		defer func() { t.Logf("the run ends at %s, and draws %x", time.Now().Format(time.StampNano), rand.Uint64()) }()
		test(t, newCluster(t))
	})
}

// watchClock runs in real time. It does not count the time in which the process has work and is given no processor.
func watchClock(t *testing.T, beats *atomic.Int64) {
	runnable := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var still time.Duration
	for used := processor.Used(); sleep(t.Context(), time.Second); used = processor.Used() {
		metrics.Read(runnable[:])
		switch {
		case beats.Swap(0) > 0:
			still = 0
		case runnable[0].Value.Uint64() == 0:
			still += time.Second
		default:
			still += processor.Used() - used
		}
		if still > time.Minute {
			giveUp("virtual time stands still: some goroutine spins, or waits for a sync.Mutex whose holder waits for time to pass")
		}
	}
}

func giveUp(why string) {
	debug.SetTraceback("all")
	panic(why)
}
