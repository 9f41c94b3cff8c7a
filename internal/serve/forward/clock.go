package forward

import (
	"math"
	"slices"
	"time"

	"driftlog/internal/timing"
)

const (
	// An ownerClock keeps maxReadings, which are a tick apart, but for the newest and those that are kept.
	maxReadings = 64
)

// An ownerClock is what an owner's clock has shown, oldest first. It tells the owner how
// new a client's connection is, and needs only that neither node's clock goes back.
type ownerClock []reading

type reading struct {
	heardAt time.Time
	shown   time.Duration
	kept    bool
}

func (c *ownerClock) heard(at time.Time, shown time.Duration) {
	switch readings, n := *c, len(*c); {
	case n >= 2 && !readings[n-1].kept && readings[n-1].heardAt.Sub(readings[n-2].heardAt) < timing.Tick:
		*c = readings[:n-1]
	case n == maxReadings:
		i := readings.leastUseful(at)
		*c = slices.Delete(readings, i, i+1)
	}
	*c = append(*c, reading{heardAt: at, shown: shown})
}

// keepNewest is for a reading that a client is about to connect after.
func (c ownerClock) keepNewest() { c[len(c)-1].kept = true }

// leastUseful is the reading whose loss leaves the smallest gap for its age. So they reach back to the link's beginning.
func (c ownerClock) leastUseful(now time.Time) (least int) {
	smallest := math.Inf(1)
	for i := 1; i < len(c)-1; i++ {
		if gap := float64(c[i+1].heardAt.Sub(c[i-1].heardAt)) / float64(1+now.Sub(c[i].heardAt)); gap < smallest {
			least, smallest = i, gap
		}
	}
	return least
}

// before returns something that the owner's clock had shown before a time on this node's.
func (c ownerClock) before(t time.Time) time.Duration {
	later, _ := slices.BinarySearchFunc(c, t, func(r reading, t time.Time) int { return r.heardAt.Compare(t) })
	if later == 0 {
		return timing.LongAgo
	}
	return c[later-1].shown
}
