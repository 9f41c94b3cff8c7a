// Package budget shares out the puts that a node may make in a second, and decides which flushes go as pairs. It is pure.
package budget

import (
	"math"
	"sync"
	"time"

	"driftlog/internal/chain"
	"driftlog/internal/store"
)

const (
	// otherPutsPerSecond are allowed beside the flushes: packs, checkpoints, heartbeats and twins.
	// With the default interval that makes 49 a second.
	otherPutsPerSecond = 5.5
	// budgetSavings is how far back unspent money counts. It pays for a takeover's seals.
	budgetSavings = 500 * time.Millisecond
	// maxBudgetWait keeps a chain advancing often enough to show that its owner lives.
	maxBudgetWait = chain.PulseInterval
	// maxDebt is so that an outage's retries are not paid for by slow acks long after.
	maxDebt = 250 * time.Millisecond

	// With fewer waiters a flush, a lane is quiet: pairs would not replace flushes, but add to a small bill.
	minPairedWaiters = 8
	// Above maxPairedBytesPerSecond, moving segments of twice the size, twice, costs about what pairs gain.
	maxPairedBytesPerSecond = 60e6
)

// A Budget holds all of a node's puts and lists to the rate that its flush interval stands for.
// Nothing is ever refused: whatever else is spent, by a second lane or on the heartbeats of an
// alert, is made up for by flushing later. The nil Budget has no limit.
type Budget struct {
	spender  Spender
	twins    store.TwinPolicy
	interval time.Duration
	price    time.Duration // of one request

	mu        sync.Mutex
	charged   int64
	paidUntil time.Time
	// bytesPerSecond is what the node flushes, as of lastFlush, over about a second. One segment's
	// size would not do: a burst would be sent singly, just when most events depend on it.
	bytesPerSecond float64
	lastFlush      time.Time
}

// A Spender is what a Budget needs of the node's store client.
type Spender interface {
	// Billed is the number of puts and lists sent so far.
	Billed() int64
	Health() store.Health
}

// New returns the one Budget that a node's lanes share.
func New(flushInterval time.Duration, twins store.TwinPolicy, spender Spender) *Budget {
	putsPerSecond := 1/flushInterval.Seconds() + otherPutsPerSecond
	return &Budget{spender: spender, twins: twins, interval: flushInterval, price: time.Duration(float64(time.Second) / putsPerSecond)}
}

// A Flush is a put of a slot.
type Flush struct {
	// Bytes is the size of its body, Records the groups' records in its head, and Waiters how many wait for it.
	Bytes, Records, Waiters int
	// Idle is for how long its lane had nothing in flight before it, or [chain.Never] if it still has.
	Idle time.Duration
}

// Spend pays for a flush that is about to be sent, and for all since the last. It returns whether to
// send it as a pair, and how long that lane should wait before its next. Each waits behind what the
// others have spent, so they take turns.
func (b *Budget) Spend(now time.Time, f Flush) (paired bool, wait time.Duration) {
	if b == nil {
		return false, 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytesPerSecond = b.bytesPerSecond*math.Exp(min(b.lastFlush.Sub(now).Seconds(), 0)) + float64(f.Bytes)
	requests := max(b.spender.Billed()-b.charged, 0) + 1
	if paired, wait = b.pair(now, f); paired {
		requests++
	}
	b.charged += requests
	debt := max(b.paidUntil.Sub(now), -budgetSavings) + time.Duration(requests)*b.price
	b.paidUntil, b.lastFlush = now.Add(min(debt, maxDebt)), now
	return paired, min(max(wait, debt), maxBudgetWait)
}

// pair is the one place that decides whether a flush is put twice at once. If so, it also says how
// long the lane must then wait, to pay for the second put. See journal/pairs.md.
func (b *Budget) pair(now time.Time, f Flush) (paired bool, wait time.Duration) {
	health := b.spender.Health()
	if health.Throttling || b.twins == store.TwinsNone || b.twins == store.TwinsLate {
		return false, 0
	}
	// Whoever has set a long interval wants a small bill, and waits for the interval more than for the store.
	if 2*b.interval > maxBudgetWait {
		return false, 0
	}
	// A busy lane pays by flushing half as often. It cannot while lanes are taking turns.
	saved := now.Sub(b.paidUntil)
	busy := f.Waiters >= minPairedWaiters && b.bytesPerSecond <= maxPairedBytesPerSecond
	if busy && saved >= 0 && (health.Straggling || b.twins == store.TwinsAlways) {
		return true, 2 * b.interval
	}
	// A consumer that makes one commit after another goes at the pace of the puts, and a pair is
	// faster than one put. That is paid for from savings.
	serial := f.Bytes == 0 && f.Records > 0 && f.Idle < b.interval
	return serial && saved >= 2*b.price, 0
}
