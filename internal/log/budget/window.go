package budget

import (
	"math"
	"time"

	"driftlog/internal/store"
)

// timelyPut is the longest that a segment's put should take. It allows for a twin.
var timelyPut = store.Wait{RoundTrips: 2, Plus: 50 * time.Millisecond, AtLeast: 200 * time.Millisecond}

const (
	// besidePut is what an append may take beyond its put and its wait for a flush: for the slots before it, and for a hop.
	besidePut = 50 * time.Millisecond
	// Work is judged in spans, of which lateSpans make one target time. A window shrinks after that many late ones in a row.
	lateSpans = 4
	// A run of them ends only with a span that has seen this part of what is under way. Or a few small pieces that overtake would speak for the large ones.
	sampleDivisor = 8
	// It opens wide again after calmSpans in a row that were timely, and in which it held nothing back.
	calmSpans = 32
	// mostGain is the factor by which it can grow or shrink in one round trip.
	mostGain = 2
	// Work that is late even by itself is allowed the time of its transfer, at slowestBytesPerSecond or more, up to longestTransfer.
	slowestBytesPerSecond, longestTransfer = 250e3, 2 * time.Second
)

// PutTarget is how long a segment's put may take before it is late. It follows the store, so a slow store makes nothing late.
func (b *Budget) PutTarget() time.Duration {
	if b == nil {
		return math.MaxInt64
	}
	return putTarget(b.spender.Health())
}

// putTarget allows for refusals while the store rations requests. Smaller segments would only need more of those.
func putTarget(health store.Health) time.Duration {
	target := timelyPut.At(max(health.Latency, health.LatestLatency))
	if health.Rationed && health.Throttling {
		return target + longestTransfer
	}
	return target
}

// Target is the same for an append. It is longer, so a lane mends its puts before any gate admits less.
func (b *Budget) Target() time.Duration {
	health := b.spender.Health()
	return putTarget(health) + besidePut + 2*max(b.interval, min(b.interval*dearness(health), maxBudgetWait))
}

// A Window is a node's one answer to late appends: how many bytes may be under way, for each to be done within a target time.
// It is wide open until most work has been late for a while. Then it settles at what gets done in the target time, whether
// the bottleneck is a processor, a link or another node. That is more than twice what full speed needs.
//
// A stall is not a queue. The victims of a takeover, a pause or a straggling put are all done at once, in a span or two,
// and the work behind them is timely. Time in which nothing is done counts for nothing.
//
// Nor is a transfer a queue. If work is still late when the window is at its least, admitting less cannot mend it, and the target allows for it.
//
// It is not safe for concurrent use.
type Window struct {
	targetNow func() time.Duration
	least     float64
	// bytes is infinite while it is wide open. roomyAt is when it was last above its least.
	bytes   float64
	roomyAt time.Duration
	// transfer is allowed beyond the target.
	transfer time.Duration

	// These are of the present span. lateness is the bytes that were late, less those that were not.
	// slowness is the same without the allowance for transfers.
	target, began            time.Duration
	seen, lateness, slowness int64
	filled                   bool
	// late and calm count the spans in a row before it.
	late, calm int
}

// NewWindow takes the size that it never falls below, and [Budget.Target] or the like.
func NewWindow(leastBytes int64, target func() time.Duration) *Window {
	return &Window{targetNow: target, least: float64(max(leastBytes, 1)), bytes: math.Inf(1)}
}

// Open reports whether it holds nothing back, however much is under way.
func (w *Window) Open() bool { return math.IsInf(w.bytes, 1) }

// Bytes is its size. More may begin while less is under way, so the last to begin can overshoot it.
func (w *Window) Bytes() int64 {
	if w.Open() {
		return math.MaxInt64
	}
	return int64(w.bytes)
}

// Target is as of the last work that was done.
func (w *Window) Target() time.Duration { return w.target }

// Late reports whether most work has been late for longer than a stall's victims take to be done.
func (w *Window) Late() bool { return w.late >= lateSpans/2 && w.lateness > 0 }

// Done learns how long some of the bytes that were under way have taken.
func (w *Window) Done(now, took time.Duration, bytes, underWay int64) {
	if now-w.began >= w.target/lateSpans && (w.late == 0 || w.lateness > 0 || w.seen >= underWay/sampleDivisor) {
		w.nextSpan(now, underWay)
	}
	if w.bytes > w.least {
		w.roomyAt = now
	} else if now-took >= w.roomyAt {
		w.transfer = min(took, store.TransferTime(bytes, slowestBytesPerSecond), longestTransfer)
	}
	w.seen, w.filled = w.seen+bytes, w.filled || underWay >= w.Bytes()
	w.lateness += vote(took-w.transfer > w.target, bytes)
	w.slowness += vote(took > w.target, bytes)
	// Over one round trip, this multiplies the window by the gain. One that is mostly unused does not grow.
	gain := (w.target.Seconds() + w.transfer.Seconds()) / max(took, 1).Seconds()
	if gain > 1 && mostGain*float64(underWay) >= w.bytes || gain < 1 && w.late >= lateSpans {
		w.bytes = max(w.bytes+float64(bytes)*(min(max(gain, 1.0/mostGain), mostGain)-1), w.least)
	}
}

// HeldBack says that work waits elsewhere, so the present span is no reason to open wide.
func (w *Window) HeldBack() { w.filled = true }

func vote(yes bool, bytes int64) int64 {
	if yes {
		return bytes
	}
	return -bytes
}

func (w *Window) nextSpan(now time.Duration, underWay int64) {
	switch {
	case w.lateness > 0:
		w.late, w.calm = w.late+1, 0
	case w.filled || w.slowness > 0:
		w.late, w.calm = 0, 0
	default:
		w.late, w.calm = 0, w.calm+1
	}
	if w.late == lateSpans {
		w.bytes = max(min(w.bytes, float64(underWay)), w.least) // the part that was not in use has never been tried
	} else if w.calm == calmSpans {
		w.bytes, w.transfer = math.Inf(1), 0
	}
	w.target, w.began, w.seen, w.lateness, w.slowness, w.filled = w.targetNow(), now, 0, 0, 0, false
}
