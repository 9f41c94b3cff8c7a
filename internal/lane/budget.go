package lane

import (
	"sync"
	"time"

	"driftlog/internal/store"
)

const (
	// otherPutsPerSecond are allowed beside the flushes: packs, checkpoints, heartbeats and twins.
	// With the default interval that makes 49 a second.
	otherPutsPerSecond = 5.5
	// budgetSavings is how far back unspent money counts. It pays for a takeover's seals.
	budgetSavings = 500 * time.Millisecond
	// maxBudgetWait keeps a chain advancing often enough to show that its owner lives.
	maxBudgetWait = pulseInterval
	// maxDebt is so that an outage's retries are not paid for by slow acks long after.
	maxDebt = 250 * time.Millisecond
)

// A Budget holds all of a node's puts and lists to the rate that its flush interval stands for.
// Nothing is ever refused: whatever else is spent, by a second lane or on the heartbeats of an
// alert, is made up for by flushing later. The nil Budget has no limit.
type Budget struct {
	billed func() int64
	price  time.Duration // of one request

	mu        sync.Mutex
	charged   int64
	paidUntil time.Time
}

// NewBudget takes the number of puts and lists that the node has sent so far.
func NewBudget(limits Limits, twins store.TwinPolicy, billed func() int64) *Budget {
	flushPuts := 1 / limits.FlushInterval.Seconds()
	if twins == store.TwinsAlways {
		flushPuts *= 2
	}
	return &Budget{billed: billed, price: time.Duration(float64(time.Second) / (flushPuts + otherPutsPerSecond))}
}

// spend pays for a flush that is about to be sent, and for all since the last. It returns how long
// that lane should wait before its next. Each waits behind what the others have spent, so they take turns.
func (b *Budget) spend(now time.Time) time.Duration {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	requests := max(b.billed()-b.charged, 0) + 1
	b.charged += requests
	debt := max(b.paidUntil.Sub(now), -budgetSavings) + time.Duration(requests)*b.price
	b.paidUntil = now.Add(min(debt, maxDebt))
	return min(debt, maxBudgetWait)
}
