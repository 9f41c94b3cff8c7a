package cluster

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
)

// testsAtOnce leaves most cores to other packages' tests, some of which have deadlines. Each test here keeps one busy.
const testsAtOnce = 4

// The tests share nothing, and the long ones run side by side: in a row they take minutes under the race detector.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(min(testsAtOnce, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}
