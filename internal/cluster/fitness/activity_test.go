package fitness

import (
	"testing"
	"time"
)

func TestARequestCountsAsRecentFromTheNextTickAndNotForLong(t *testing.T) {
	var a Activity
	if a.Tick(0); a.Recent(0) {
		t.Error("a node that has had no request is active")
	}
	a.Note()
	a.Tick(time.Hour)
	if a.Tick(time.Hour + time.Second); !a.Recent(time.Hour+activeFor-1) || a.Recent(time.Hour+activeFor) {
		t.Errorf("a request does not count for just %v", activeFor)
	}
}
