package store

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// latencySamples is few enough to follow a change within seconds, and enough that the 90th
	// percentile of a 30-150 ms store wanders by only 5 ms.
	latencySamples = 64
	// With fewer samples than this, the slowest so far says little about the next.
	trustedSamples = 16
	// assumedLatency stands in before the first answer.
	assumedLatency = 250 * time.Millisecond
	// assumedBytesPerSecond is about half of what S3 gives a connection.
	assumedBytesPerSecond = 50e6

	smallBytes = 128 << 10
	// Above smallBytes there is a band for each doubling, and the last is for gets of whole objects.
	sizeBands   = 14
	unknownSize = -1
)

// latencies knows how long the store has lately taken to answer, by the size of the request.
type latencies struct{ bands [sizeBands]latencyBand }

type latencyBand struct {
	recent [latencySamples]time.Duration // a ring
	count  int
	high   time.Duration
}

func bandOf(size int64) int {
	if size == unknownSize {
		return sizeBands - 1
	}
	return min(bits.Len64(uint64(size/smallBytes)), sizeBands-2)
}

func (l *latencies) add(size int64, took time.Duration) {
	b := &l.bands[bandOf(size)]
	b.recent[b.count%latencySamples] = took
	b.count++
	ring := b.recent
	sorted := ring[:min(b.count, latencySamples)]
	slices.Sort(sorted)
	b.high = sorted[len(sorted)*9/10]
}

// high is the 90th percentile for a size. A higher one would be set by the very tail that twins
// are there to cut. Where samples are few it is a cautious guess.
func (l *latencies) high(size int64) time.Duration {
	b := &l.bands[bandOf(size)]
	switch {
	case b.count >= trustedSamples:
		return b.high
	case bandOf(size) == 0:
		return max(b.high, assumedLatency)
	}
	return max(b.high, l.high(0)+transferTime(size, assumedBytesPerSecond))
}

func transferTime(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(max(size, 0)) / bytesPerSecond * float64(time.Second))
}
