package driver

import (
	"math/bits"
	"slices"
	"time"

	"driftlog/internal/store"
)

const (
	// latencySamples is few enough to follow a change within seconds, and enough that the 90th
	// percentile of a 30-150 ms store wanders by only 5 ms.
	latencySamples = 64
	// With fewer samples than this, the slowest so far says little about the next.
	trustedSamples = 16
	// So many answers in a row, each so many times quicker than usual, end a slow spell. Its
	// samples are dropped, or a quiet node would go by them for a minute.
	recoverySamples = 6
	recoveryFactor  = 4
	// assumedLatency is used before the first answer.
	assumedLatency = 250 * time.Millisecond
	// assumedBytesPerSecond is about half of what S3 gives a connection.
	assumedBytesPerSecond = 50e6

	smallBytes = 128 << 10
	// Above smallBytes there is a band for each doubling, and the last is for gets of whole objects.
	sizeBands = 14
)

// latencies knows how long the store has lately taken to answer, by the size of the request.
type latencies struct{ bands [sizeBands]latencyBand }

type latencyBand struct {
	recent []time.Duration // oldest first
	high   time.Duration
}

func bandOf(size int64) int {
	if size == store.UnknownSize {
		return sizeBands - 1
	}
	return min(bits.Len64(uint64(size/smallBytes)), sizeBands-2)
}

func (l *latencies) add(size int64, took time.Duration) { l.bands[bandOf(size)].add(took) }

func (b *latencyBand) add(took time.Duration) {
	if len(b.recent) == latencySamples {
		b.keepLast(latencySamples - 1)
	}
	b.recent = append(b.recent, took)
	if n := len(b.recent); n > recoverySamples && slices.Max(b.recent[n-recoverySamples:]) < b.high/recoveryFactor {
		b.keepLast(recoverySamples)
	}
	var scratch [latencySamples]time.Duration
	sorted := append(scratch[:0], b.recent...)
	slices.Sort(sorted)
	b.high = sorted[len(sorted)*9/10]
}

// latest is the lesser of the last two samples, so that one straggler does not show in it.
func (b *latencyBand) latest() time.Duration {
	if len(b.recent) < 2 {
		return 0
	}
	return slices.Min(b.recent[len(b.recent)-2:])
}

func (b *latencyBand) keepLast(n int) { b.recent = slices.Delete(b.recent, 0, len(b.recent)-n) }

// high is the 90th percentile for a size. A higher one would be set by the very tail that twins
// are there to cut. Where samples are few it is a cautious guess.
func (l *latencies) high(size int64) time.Duration {
	b := &l.bands[bandOf(size)]
	switch {
	case len(b.recent) >= trustedSamples:
		return b.high
	case bandOf(size) == 0:
		return max(b.high, assumedLatency)
	}
	return max(b.high, l.guess(size))
}

// guess is what a size should take, by what small requests do.
func (l *latencies) guess(size int64) time.Duration {
	return l.high(0) + store.TransferTime(size, assumedBytesPerSecond)
}
