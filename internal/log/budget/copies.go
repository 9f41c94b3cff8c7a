package budget

import (
	"math"
	"time"

	"driftlog/internal/store"
)

// This file is the one rule that says how many copies of a flush are put at once. At one bill, each copy more makes
// the puts quicker and the flushes rarer. Which counts for more depends on the store, so the rule works out what acks
// would take with each number, from the puts that the node has measured. See journal/copies-of-puts.md.

const (
	// maxCopies is where a further one gains under 3 ms at the median, on a store of 30 to 150 ms.
	maxCopies = 6
	// minGain is what a copy must take off the median and the 99th percentile together, to be worth its bytes.
	// With cheaper puts it is less, in step with the interval.
	minGain = 8 * time.Millisecond
	// connectionBytesPerSecond is about what S3 gives one put. Rarer flushes are larger, and take longer by that.
	connectionBytesPerSecond = 90e6
	// slotsAhead bounds how many earlier slots an ack is taken to wait for.
	slotsAhead = 64
)

// A choice is all that the number of copies depends on.
type choice struct {
	puts *store.PutProfile
	// perPut is how often the lane can pay for one, and interval the least time between its flushes.
	perPut, interval time.Duration
	bytesPerSecond   float64
}

// gap is the time between flushes of so many copies.
func (c choice) gap(copies int) time.Duration { return max(c.interval, time.Duration(copies)*c.perPut) }

func (c choice) scaled(d time.Duration) time.Duration {
	return max(d*min(c.interval, amazonInterval)/amazonInterval, time.Microsecond)
}

// best is the number with the least sum of median and 99th percentile, of those whose percentile is no worse than with one.
func (c choice) best() int {
	median, high := c.acks(1)
	best, least, limit := 1, median+high, high
	for copies := 2; copies <= maxCopies && c.gap(copies) <= maxBudgetWait; copies++ {
		median, high := c.acks(copies)
		if cost := median + high + time.Duration(copies-1)*c.scaled(minGain); cost < least && high <= limit {
			best, least = copies, cost
		}
	}
	return best
}

// acks predicts the median and the 99th percentile of the time from an append until its slot commits.
func (c choice) acks(copies int) (median, high time.Duration) {
	transfer := store.TransferTime(int64(c.bytesPerSecond*c.gap(copies).Seconds()), connectionBytesPerSecond)
	return c.quantile(copies, 0.5) + transfer, c.quantile(copies, 0.99) + transfer
}

func (c choice) quantile(copies int, share float64) time.Duration {
	low, high := time.Duration(0), c.puts.Took[len(c.puts.Took)-1]+c.gap(copies)
	for high-low > c.scaled(time.Millisecond/2) {
		if middle := (low + high) / 2; c.committedWithin(copies, middle) < share {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}

// committedWithin is the share of appends that commit so soon. One waits for its flush, for its own slot, and for all before that.
func (c choice) committedWithin(copies int, d time.Duration) (share float64) {
	const arrivals, certain = 8, 1e-5
	gap := c.gap(copies)
	for i := range time.Duration(arrivals) {
		all, age := 1.0, d-gap*(2*i+1)/(2*arrivals)
		for slot := 0; slot < slotsAhead && all > certain; slot, age = slot+1, age+gap {
			undecided := c.undecidedAfter(copies, age)
			if all *= 1 - undecided; undecided < certain {
				break
			}
		}
		share += all / arrivals
	}
	return share
}

// undecidedAfter is the chance that a flush has not been won by then, with the twin that it gets once it is late.
func (c choice) undecidedAfter(copies int, age time.Duration) float64 {
	p := c.puts
	undecided := math.Pow(p.Slower(age), 1+p.CopyWorth*float64(copies-1))
	if late := store.Late.At(p.Took[len(p.Took)*9/10]); age > late && undecided > 0 {
		undecided *= math.Pow(p.Slower(age-late), p.CopyWorth)
	}
	return undecided
}
