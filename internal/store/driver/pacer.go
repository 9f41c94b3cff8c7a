package driver

import (
	"math"
	"time"
)

// Rates are in requests a second. The figures behind these are in journal/store-priorities.md.
const (
	// The pace starts at startRate, and returns there when it is not used.
	startRate = 32.0
	// minRate keeps packing and collection going under any throttle.
	minRate = 2.0
	// Above startRate, the pace is at most headroom times what was sent over the last meterTime.
	headroom  = 2.0
	meterTime = 500 * time.Millisecond

	// A 503 multiplies the pace by cutFactor. A pace that was climbing is well past the limit by
	// the time that it hears, and is cut deeper. Then it stays level for a while.
	cutFactor         = 0.75
	climbingCutFactor = 0.5

	// Growth is the share by which the pace rises in a second. Each cut divides it by growthCut,
	// which closes in on the limit in two or three touches, and then it doubles every growthDoubling.
	minGrowth      = 0.003
	climbGrowth    = 1.0
	growthCut      = 16
	growthDoubling = 6 * time.Second

	// For calmAfter after a cut, requests go out in volleys. Otherwise they may come in a burst.
	volleySize = 4.0
	calmBurst  = 8.0
	calmAfter  = time.Minute
)

// A pacer finds the request rate that is left over for the lower classes, from 503s alone. It is pure.
//
// The store refuses flushes as readily as anything else, so the limit must be touched seldom and
// gently. The pace drops by a quarter at a 503 and creeps back over some twenty seconds. Growth
// keeps doubling, so a throttle that has gone is left behind within a minute. Nodes need not
// talk: whichever sends most is likeliest to get the next 503.
type pacer struct {
	now    instant
	rate   float64
	tokens float64
	used   float64 // the rate at which tokens were lately taken

	cutAt       instant
	firstGrowth float64 // as of cutAt
	// plateau is the pace after the first of a series of cuts. The pace climbs fast up to there,
	// so that a long spell of 503s costs no more than a short one.
	plateau float64

	noise noise
}

func newPacer() pacer {
	return pacer{rate: startRate, tokens: calmBurst, cutAt: -calmAfter, firstGrowth: climbGrowth}
}

func (p *pacer) advance(now instant) {
	elapsed := now - p.now
	p.now = now
	p.used *= fade(elapsed, meterTime)
	p.noise.ambient *= fade(elapsed, ambientMemory)
	p.rate = min(p.rate*math.Exp(p.growth()*elapsed.Seconds()), max(startRate, headroom*p.used))
	p.tokens = min(p.tokens+p.rate*elapsed.Seconds(), p.maxTokens())
}

func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

func (p *pacer) growth() float64 {
	switch since := p.now - p.cutAt; {
	case since < easeTime:
		return 0
	case p.rate < p.plateau:
		return climbGrowth
	default:
		return min(p.firstGrowth*math.Exp2(since.Seconds()/growthDoubling.Seconds()), climbGrowth)
	}
}

func (p *pacer) calm() bool { return p.now-p.cutAt >= calmAfter }

// maxTokens leaves room for what accrues while a timer is late.
func (p *pacer) maxTokens() float64 {
	const timerSlackSeconds = 0.01
	if p.calm() {
		return calmBurst + p.rate*timerSlackSeconds
	}
	return volleySize + p.rate*timerSlackSeconds
}

// minTokens makes the volleys. When the store's own allowance runs low, it is then the end of a
// volley that finds out, and not a flush, which needs only one.
func (p *pacer) minTokens() float64 {
	if p.calm() {
		return 1
	}
	return volleySize
}

// allowance is how many requests may be sent now.
func (p *pacer) allowance() int {
	if p.tokens < p.minTokens() {
		return 0
	}
	return int(p.tokens)
}

// wait is about how long it is until there is an allowance.
func (p *pacer) wait() time.Duration {
	return time.Duration((p.minTokens() - p.tokens) / p.rate * float64(time.Second))
}

// take counts a request. One that was sent without an allowance is paid for by those after it,
// but only so far that a long outage leaves no debt.
func (p *pacer) take() {
	p.tokens = max(p.tokens-1, -calmBurst)
	p.used += 1 / meterTime.Seconds()
}

// observe learns from the store's answer to an attempt of any class.
func (p *pacer) observe(sent instant, throttled bool) {
	const belowLastTouch = 0.9 / cutFactor
	p.noise.observe(throttled, p.used <= 2*minRate, p.rate < p.plateau*belowLastTouch)
	// The last cut could not help what was sent before it. An unused pace is not to blame,
	// unless it is unused because a series of cuts is holding it down.
	inUse := p.used > minRate || p.rate < p.plateau
	if throttled && sent >= p.cutAt && inUse && !p.noise.excuse() {
		p.cut()
	}
}

func (p *pacer) cut() {
	growth, factor := p.growth(), cutFactor
	if growth > climbGrowth/4 {
		factor = climbingCutFactor
	}
	// Cutting only the part of the pace that was going unused would change nothing.
	const meterLag = 1.25
	p.rate = max(min(p.rate, max(p.used*meterLag, startRate))*factor, minRate)
	if growth > 0 {
		p.plateau, p.firstGrowth = p.rate, max(minGrowth, growth/growthCut)
	}
	p.cutAt, p.tokens = p.now, min(p.tokens, 0)
}

const (
	// The ambient share is averaged over ambientAnswers, and fades while it cannot be measured.
	ambientAnswers = 500
	ambientMemory  = 5 * time.Minute
	minAmbient     = 0.004
	maxAmbient     = 0.05
	maxExcuses     = 4
	// So many 503s in a row are no noise.
	spellLength = 4
	// strayShare is excused while the pace is safely below where it last touched the limit.
	strayShare = 0.01
)

// noise tells the 503s that would come anyway from those that the pace causes. Without it, a store
// that refuses one request in 200 at random would hold the pace at minRate. Answers earn excuses,
// and a 503 that has one causes no cut. Under a real limit, the lower classes can thereby at most
// double the share of 503s that flushes suffer without them.
type noise struct {
	ambient float64 // the share of 503s while the lower classes send next to nothing
	excuses float64
	inARow  int
}

func (n *noise) observe(throttled, paceIdle, paceSafe bool) {
	sample := 0.0
	if throttled {
		sample = 1
		n.inARow++
	} else {
		n.inARow = 0
	}
	if paceIdle {
		n.ambient = min(n.ambient+(sample-n.ambient)/ambientAnswers, maxAmbient)
	}
	switch {
	case n.inARow >= spellLength:
		n.ambient, n.excuses = 0, 0
	case n.ambient >= minAmbient:
		n.excuses = min(n.excuses+2*n.ambient, maxExcuses)
	case paceSafe:
		n.excuses = min(n.excuses+strayShare, 1)
	default:
		n.excuses = 0
	}
}

func (n *noise) excuse() bool {
	if n.excuses < 1 {
		return false
	}
	n.excuses--
	return true
}
