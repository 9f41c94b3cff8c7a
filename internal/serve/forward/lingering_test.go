package forward

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/cluster"
)

const exitIn = cluster.LeaveWithin + 500*time.Millisecond // as in a node

func TestAStoppingNodeLingersOnlyWhileItCouldStillAnswer(t *testing.T) {
	const now, quick, slow = time.Hour, 300 * time.Millisecond, time.Second
	var l Lingering
	if l.Begin(now, exitIn, slow); l.takesUntil.Load() != 0 || l.passesUntil.Load() != 0 {
		t.Error("it lingers though the store is slow, so batches would be stored and not answered")
	}
	l.Begin(now, exitIn, quick)
	takes, passes, exit := time.Duration(l.takesUntil.Load())-now, time.Duration(l.passesUntil.Load())-now, exitIn
	if takes <= 0 || takes+quick > passes || passes+quick > exit {
		t.Errorf("it takes producers for %v, and passes their batches on for %v of its %v", takes, passes, exit)
	}
}

func TestAStoppingNodeLingersNoMoreOnceItsHandOverIsLate(t *testing.T) {
	const target = 300 * time.Millisecond
	for took, lingers := range map[time.Duration]bool{target: true, 2 * target: false} {
		synctest.Test(t, func(t *testing.T) {
			var l Lingering
			l.Begin(time.Hour, exitIn, target)
			l.Watch(target, func() { time.Sleep(took) })
			time.Sleep(cluster.LeaveWithin)
			if takes, passes := l.takesUntil.Load() != 0, l.passesUntil.Load() != 0; takes != lingers || passes != lingers {
				t.Errorf("after a hand-over of %v it takes producers: %v, and passes batches on: %v", took, takes, passes)
			}
		})
	}
}
