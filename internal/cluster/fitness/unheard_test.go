package fitness

import (
	"fmt"
	"testing"
)

func TestNoOtherMachinePassesForASilentOne(t *testing.T) {
	var crowd Machines
	for i := range 256 {
		crowd.Add(MachineHash(fmt.Sprintf("10.78.%d.2", i), 1))
	}
	for i := range 256 {
		for last := 2; last < 40; last++ {
			host := fmt.Sprintf("10.78.%d.%d", i, last)
			var missed Machines
			missed.Add(MachineHash("10.79.0.1", 1))
			missed.Add(MachineHash(host, 1))
			if got, want := crowd.overlaps(missed), last == 2; got != want {
				t.Fatalf("%s is heard: %v, want %v", host, got, want)
			}
		}
	}
}
