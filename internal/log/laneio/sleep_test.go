package laneio

import "testing"

func TestAChoreThatIsDueSetsNoTimer(t *testing.T) {
	l := &Lane{ctx: t.Context()}
	if allocations := testing.AllocsPerRun(1000, func() { l.sleep(0, nil) }); allocations > 0 {
		t.Errorf("it takes %v allocations, as a timer would", allocations)
	}
}
