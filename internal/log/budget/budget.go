// Package budget shares out the puts that a node may make in a second, and decides which flushes get twins at once.
// Its [Window] says how many bytes may be under way. It is pure.
package budget

import (
	"math"
	"sync"
	"time"

	"driftlog/internal/log/chain"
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
	// While the store rations requests, each costs rationedPrice times as much. So flushes are fewer and larger, and leave some for readers.
	rationedPrice = 3

	// With fewer waiters a flush, a lane is quiet: pairs would not replace flushes, but add to a small bill.
	minPairedWaiters = 8
	// Above maxPairedBytesPerSecond, moving segments of twice the size, twice, costs about what pairs gain.
	maxPairedBytesPerSecond = 60e6

	// hurriedTwins makes the first of a flush's puts land in 55 ms at the median, where one takes 90. A third would gain 6.
	hurriedTwins = 2
	// A get costs a twelfth of a put.
	hurriedTwinsOfGet = 3
)

// A Budget holds all of a node's puts and lists to the rate that its flush interval stands for.
// Nothing is ever refused: whatever else is spent, by a second lane or on the heartbeats of an
// alert, is made up for by flushing later. Only the twins of a [Budget.Hurry] are on top. The nil Budget has no limit.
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
	hurriedUntil   time.Time
	hurriedPuts    int64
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
	// Bytes is the size of its body, and Waiters how many wait for it.
	Bytes, Waiters int
	// Commits says that its lane has lately served a group, and Late that its puts have lately been late.
	Commits, Late bool
}

// A Plan is how to send a flush, and when its lane may make the next.
type Plan struct {
	// Twins are sent at once, beside the put.
	Twins int
	// Wait is the time until the next flush, and CommitWait until one that a group waits for.
	Wait, CommitWait time.Duration
}

// Hurry says that a group's member is waiting on one commit, or one question about its commits, after another, and so reads no faster than the store answers.
// Until the given time, lanes with groups send each flush three times at once. A commit waits for every flush ahead
// of it, so it would not do to hurry only its own. The node then makes up to three times its puts. See journal/commits.md.
func (b *Budget) Hurry(until time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hurriedUntil = until
}

// TwinsOfGet is for a get that such a member's answer may be waiting for. Gets are cheap, and no part of the budget.
func (b *Budget) TwinsOfGet(now time.Time) int {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Before(b.hurriedUntil) && b.mayTwin(b.spender.Health()) {
		return hurriedTwinsOfGet
	}
	return 0
}

// HurriedPuts counts those that hurrying has added to the budget.
func (b *Budget) HurriedPuts() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.hurriedPuts
}

// Spend pays for a flush that is about to be sent, and for all since the last. Each lane waits behind what the
// others have spent, so they take turns.
func (b *Budget) Spend(now time.Time, f Flush) (plan Plan) {
	if b == nil {
		return Plan{}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytesPerSecond = b.bytesPerSecond*math.Exp(min(b.lastFlush.Sub(now).Seconds(), 0)) + float64(f.Bytes)
	requests := max(b.spender.Billed()-b.charged, 0) + 1
	health := b.spender.Health()
	twins, hurried := b.twinsFor(now, f, health)
	if b.charged += requests + int64(twins); hurried {
		b.hurriedPuts += int64(twins)
	} else {
		requests += int64(twins)
	}
	debt := max(b.paidUntil.Sub(now), -budgetSavings) + time.Duration(requests)*b.price*dearness(health)
	b.paidUntil, b.lastFlush = now.Add(min(debt, maxDebt)), now

	owed := min(max(debt, 0), maxBudgetWait)
	plan = Plan{Twins: twins, Wait: owed, CommitWait: owed}
	// Twins are paid for by flushing half as often. In a hurry that saves up flushes, so a commit's can leave at once.
	if twins > 0 {
		if plan.Wait = max(owed, 2*b.interval); !hurried {
			plan.CommitWait = plan.Wait
		}
	}
	return plan
}

func dearness(health store.Health) time.Duration {
	if health.Rationed {
		return rationedPrice
	}
	return 1
}

// twinsFor is the one place that decides whether a flush is put more than once at once. See journal/pairs.md.
func (b *Budget) twinsFor(now time.Time, f Flush, health store.Health) (twins int, hurried bool) {
	if !b.mayTwin(health) {
		return 0, false
	}
	// On a fast store twins would gain a few milliseconds, and on a full link they would lose.
	worthwhile := health.Latency > 2*b.interval && !f.Late && hurriedTwins*b.bytesPerSecond <= maxPairedBytesPerSecond
	if f.Commits && now.Before(b.hurriedUntil) && worthwhile {
		return hurriedTwins, true
	}
	// A busy lane cannot pay for a pair while lanes are taking turns.
	busy := f.Waiters >= minPairedWaiters && b.bytesPerSecond <= maxPairedBytesPerSecond
	if busy && !now.Before(b.paidUntil) && (health.Straggling || b.twins == store.TwinsAlways) {
		return 1, false
	}
	return 0, false
}

// mayTwin is false for a long interval too. Whoever has set one wants a small bill, and waits for the interval more than for the store.
func (b *Budget) mayTwin(health store.Health) bool {
	return !health.Throttling && !health.Rationed && b.twins != store.TwinsNone && b.twins != store.TwinsLate && 2*b.interval <= maxBudgetWait
}
