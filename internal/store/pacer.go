package store

import (
	"math"
	"time"
)

// Rates are in requests a second.
var (
	// The pace starts at startRate, and returns there when it is not used.
	startRate = 32.0
	// minRate keeps packing and collection going under any throttle.
	minRate = 2.0
	// The pace is never more than headroom times what was sent over the last meterTime.
	headroom  = 2.0
	meterTime = 500 * time.Millisecond

	// A 503 multiplies the pace by cutFactor, or by climbingCutFactor if it was rising fast and so
	// is well past the limit by the time that it hears. Nothing is sent for a lull, in which the
	// store's allowance builds up again, and the pace stays level for levelTime.
	cutFactor         = 0.75
	climbingCutFactor = 0.5
	lullTime          = 150 * time.Millisecond
	levelTime         = time.Second

	// Growth is the share by which the pace rises in a second. It starts at creepGrowth after
	// a cut, and doubles every growthDoubling up to climbGrowth.
	creepGrowth    = 0.003
	growthDoubling = 6 * time.Second
	climbGrowth    = 1.0
	growthCut = 16.0
	minAmbient = 0.006

	// Requests are released in volleys while 503s are recent, and may come in a burst otherwise.
	volleySize = 4.0
	calmBurst  = 8.0

	// Some 503s come whatever we send. Their share is averaged over ambientAnswers, and
	// forgotten over ambientMemory while it cannot be measured.
	ambientAnswers = 500.0
	ambientMemory  = 5 * time.Minute
	maxAmbient     = 0.05
	maxExcuses     = 4.0
)

// A pacer finds the request rate that is left over for the lower classes, from 503s alone. It is pure.
//
// The store refuses flushes as readily as anything else, so the limit must be touched seldom and
// gently. The pace drops a fifth at a 503 and creeps back over many seconds. Growth keeps
// doubling, so a throttle that has gone is left behind within a minute. Nodes need not talk:
// whichever sends most is likeliest to get the next 503.
type pacer struct {
	now    instant
	rate   float64
	tokens float64
	used   float64 // the rate at which tokens were lately taken

	cutAt instant
	firstGrowth float64
	// Below plateau the pace climbs fast, so that a spell of 503s costs no more than its first.
	plateau float64

	// ambient is the share of answers that are 503s while the lower classes send next to nothing.
	// Answers earn excuses at twice that share, and a 503 that has an excuse is not our doing.
	ambient float64
	excuses float64
}

func newPacer() pacer {
	return pacer{rate: startRate, tokens: calmBurst, cutAt: -time.Hour, firstGrowth: climbGrowth}
}

func (p *pacer) advance(now instant) {
	seconds := (now - p.now).Seconds()
	p.now = now
	p.used *= math.Exp(-seconds / meterTime.Seconds())
	p.ambient *= math.Exp(-seconds / ambientMemory.Seconds())
	p.rate = min(p.rate*math.Exp(p.growth()*seconds), max(startRate, headroom*p.used))
	if now >= p.cutAt+lullTime {
		p.tokens = min(p.tokens+p.rate*seconds, p.burst())
	}
}

func (p *pacer) growth() float64 {
	switch since := p.now - p.cutAt; {
	case since < levelTime:
		return 0
	case p.rate < p.plateau:
		return climbGrowth
	default:
		return min(p.firstGrowth*math.Exp2(float64(since)/float64(growthDoubling)), climbGrowth)
	}
}

func (p *pacer) calm() bool { return p.now-p.cutAt > time.Minute }

// burst holds a volley and what accrues while a timer is late.
func (p *pacer) burst() float64 {
	const timerSlack = 0.01 // seconds
	if p.calm() {
		return calmBurst + p.rate*timerSlack
	}
	return volleySize + p.rate*timerSlack
}

// allowance is how many requests may be sent now. Near the limit it waits for a volley: when the
// store's allowance runs low, it is then the end of a volley that finds out, and not a flush.
func (p *pacer) allowance() int {
	if p.tokens < p.threshold() {
		return 0
	}
	return int(p.tokens)
}

func (p *pacer) threshold() float64 {
	if p.calm() {
		return 1
	}
	return volleySize
}

// wait is about how long it is until there is an allowance.
func (p *pacer) wait() time.Duration {
	refill := time.Duration((p.threshold() - p.tokens) / p.rate * float64(time.Second))
	return max(refill, p.cutAt+lullTime-p.now, 0)
}

// take counts a request. One that was sent without an allowance is paid for by those after it.
func (p *pacer) take() {
	p.tokens--
	p.used += 1 / meterTime.Seconds()
}

// observe learns from the store's answer to an attempt of any class.
func (p *pacer) observe(sent instant, throttled bool) {
	if p.used <= 2*minRate && sent >= p.cutAt+lullTime {
		share := 0.0
		if throttled {
			share = 1
		}
		p.ambient = min(p.ambient+(share-p.ambient)/ambientAnswers, maxAmbient)
	}
	if p.excuses = min(p.excuses+2*p.ambient, maxExcuses); p.ambient < minAmbient {
		p.excuses = 0
	}
	switch {
	case !throttled || sent < p.cutAt+lullTime: // the last cut has yet to show
	case p.excuses >= 1:
		p.excuses--
	default:
		p.cut()
	}
}

func (p *pacer) cut() {
	growth, factor := p.growth(), cutFactor
	if growth > climbGrowth/4 {
		factor = climbingCutFactor
	}
	p.rate = max(min(p.rate, max(p.used*1.25, startRate))*factor, minRate)
	if growth > 0 {
		p.plateau = p.rate
		p.firstGrowth = max(creepGrowth, growth/growthCut)
	}
	p.cutAt, p.tokens = p.now, min(p.tokens, 0)
}
