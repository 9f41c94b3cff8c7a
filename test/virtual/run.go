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
// Tests need the build tag "synctests", with which franz-go's locks let time pass. The order of goroutines is
// random, so two runs differ. Computing takes no time and memory has no end. See journal/virtual-time.md.
//
// # Where to start
//
//	cluster.go       starting nodes and making clients
//	node.go          what can be done to one node
//	store.go         the bucket, and its faults
//	load.go          producers, and the record of what clients see
//	groups.go        consumer groups
//	transactions.go  transactional clients
//	judge.go         the audit, and the verdict of test/chaos/check
package virtual

import (
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// childVariable names the test that a process was started for. Set it by hand to run that test under a debugger or a profiler.
const childVariable = "DRIFTLOG_VIRTUAL_TEST"

// Run gives a test an empty cluster, in parallel with other tests. It must be all that the test or subtest does.
//
// Each test gets a process of its own, since nodes keep channels in pools, and a channel may be used in only one bubble of virtual time.
func Run(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	if os.Getenv(childVariable) != t.Name() {
		t.Parallel()
		runInChild(t)
		return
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
		test(t, newCluster(t))
	})
}

func runInChild(t *testing.T) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-test.v", "-test.run", pattern}
	if deadline, has := t.Deadline(); has {
		args = append(args, "-test.timeout", (time.Until(deadline) * 9 / 10).String()) // its stacks are the ones that matter
	}
	child := exec.Command(os.Args[0], args...)
	// Nodes size some queues by GOMAXPROCS, so it is the same on every machine.
	child.Env = append(os.Environ(), childVariable+"="+t.Name(), "GOMAXPROCS=1")
	output, err := child.CombinedOutput()
	if t.Output().Write(output); err != nil {
		t.Errorf("the test's process: %v", err)
	} else if !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Error("the test's process did not run it")
	}
}

// watchClock runs in real time.
func watchClock(t *testing.T, beats *atomic.Int64) {
	const patience = 60 // looks, a second apart: they are counted, so that a process that is held back is not blamed
	for still := 0; sleep(t.Context(), time.Second); still++ {
		if beats.Swap(0) > 0 {
			still = 0
		} else if still >= patience {
			giveUp("virtual time stands still: some goroutine spins, or waits for a sync.Mutex whose holder waits for time to pass")
		}
	}
}

func giveUp(why string) {
	debug.SetTraceback("all")
	panic(why)
}
