package lane

import (
	"sync"
	"time"

	"driftlog/internal/budget"
	"driftlog/internal/chain"
	"driftlog/internal/producers"
	"driftlog/internal/store"
)

// A Shell is all that an owner needs of the world. A node has one, and so has the simulator.
type Shell interface {
	// The lock guards the owner.
	sync.Locker

	// These are called with it held.

	// Now is the time since the epoch began, on a clock that does not go back.
	Now() time.Duration
	// SetTimer has [Stepper.Wake] called after so long, instead of when it last said.
	SetTimer(time.Duration)
	// Stepped sees each step's effects before any reader can see the state that they led to.
	Stepped(Effects)
	// Overflowing reports whether appends must wait for chores to make room.
	Overflowing() bool
	// AwaitRoom returns at once, and has [Stepper.Resume] called when they need not.
	AwaitRoom()

	// These are called without it, and must not wait.

	// Send has the store decide a request.
	Send(r store.Request, decided func(store.Result))
	// Recall has the store answer, and then gives the answer to [Owner.Recalled].
	Recall(*producers.Recall)
	// Deliver tells of commits, outcomes and the end: in order, one call at a time.
	Deliver(Effects)
}

// A Stepper gives an Owner its events, and has a Shell carry out what follows from them. Callers
// step on their own goroutines, so an append waits in no queue.
type Stepper struct {
	owner  *Owner
	shell  Shell
	budget *budget.Budget
	// began is the budget's time when the shell's was zero.
	began time.Time

	deadline time.Duration // that the timer is set for
	// lastCommit is when a segment was last committed.
	lastCommit time.Duration
	// undelivered are effects that wait for whoever is delivering, so that they stay in order.
	undelivered []Effects
	delivering  bool
}

// NewStepper returns one that takes events at once, but delivers nothing until Start.
func NewStepper(owner *Owner, shell Shell, budget *budget.Budget, began time.Time) *Stepper {
	return &Stepper{owner: owner, shell: shell, budget: budget, began: began, deadline: Never, delivering: true}
}

// Start is called once.
func (s *Stepper) Start() { s.deliverAll() }

// Wake is for the shell's timer.
func (s *Stepper) Wake() { s.Step(func(*Owner) { s.deadline = Never }) }

// Append is [Owner.Append] for each element. It throttles the owner if its shell is out of room.
func (s *Stepper) Append(appends []*Append) { s.Step(func(o *Owner) { s.admit(o, appends) }) }

// Resume ends a throttle, for as many of the waiting appends as there is room for.
func (s *Stepper) Resume() { s.Step(func(o *Owner) { s.admit(o, o.unpark()) }) }

// admit asks about room again as it takes some, since the appends may be all that a node has in flight.
func (s *Stepper) admit(o *Owner, appends []*Append) {
	asked := int64(-1)
	for _, a := range appends {
		if bytes := o.UncommittedBytes(); bytes != asked && !o.throttled && !o.Ended() {
			if asked = bytes; s.shell.Overflowing() {
				s.shell.AwaitRoom()
				o.Throttle(true)
			}
		}
		o.Append(a)
	}
}

// Step gives the owner one event, and carries out what follows from it.
func (s *Stepper) Step(event func(*Owner)) {
	s.shell.Lock()
	event(s.owner)
	effects := s.settle(s.shell.Now())
	s.shell.Stepped(effects)
	if len(effects.Commits)+len(effects.Outcomes) > 0 || effects.End != nil {
		s.undelivered = append(s.undelivered, effects)
	}
	deliver := len(s.undelivered) > 0 && !s.delivering
	s.delivering = s.delivering || deliver
	s.shell.Unlock()

	for _, r := range effects.Requests {
		s.shell.Send(r.Request, func(result store.Result) {
			s.Step(func(o *Owner) { o.Decided(r, result) })
		})
	}
	for _, r := range effects.Recalls {
		s.shell.Recall(r)
	}
	if deliver {
		s.deliverAll()
	}
}

// settle does what is due, pays for it, and sets the timer for what is not due yet.
func (s *Stepper) settle(now time.Duration) Effects {
	s.owner.Tick(now)
	effects := s.owner.Effects()
	for i := range effects.Requests {
		if r := &effects.Requests[i]; r.Op == store.Claim {
			var wait time.Duration
			r.Paired, wait = s.budget.Spend(s.began.Add(now), s.flushOf(r, now))
			s.owner.Defer(now + wait)
		}
	}
	if deadline := s.owner.Deadline(); deadline < s.deadline {
		s.deadline = deadline
		s.shell.SetTimer(deadline - now)
	}
	if len(effects.Commits) > 0 {
		s.lastCommit = now
	}
	return effects
}

// flushOf describes a put that is about to be sent.
func (s *Stepper) flushOf(r *chain.Request, now time.Duration) budget.Flush {
	flush := budget.Flush{Bytes: len(r.Body[1]), Waiters: r.Waiters, Idle: Never}
	if r.Segment != nil {
		flush.Records = len(r.Segment.ShardRecords)
	}
	if alone := s.owner.Drafting().Slot == s.owner.state.Next.Slot+1; alone {
		flush.Idle = now - s.lastCommit
	}
	return flush
}

func (s *Stepper) deliverAll() {
	for {
		s.shell.Lock()
		queue := s.undelivered
		s.undelivered, s.delivering = nil, len(queue) > 0
		s.shell.Unlock()
		if len(queue) == 0 {
			return
		}
		for _, effects := range queue {
			s.shell.Deliver(effects)
		}
	}
}
