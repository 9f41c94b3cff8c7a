package driver

import (
	"testing"
	"time"
)

func TestFlushesAreRationedOnlyWhileTheyAreThemselvesTooMany(t *testing.T) {
	var r ration
	var now instant
	flush := func(lasting time.Duration, refusedOneIn int) {
		for i, end := 1, now+lasting; now < end; i, now = i+1, now+20*time.Millisecond {
			r.flushed(now, i%refusedOneIn == 0)
		}
	}
	r.touched(time.Second)
	if flush(time.Hour, 20); r.holds(now) {
		t.Fatal("a few refusals have rationed flushes")
	}
	if flush(time.Second, 4); !r.holds(now) {
		t.Fatal("a quarter of the flushes are refused, and they go on as before")
	}
	for range 10 {
		flush(calmAfter/2, 200)
		r.touched(now)
	}
	if !r.holds(now) {
		t.Fatal("the ration has ended while catching up still touches the limit")
	}
	if flush(calmAfter, 200); r.holds(now) {
		t.Fatal("the ration outlasts the throttle")
	}
}
