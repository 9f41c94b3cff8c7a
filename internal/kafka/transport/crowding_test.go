package transport

import (
	"testing"
	"time"
)

func TestAServerThatIsOutpacedSendsOnlySomeOfItsClientsAway(t *testing.T) {
	var cr crowding
	now := CheckInterval
	for ; now < time.Minute; now += CheckInterval {
		if level := cr.step(now, true); level > mostOutpaced+lockedOutStep {
			t.Fatalf("its crowding is %d", level)
		}
	}
	if level := cr.step(now, false); level < mostOutpaced-1 {
		t.Errorf("its crowding is %d as soon as it has caught up", level)
	}
}
