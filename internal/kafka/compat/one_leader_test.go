package compat

import "testing"

func TestASaramaThatTellsOfALaterReleaseIsNotTakenForAnOldOne(t *testing.T) {
	for version, want := range map[string]bool{"dev": true, "v0.3.1": true, "v1.38.1": true, "v1.41.0": false, "v1.62.0": false} {
		if got := isOldSarama("sarama", version); got != want {
			t.Errorf("%s is old: %v", version, got)
		}
	}
}
