package transport

import (
	"testing"
	"time"
)

func TestOnlyBusyRoundsFollowTheStore(t *testing.T) {
	const ms = time.Millisecond
	var latency time.Duration
	p := cadence{storeLatency: func() time.Duration { return latency }}
	for _, c := range []struct{ latency, busy time.Duration }{{0, ms}, {9 * ms, ms}, {80 * ms, 2 * ms}, {time.Minute, 3 * ms}, {9 * ms, ms}} {
		latency = c.latency
		for range roundsPerLook {
			p.after(busyEvents)
		}
		if busy, quiet := p.after(busyEvents), p.after(busyEvents-1); busy != c.busy || quiet != ms {
			t.Errorf("on a store of %v, rounds are %v apart, or %v if quiet", c.latency, busy, quiet)
		}
	}
}
