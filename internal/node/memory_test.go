package node

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/pause"
	"driftlog/internal/store/driver"
)

func TestANodeIsPressedWhileItsRuntimeIsOverItsLimit(t *testing.T) {
	n := assembleDeafNode(t, driver.NewMemory())
	n.pauses = nil // a starved test is no pause
	for _, over := range []int64{0, 1, 0} {
		if n.ledger.Observe(MemoryUse{TotalBytes: n.config.HeapBytes() + over}, 0, 0); n.isPressed() != (over > 0) {
			t.Errorf("%d bytes over, it is pressed: %v", over, n.isPressed())
		}
	}
}

func TestANodeIsPressedFromTheMomentThatItWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{ledger: admission.NewLedger(1 << 30), pauses: pause.NewWatch(time.Now)}
		if n.isPressed() {
			t.Error("it is pressed before any pause")
		}
		time.Sleep(time.Minute)
		for woke := time.Now(); time.Since(woke) < 2*wakingTime; time.Sleep(yieldInterval) {
			if n.isPressed() != (time.Since(woke) < wakingTime) {
				t.Fatalf("%v after it woke, it is pressed: %v", time.Since(woke), n.isPressed())
			}
		}
	})
}
