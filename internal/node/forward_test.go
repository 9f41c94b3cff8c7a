package node

import (
	"testing"
	"time"

	"driftlog/internal/cluster"
)

func TestAStoppingNodeLingersOnlyWhileItCouldStillAnswer(t *testing.T) {
	const now, quick, slow = time.Hour, 300 * time.Millisecond, time.Second
	var l lingering
	if l.begin(now, slow); l.takesUntil.Load() != 0 || l.passesUntil.Load() != 0 {
		t.Error("it lingers though the store is slow, so batches would be stored and not answered")
	}
	l.begin(now, quick)
	takes, passes, exit := time.Duration(l.takesUntil.Load())-now, time.Duration(l.passesUntil.Load())-now, cluster.LeaveWithin+drainTimeout
	if takes <= 0 || takes+quick > passes || passes+quick > exit {
		t.Errorf("it takes producers for %v, and passes their batches on for %v of its %v", takes, passes, exit)
	}
}
