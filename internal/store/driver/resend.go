package driver

import (
	"cmp"
	"time"

	"driftlog/internal/store"
)

// easeTime is how long a node holds back after a sign that the store has too much to do: it sends no twins, and its pace stays level.
const easeTime = time.Second

// lostAttempt is when one times out, by the 90th percentile for its size and direction. That only sends another beside it, so it need not be generous.
var lostAttempt = store.Wait{RoundTrips: 4, AtLeast: time.Second}

const (
	// Each answer earns a tenth of a twin. The savings cover a full window of flushes.
	twinsPerAnswer = 0.1
	maxSavedTwins  = 64

	// Large requests that are slow one after another share a full link, or a store that is slow with every byte. A second attempt would only add to that,
	// and the first cannot be seen to move once buffers on the way have taken it. So for easeTime they get no twin,
	// and for crowdedWait those that can wait are given as long before they count as lost. A pack of full size always is.
	crowdedAfter, crowdedWait = 3, 10 * time.Second

	// For work that can wait, the timeout doubles each time.
	maxDoublings = 5
	// While nothing is answered, one attempt goes out this often; large ones less often.
	scoutInterval       = 100 * time.Millisecond
	scoutBytesPerSecond = 10e6
)

// A reason is why an attempt is sent.
type reason uint8

const (
	needed  reason = iota // it is the first, or the last one was answered
	twin                  // the last one is late
	timeout               // the last one is presumed lost
	scout                 // nothing is being answered, and this one looks for the end of that
	atOnce                // it leaves together with one that is needed
	reasons
)

// A resender decides when a request that has no answer is worth another attempt. It is pure.
//
// An attempt is overtaken once one that was sent after it has been answered. Then the store works
// and this attempt is unlucky, so another is likely to help. Until then the store may be slow or
// down, and resending everything would only bury it: all waiting requests share one trickle of
// scouts. The first scout to be answered overtakes them all, which ends an outage of any length
// within a few round trips.
type resender struct {
	policy     store.TwinPolicy
	latencies  [directions]latencies
	overtaken  [directions]instant // attempts sent before this are
	nextScout  [directions]instant
	spentTwins float64
	twinsFrom  instant
	// aloneUntil is when a put-if-absent may have twins again, after some have kept each other from winning.
	aloneUntil instant
	// slowInARow counts large attempts, and crowdedAt is when that was last enough, or 0.
	slowInARow [directions]int
	crowdedAt  [directions]instant
	// recoveredAt is when small requests last showed the end of a slow spell. Large ones are too few to show it as soon.
	recoveredAt instant
}

// An unanswered is a request's newest attempt.
type unanswered struct {
	op    store.Op
	class store.Class
	size  int64
	sent  instant
	// previous is when the attempt that this one backs up was sent, if any. That it has been
	// overtaken is proof enough that the store works.
	previous instant
	// resent counts the request's attempts by their reason.
	resent [reasons]int
}

// twinCredit is how much of the savings a may spend. Catching up leaves half to flushes.
func (a unanswered) twinCredit() float64 {
	switch {
	case !paced(a.class) && a.op != store.Delete:
		return maxSavedTwins
	case a.class == store.CatchUp && a.op == store.Get:
		return maxSavedTwins / 2
	}
	return 0
}

func (r *resender) answered(now instant, a unanswered) {
	if dir := directionOf(a.op); a.size < smallBytes {
		// It says nothing of bytes.
	} else if now-a.sent <= 2*r.latencies[dir].guess(a.size) {
		r.slowInARow[dir] = 0
	} else if r.slowInARow[dir]++; r.slowInARow[dir] >= crowdedAfter {
		r.crowdedAt[dir] = now
	}
	latencies := &r.latencies[directionOf(a.op)]
	was := latencies.high(0)
	if latencies.add(a.size, now-a.sent); was >= lostAttempt.AtLeast && latencies.high(0) <= was/recoveryFactor {
		r.recoveredAt = now
	}
	r.overtaken[directionOf(a.op)] = max(r.overtaken[directionOf(a.op)], a.sent)
	r.spentTwins = max(0, r.spentTwins-twinsPerAnswer)
}

func (r *resender) throttled(now instant) { r.twinsFrom = now + easeTime }

func (r *resender) timeoutAt(a unanswered) instant {
	wait := lostAttempt.At(r.latencies[directionOf(a.op)].high(a.size))
	if a.class == store.Flush && a.sent < r.recoveredAt {
		// It may take as long as the store did then, and its node is now judged by what the store takes now.
		wait = min(wait, max(r.recoveredAt-a.sent, lostAttempt.AtLeast))
	}
	if paced(a.class) {
		wait <<= min(a.resent[timeout], maxDoublings)
		if at := r.crowded(a); at > 0 && a.sent < at+crowdedWait && a.op == store.Put {
			wait = max(wait, crowdedWait)
		}
	}
	return a.sent + wait
}

// crowded is when requests like a were last found to be, or 0.
func (r *resender) crowded(a unanswered) instant {
	if a.size < smallBytes {
		return 0
	}
	return r.crowdedAt[directionOf(a.op)]
}

// dueAt is the earliest that a is worth another attempt.
func (r *resender) dueAt(a unanswered) instant {
	if a.twinCredit() == 0 || r.policy == store.TwinsNone || a.op == store.Claim && a.sent < r.aloneUntil {
		return r.timeoutAt(a)
	}
	late := store.Late.At(r.latencies[directionOf(a.op)].high(a.size))
	// After two twins, the request is more likely large or stuck than unlucky.
	late <<= min(max(a.resent[twin]-1, 0), maxDoublings)
	if at := r.crowded(a); at > 0 {
		late = max(late, at+easeTime-a.sent)
	}
	return min(max(a.sent+late, r.twinsFrom), r.timeoutAt(a))
}

// resend reports whether to send another attempt now, and charges it to its budget.
func (r *resender) resend(now instant, a unanswered) (reason, bool) {
	overtaken := cmp.Or(a.previous, a.sent) < r.overtaken[directionOf(a.op)]
	switch {
	case now < r.dueAt(a):
		return 0, false
	case overtaken && now >= r.timeoutAt(a):
		return timeout, true
	case overtaken && r.spentTwins+1 <= a.twinCredit():
		r.spentTwins++
		return twin, true
	case !overtaken && now >= r.nextScout[directionOf(a.op)]:
		gap := min(max(scoutInterval, store.TransferTime(a.size, scoutBytesPerSecond)), lostAttempt.AtLeast)
		r.nextScout[directionOf(a.op)] = now + gap
		return scout, true
	}
	return 0, false
}
