package group

import (
	"math"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

// An openShard joins a machine to its chain, for one owner's term.
type openShard struct {
	shard format.Shard
	chain Chain

	mu         sync.Mutex
	machine    *Machine // nil once closed
	lastTicket Ticket
	waiting    map[Ticket]*waiter
	// The chain must get the steps in order, yet may call back before it returns, so it cannot be
	// called under mu. Steps queue in outbox, and one goroutine at a time passes them on.
	outbox   []Output
	draining bool
	lastStep step
}

// A step numbers a call to the chain.
type step uint64

const stepToCome step = math.MaxUint64

// A waiter is a request that has no answer yet, and the step that holds it.
type waiter struct {
	reply chan<- Reply
	step  step
}

func newOpenShard(machine *Machine, chain Chain) *openShard {
	return &openShard{shard: machine.shard, chain: chain, machine: machine, waiting: map[Ticket]*waiter{}}
}

func (s *openShard) handle(request Request) <-chan Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.machine == nil {
		return notCoordinator()
	}
	reply := make(chan Reply, 1)
	s.lastTicket++
	s.waiting[s.lastTicket] = &waiter{reply, stepToCome}
	s.carryOut(s.machine.Handle(s.lastTicket, request))
	return reply
}

func (s *openShard) bytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.machine == nil {
		return 0
	}
	return s.machine.bytes
}

// tick also lets the shard grow by spareBytes, or to ownBytes, until the next.
func (s *openShard) tick(elapsed time.Duration, storeTime time.Time, version format.Version, note bool, spareBytes, ownBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.machine != nil {
		s.machine.version = version
		s.machine.maxBytes = min(max(s.machine.bytes+spareBytes, ownBytes), maxShardBytes)
		s.carryOut(s.machine.Tick(elapsed, storeTime, note))
	}
}

// takeShortage returns a group that has lacked room since the last call, if any has, and the shard's size.
func (s *openShard) takeShortage() (group string, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.machine == nil {
		return "", 0
	}
	group, s.machine.noRoomFor = s.machine.noRoomFor, ""
	return group, s.machine.bytes
}

// carryOut is called with mu held, and lets go of it around each call to the chain.
func (s *openShard) carryOut(out Output) {
	s.send(out.Soft)
	if len(out.Records) > 0 || len(out.Held) > 0 {
		s.outbox = append(s.outbox, out)
	}
	if s.draining {
		return
	}
	s.draining = true
	for len(s.outbox) > 0 {
		next := s.outbox[0]
		s.outbox[0], s.outbox = Output{}, s.outbox[1:]
		step := s.beginStep(next.Held)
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

func (s *openShard) submit(step step, out Output) {
	done := func(err error) {
		if err != nil {
			s.closeFrom(step) // the machine is ahead of the store, and cannot be wound back
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.send(out.Held)
	}
	if len(out.Records) > 0 {
		s.chain.Write(out.Records, done)
	} else {
		s.chain.Confirm(s.shard, done)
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

func (s *openShard) isOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine != nil
}

func (s *openShard) close() { s.closeFrom(0) }

// closeFrom leaves earlier steps to the chain, which in a hand-over refuses new ones while it
// commits those. A client that had to repeat a stored deletion would hear that there is no such group.
func (s *openShard) closeFrom(first step) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ticket, w := range s.waiting {
		if w.step >= first {
			w.reply <- Reply{Err: kerr.NotCoordinator}
			delete(s.waiting, ticket)
		}
	}
	s.machine, s.outbox = nil, nil
}

func notCoordinator() <-chan Reply {
	reply := make(chan Reply, 1)
	reply <- Reply{Err: kerr.NotCoordinator}
	return reply
}
