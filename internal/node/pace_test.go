package node

import (
	"testing"
	"time"

	"driftlog/internal/log/lane"
)

func TestANodeRefusesAFlushIntervalThatAppendsCouldNotWaitFor(t *testing.T) {
	for interval, want := range map[time.Duration]bool{2 * time.Second: true, 3 * time.Second: false} {
		config := Config{Store: "s3://bucket", MemoryBytes: MinMemoryBytes, Limits: lane.DefaultLimits}
		if config.Limits.FlushInterval = interval; (config.validate() == nil) != want {
			t.Errorf("%v: %v", interval, config.validate())
		}
	}
}
