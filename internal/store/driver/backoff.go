package driver

import (
	"errors"
	"math/rand/v2"
	"time"

	"driftlog/internal/store"
)

// This file is how a job goes on after an attempt has failed, and so who gets a store that throttles.

// maxPressing is the most requests that a node may have undecided for a takeover's to get twins. One that
// reads hundreds of slots is itself what the store is refusing.
const maxPressing = 64

// crowd is how many requests of a class must be undecided for them to give way.
const crowd = 3

// backoff is the wait after an attempt has failed.
func (f *job) backoff(failed *attempt) time.Duration {
	longest := MaxBackoff >> max(maxDoublings-f.failures, 0)
	f.refused = errors.Is(failed.answer.Err, store.ErrThrottled)
	switch d := f.driver; {
	case f.refused && f.call.Rank == store.Routine:
		// The wait is the node's own, and no silence of the store's.
		d.locked(func(now instant) { d.silences[directionOf(failed.op)].excuse(now + 2*easeTime) })
		longest = easeTime
	case f.refused && f.givesWay():
		longest = min(MaxBackoff/2<<min(2*f.failures, maxDoublings), easeTime)
	case errors.Is(failed.answer.Err, store.ErrKeyBusy):
		longest = MaxBackoff
	case f.failures == 0:
		return 0
	case errors.Is(failed.answer.Err, store.ErrOverlap):
		return f.untilAlone(failed)
	}
	return longest/2 + rand.N(longest/2)
}

// givesWay reports whether a refused request is to leave the store to takeovers and to this node's slots, for the oldest of which its appends wait.
// What clients wait for does so only while those slots are refused too, or if it fails again among others. One that is alone costs the store little.
func (f *job) givesWay() (yes bool) {
	if f.call.Urgent || f.call.Rank == store.Takeover || f.call.Op == store.Claim && f.call.Class == store.Flush {
		return false
	}
	f.driver.locked(func(now instant) {
		inCrowd := f.failures > 0 && len(f.driver.undecided[f.call.Class]) >= crowd
		yes = paced(f.call.Class) || f.driver.ration.holds(now) || inCrowd
	})
	return yes
}

// presses reports whether the next attempt leaves with twins because the store is refusing requests. The lock is held.
func (f *job) presses(now instant) bool {
	d := f.driver
	refusing := f.refused || now < d.resender.twinsFrom
	// A store that has refused so many in a row is not just at its limit.
	return f.call.Rank == store.Takeover && refusing && f.failures <= 2*maxDoublings && d.resender.policy.AtOnce() && len(d.undecided[store.Flush]) <= maxPressing
}
