package cluster

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
)

// testsAtOnce leaves most cores to other packages' tests, some of which have deadlines. Each test here keeps one busy.
func testsAtOnce(cores int) int { return min(cores, max(4, cores/3)) }

// The tests share nothing, and the long ones run side by side: in a row they take minutes under the race detector.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(testsAtOnce(runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	debug.SetGCPercent(800) // a network of cores is small, and makes garbage fast
	m.Run()
}
