package store

import (
	"slices"
	"time"
)

const classes = Collect + 1

// maxRequests is how many requests of a class may be under way. A connection carries one attempt
// at a time, so it also bounds the class's connections. Flush has no limit, and never waits.
var maxRequests = [classes]int{Live: 256, Pack: 64, CatchUp: 64, Collect: 4}

// weights share out the pace among the classes that are paced. They are not strict priorities,
// so that no class starves.
var weights = [classes]int{Pack: 16, CatchUp: 8, Collect: 1}

// minPackRate is what packing gets whatever the pace. Appends wait if it falls behind, and a new
// owner must read segments back about as fast as it writes others. The 503s that this causes
// make catch-up give way on the other nodes too, which weights cannot.
const minPackRate = 40.0

func (c Class) paced() bool { return weights[c] > 0 }

// A scheduler says which of the attempts that wait for their turn to send next. It is pure.
// A waiter is whatever the caller knows an attempt by.
type scheduler[W comparable] struct {
	pacer  pacer
	queues [classes][]W
	owed   [classes]int // for a smooth weighted round robin
	// packDue is when packing will have had less than minPackRate.
	packDue instant
}

func (s *scheduler[W]) enqueue(c Class, waiter W) { s.queues[c] = append(s.queues[c], waiter) }

func (s *scheduler[W]) withdraw(c Class, waiter W) {
	s.queues[c] = slices.DeleteFunc(s.queues[c], func(w W) bool { return w == waiter })
}

func (s *scheduler[W]) idle() bool {
	return !slices.ContainsFunc(s.queues[:], func(queue []W) bool { return len(queue) > 0 })
}

// release returns the waiters whose turn has come.
func (s *scheduler[W]) release(now instant) (released []W) {
	s.pacer.advance(now)
	for n := s.pacer.allowance(); n > 0 && !s.idle(); n-- {
		released = append(released, s.dequeue(s.nextClass(), now))
		s.pacer.take()
	}
	if len(s.queues[Pack]) > 0 && now >= s.packDue {
		released = append(released, s.dequeue(Pack, now))
	}
	return released
}

func (s *scheduler[W]) dequeue(c Class, now instant) W {
	if c == Pack {
		const interval = time.Second / minPackRate
		s.packDue = min(max(s.packDue, now-interval)+interval, now+volleySize*interval)
	}
	waiter := s.queues[c][0]
	s.queues[c] = slices.Delete(s.queues[c], 0, 1)
	return waiter
}

// wait is about how long it is until release has something to return.
func (s *scheduler[W]) wait(now instant) time.Duration {
	if len(s.queues[Pack]) > 0 {
		return min(s.pacer.wait(), s.packDue-now)
	}
	return s.pacer.wait()
}

func (s *scheduler[W]) nextClass() (next Class) {
	total := 0
	for c := range classes {
		if len(s.queues[c]) == 0 {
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
