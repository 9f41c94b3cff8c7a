package driver

import (
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/store"
)

// S3 may answer 409 to a put-if-absent that overlaps another, and promises no winner among them.
// This file sees to it that one of them comes to be alone. See journal/bugs/all-racers-get-409.md.

// maxSpread is the most, in the times that one put takes, over which the retries of overlapping puts are spread.
const maxSpread = 8

// awaitRival takes an [store.ErrOverlap], and reports whether the job has another put under way. That is then waited for: it has
// probably won, and a third could only spoil it. If none is left, all its twins have lost, so the node does without them for a while.
func (f *job) awaitRival(failed *attempt) bool {
	f.overlaps++
	rival := slices.IndexFunc(f.attempts, func(a *attempt) bool { return a.kind == store.Send && a.sent >= f.neededAt })
	if rival >= 0 && f.awaited == failed {
		f.awaited = f.attempts[rival]
	}
	if rival < 0 && f.overlaps > 1 {
		f.driver.locked(func(now instant) { f.driver.resender.aloneUntil = now + store.RetryLater })
	}
	return rival >= 0 && f.putsIfAbsent()
}

func (d *Driver) claimsAlone() (alone bool) {
	d.locked(func(now instant) { alone = now < d.resender.aloneUntil })
	return alone
}

// untilAlone is the wait of a put that has met others' more than once. Waits that are shorter than a put would have them meet again.
func (f *job) untilAlone(failed *attempt) time.Duration {
	took := min(max(failed.answeredAt-failed.sent, time.Millisecond), MaxBackoff)
	return rand.N(min(took<<min(f.failures, maxDoublings), maxSpread*took))
}
