package driver

import (
	"slices"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const classes = store.Collect + 1

// maxRequests is how many requests of a class may be under way. A connection carries one attempt
// at a time, so it also bounds the class's connections. Flush has no limit, and never waits.
var maxRequests = [classes]int{store.Live: 256, store.Pack: 64, store.CatchUp: 64, store.Collect: 4}

// weights share out the pace among the classes that are paced. They are not strict priorities,
// so that no class starves.
var weights = [classes]int{store.Pack: 16, store.CatchUp: 8, store.Collect: 1}

// minPackRate is what packing gets whatever the pace. Appends wait if it falls behind, and a new
// owner must read segments back about as fast as it writes others. The 503s that this causes
// make catch-up give way on the other nodes too, which weights cannot.
const minPackRate = 40.0

func paced(c store.Class) bool { return weights[c] > 0 }

// A scheduler says which of the attempts that wait for their turn to send next. It is pure.
// All paced classes keep to the pacer, and catching up to the window too.
// A waiter is whatever the caller knows an attempt by.
type scheduler[W comparable] struct {
	pacer  pacer
	window window
	queues [classes][]queued[W]
	// catchingUp are those that have had their turn, and hold part of the window.
	catchingUp map[W]turn
	owed       [classes]int // for a smooth weighted round robin
	// packDue is when packing will have had less than minPackRate.
	packDue instant
}

type queued[W any] struct {
	waiter W
	size   int64
}

type turn struct {
	size int64
	at   instant
}

func newScheduler[W comparable]() scheduler[W] {
	return scheduler[W]{pacer: newPacer(), window: newWindow(), catchingUp: map[W]turn{}}
}

func (s *scheduler[W]) advance(now instant) {
	s.pacer.advance(now)
	s.window.advance(now)
}

func (s *scheduler[W]) enqueue(c store.Class, waiter W, size int64) {
	if s.endTurn(waiter); size == store.UnknownSize {
		size = usualObjectBytes
	}
	s.queues[c] = append(s.queues[c], queued[W]{waiter, size})
}

func (s *scheduler[W]) endTurn(waiter W) {
	if t, held := s.catchingUp[waiter]; held {
		s.window.leave(t.size, t.at)
		delete(s.catchingUp, waiter)
	}
}

// withdraw is for a waiter that is done, whether or not it has had its turn.
func (s *scheduler[W]) withdraw(c store.Class, waiter W) {
	s.endTurn(waiter)
	s.queues[c] = slices.DeleteFunc(s.queues[c], func(q queued[W]) bool { return q.waiter == waiter })
}

func (s *scheduler[W]) idle() bool {
	return !slices.ContainsFunc(s.queues[:], func(queue []queued[W]) bool { return len(queue) > 0 })
}

// ready reports whether a class has an attempt that waits only for the pacer.
func (s *scheduler[W]) ready(c store.Class) bool {
	return len(s.queues[c]) > 0 && (c != store.CatchUp || s.window.admits(s.queues[c][0].size))
}

func (s *scheduler[W]) anyReady() bool {
	return s.ready(store.Pack) || s.ready(store.CatchUp) || s.ready(store.Collect)
}

// dispatch returns the waiters whose turn has come.
func (s *scheduler[W]) dispatch(now instant) (dispatchd []W) {
	s.advance(now)
	for n := s.pacer.allowance(); n > 0 && s.anyReady(); n-- {
		dispatchd = append(dispatchd, s.dequeue(s.nextClass(), now))
		s.pacer.take()
	}
	if s.ready(store.Pack) && now >= s.packDue {
		dispatchd = append(dispatchd, s.dequeue(store.Pack, now))
	}
	return dispatchd
}

func (s *scheduler[W]) dequeue(c store.Class, now instant) W {
	next := s.queues[c][0]
	s.queues[c] = slices.Delete(s.queues[c], 0, 1)
	switch c {
	case store.Pack:
		const interval = time.Second / minPackRate
		s.packDue = min(max(s.packDue, now-interval)+interval, now+volleySize*interval)
	case store.CatchUp:
		s.window.enter(next.size)
		s.catchingUp[next.waiter] = turn{next.size, now}
	}
	return next.waiter
}

// wait is about how long it is until release has something to return.
func (s *scheduler[W]) wait(now instant) time.Duration {
	switch {
	case s.ready(store.Pack):
		return min(s.pacer.wait(), s.packDue-now)
	case !s.anyReady():
		return timing.Tick / 5 // or until a get ends
	}
	return s.pacer.wait()
}

func (s *scheduler[W]) nextClass() (next store.Class) {
	total := 0
	for c := range classes {
		if !s.ready(c) {
			continue
		}
		s.owed[c] += weights[c]
		if total == 0 || s.owed[c] > s.owed[next] {
			next = c
		}
		total += weights[c]
	}
	s.owed[next] -= total
	return next
}
