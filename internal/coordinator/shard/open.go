package shard

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

// An openShard joins a shard's machines to its chain, for one epoch.
type openShard struct {
	id    format.Shard
	chain Chain
	host  *Host

	mu         sync.Mutex
	contents   *contents // nil once closed
	lastTicket Ticket
	waiting    map[Ticket]*waiter
	// The chain must get the steps in order, yet may call back before it returns, so it cannot be
	// called under mu. Steps queue in outbox, and one goroutine at a time passes them on.
	outbox   []output
	draining bool
	lastStep step
	closed   atomic.Bool

	// verdicts wait here, in the chain's order, while mu is taken.
	verdictsMu sync.Mutex
	verdicts   []verdict
}

// A verdict is the chain's answer to a step.
type verdict struct {
	step       step
	held       []Reply
	afterwards []func()
	err        error
}

// A step numbers a call to the chain.
type step uint64

const stepToCome step = math.MaxUint64

// A waiter is a request that has no answer yet, and the step that holds it.
type waiter struct {
	reply chan<- Reply
	step  step
}

// handle also returns the answer, if that has only the store to wait for. The reply then comes without it,
// so that an outage does not keep the answers of all who have given up.
func (s *openShard) handle(tenant int, apply func(Machine, Ticket) error) (_ <-chan Reply, held any) {
	reply := make(chan Reply, 1)
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.contents
	if c == nil {
		reply <- Reply{Err: kerr.NotCoordinator}
		return reply, nil
	}
	s.lastTicket++
	c.backlog, c.putOff = s.host.backlog(), false
	s.waiting[s.lastTicket] = &waiter{reply, stepToCome}
	if err := apply(c.machines[tenant], s.lastTicket); err != nil {
		c.out.held = append(c.out.held, Reply{Ticket: s.lastTicket, Err: err})
	}
	if i := slices.IndexFunc(c.out.held, func(r Reply) bool { return r.Ticket == s.lastTicket }); i >= 0 {
		held, c.out.held[i].Answer = c.out.held[i].Answer, nil
	}
	s.carryOut(c.takeOutput())
	return reply, held
}

func (s *openShard) tell(tenant int, apply func(Machine)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.contents; c != nil {
		c.backlog = s.host.backlog()
		apply(c.machines[tenant])
		s.carryOut(c.takeOutput())
	}
}

// inspect does nothing once the shard is closed.
func (s *openShard) inspect(look func(*contents)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.contents != nil {
		look(s.contents)
	}
}

// tick also gives the shard its share of what the node has to spare, until the next.
func (s *openShard) tick(now Time, spareBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.contents; c != nil {
		c.shareBytes = min(max(c.bytes+spareBytes, c.room.ownBytes()), MaxBytes)
		for _, machine := range c.machines {
			machine.Tick(now)
		}
		s.carryOut(c.takeOutput())
	}
}

// carryOut is called with mu held, and lets go of it around each call to the chain.
func (s *openShard) carryOut(out output) {
	s.send(out.soft)
	if len(out.records) > 0 || len(out.held) > 0 || len(out.afterwards) > 0 {
		s.outbox = append(s.outbox, out)
		s.host.uncommittedBytes.Add(out.bytes()) // from now, since a crowd of requests can fill the outbox faster than it drains
	}
	if s.draining {
		return
	}
	s.draining = true
	for s.heedVerdicts(); len(s.outbox) > 0; s.heedVerdicts() { // no step may follow one that is known to have failed
		next := s.outbox[0]
		s.outbox[0], s.outbox = output{}, s.outbox[1:]
		step := s.beginStep(next.held)
		s.mu.Unlock()
		s.submit(step, next)
		s.mu.Lock()
	}
	s.draining = false
}

func (s *openShard) beginStep(held []Reply) step {
	s.lastStep++
	for _, reply := range held {
		if w := s.waiting[reply.Ticket]; w != nil {
			w.step = s.lastStep
		}
	}
	return s.lastStep
}

func (s *openShard) submit(step step, out output) {
	bytes := out.bytes()
	done := func(err error) {
		s.host.uncommittedBytes.Add(-bytes)
		s.hear(verdict{step, out.held, out.afterwards, err})
	}
	if len(out.records) > 0 {
		s.chain.Write(out.records, done)
	} else {
		s.chain.Confirm(s.id, done)
	}
}

// hear is called by the lane, whose appends must not wait for a machine that is busy.
func (s *openShard) hear(v verdict) {
	s.verdictsMu.Lock()
	s.verdicts = append(s.verdicts, v)
	first := len(s.verdicts) == 1
	s.verdictsMu.Unlock()
	if s.mu.TryLock() {
		s.heedVerdicts()
		s.mu.Unlock()
	} else if first { // the others are taken with it
		go func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.heedVerdicts()
		}()
	}
}

// heedVerdicts is called with mu held.
func (s *openShard) heedVerdicts() {
	s.verdictsMu.Lock()
	verdicts := s.verdicts
	s.verdicts = nil
	s.verdictsMu.Unlock()
	for _, v := range verdicts {
		if v.err != nil {
			s.closeFrom(v.step) // the machines are ahead of the store, and cannot be wound back
			continue
		}
		s.send(v.held)
		if c := s.contents; c != nil && len(v.afterwards) > 0 {
			c.awaited -= len(v.afterwards)
			for _, do := range v.afterwards {
				do()
			}
			s.send(c.takeOutput().soft)
		}
	}
}

func (s *openShard) send(replies []Reply) {
	for _, reply := range replies {
		if w := s.waiting[reply.Ticket]; w != nil { // unless close has answered it
			w.reply <- reply
			delete(s.waiting, reply.Ticket)
		}
	}
}

func (s *openShard) isOpen() bool { return !s.closed.Load() }

func (s *openShard) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heedVerdicts()
	s.closeFrom(0)
}

// closeFrom is called with mu held. It leaves earlier steps to the chain, which in a hand-over refuses new ones while it
// commits those. A client that had to repeat a stored deletion would hear that there is no such group.
func (s *openShard) closeFrom(first step) {
	s.closed.Store(true)
	for ticket, w := range s.waiting {
		if w.step >= first {
			w.reply <- Reply{Err: kerr.NotCoordinator}
			delete(s.waiting, ticket)
		}
	}
	if s.contents != nil {
		s.contents.close()
	}
	for _, out := range s.outbox {
		s.host.uncommittedBytes.Add(-out.bytes())
	}
	s.contents, s.outbox = nil, nil
}
