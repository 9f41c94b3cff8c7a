package budget

import (
	"time"

	"driftlog/internal/store"
)

// This file turns the price of a put into a pace. A share of the bill is the same in dollars at any price, so cheaper
// puts are more puts, until more would make acks no quicker. See journal/put-price.md.

const (
	// AmazonPutPrice is in dollars for a million, and buys a flush in each amazonInterval.
	AmazonPutPrice = 5.0
	amazonInterval = 23 * time.Millisecond
	// leastInterval is how often a node reads its sockets.
	leastInterval = time.Millisecond
	// Slots commit in order, so with more flushes than this in a round trip, an ack waits longer for the slowest than it gains.
	flushesInFlight = 6
)

// IntervalAt is the time between a lane's flushes that a share pays for, at a price in dollars for a million puts.
func IntervalAt(putPrice float64) time.Duration {
	return max(time.Duration(float64(amazonInterval)*putPrice/AmazonPutPrice), leastInterval)
}

// FollowStore makes flushes rarer than the interval, as far as the store is too slow for them to help. It comes before any other call.
func (b *Budget) FollowStore() { b.followsStore = true }

// usefulInterval is never made longer than at Amazon's price, so the default does not depend on it.
func (b *Budget) usefulInterval(health store.Health) time.Duration {
	if !b.followsStore {
		return b.interval
	}
	return max(b.interval, min((health.Latency/flushesInFlight).Round(leastInterval/2), amazonInterval))
}
