package driver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"driftlog/internal/store"
)

// The figures behind these are in journal/catching-up-on-a-full-network.md.
const (
	// The window starts at startWindowBytes, and returns there when it is not used.
	startWindowBytes, minWindowBytes = 8 << 20, 256 << 10
	// maxRest keeps every reader of old data moving, however late flushes are.
	maxRest = time.Second
	// usualObjectBytes is charged for a get of unknown size, which is of a segment.
	usualObjectBytes = 256 << 10

	// Flushes are judged in rounds, by the latency that three in four of a round keep to. A tail
	// of slow requests hardly moves that, and a queue moves it at once.
	roundLength = 16
	// A round is late at this percentage of the usual, but never within the floor of [store.Late].
	lateRoundPercent = 130
	// The usual is taken over usualRounds. Until there have been firstRounds, any round counts.
	firstRounds, usualRounds = 6, 64

	// A late round multiplies the window by windowCut. It then grows by creepGrowth of itself
	// a second, and that doubles every creepDoubling.
	windowCut     = 0.7
	creepGrowth   = 0.04
	creepDoubling = 3 * time.Second
)

// A window finds how many bytes catching up may have on their way from the store. It is pure.
//
// A full network sends no 503, whether it is the node's or the store's, and whether the bytes are
// on their way in or on their way to readers. It only makes flushes late. So that is the signal.
// It takes half a second to come, in which a rate that is too high builds a queue without limit,
// and a window that is too large only one of its own size.
type window struct {
	now      instant
	bytes    float64
	inFlight int64
	peak     float64 // of inFlight, fading
	// restUntil follows a get that was larger than the window, and makes up for that.
	restUntil instant
	cutAt     instant

	round  []time.Duration
	usual  time.Duration
	rounds int
}

func newWindow() window { return window{bytes: startWindowBytes, cutAt: -calmAfter} }

func (w *window) advance(now instant) {
	elapsed := now - w.now
	w.now = now
	w.peak = max(w.peak*fade(elapsed, easeTime), float64(w.inFlight))
	growth := min(creepGrowth*math.Exp2((now-w.cutAt).Seconds()/creepDoubling.Seconds()), climbGrowth)
	w.bytes = min(w.bytes*math.Exp(growth*elapsed.Seconds()), max(startWindowBytes, headroom*w.peak))
}

func (w *window) admits(size int64) bool {
	return w.now >= w.restUntil && (w.inFlight == 0 || float64(w.inFlight+size) <= w.bytes)
}

func (w *window) enter(size int64) { w.inFlight += size }

func (w *window) leave(size int64, entered instant) {
	w.inFlight -= size
	if excess := float64(size)/w.bytes - 1; excess > 0 {
		w.restUntil = w.now + min(time.Duration(excess*float64(w.now-entered)), maxRest)
	}
}

// flushed learns from a flush that the store has answered.
func (w *window) flushed(sent instant) {
	if sent < w.cutAt {
		return // the last cut could not help it
	}
	if w.round = append(w.round, w.now-sent); len(w.round) < roundLength {
		return
	}
	slices.Sort(w.round)
	latency := w.round[roundLength*3/4-1]
	w.round = w.round[:0]
	w.judge(latency)
}

// judge learns what is usual only from rounds that catching up cannot have slowed, or a standing
// queue would become usual. So a store that is slower for good first shuts the window, and then opens it.
func (w *window) judge(latency time.Duration) {
	inUse, shut := w.peak > minWindowBytes/2, w.bytes < 2*minWindowBytes
	if inUse && w.rounds > 0 && latency > lateAfter(w.usual) {
		w.bytes, w.cutAt = max(w.bytes*windowCut, minWindowBytes), w.now
	}
	if !inUse || shut || w.rounds < firstRounds || lateAfter(lateAfter(latency)) < w.usual {
		w.rounds = min(w.rounds+1, usualRounds)
		w.usual += (min(latency, 2*lateAfter(cmp.Or(w.usual, latency))) - w.usual) / time.Duration(w.rounds)
	}
}

func lateAfter(usual time.Duration) time.Duration {
	return max(usual*lateRoundPercent/100, usual+store.Late.AtLeast)
}
