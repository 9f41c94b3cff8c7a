package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/log/budget"
)

const (
	// A rushed node takes rushedWork over each request, and the store then takes its own time.
	rushedWork, rushedTarget = 2 * ms, 400 * ms
	rushedBytes              = 16 << 10
	rushedMemory             = 2000 * rushedBytes
	rushPhase                = 15 * time.Second
)

// A rush is one node's admission under a crowd of clients, each of which has one request in flight.
type rush struct {
	*world
	gate   *admission.Gate
	memory *admission.Allowance
	// waits are for the gate or for memory. Each reports whether it is over.
	waits     []func() bool
	busyUntil time.Duration
	clients   int
	// load is what the clients offer, as a multiple of what the node can do.
	load  float64
	tally rushTally
}

type rushTally struct {
	answered, throttled, queued int
	// longest is from admission to the answer.
	longest time.Duration
}

// Rush runs a node's admission through a calm, a flood and another calm. No client may be held back in a calm.
// In the flood the node must keep working, and what it admits must be answered soon.
func Rush(seed uint64) error {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), loaded: true, now: ms}
	r := &rush{world: w, memory: admission.NewAllowance(rushedMemory), clients: 2000 + w.IntN(2000), load: 0.5}
	window := budget.NewWindow(admission.LeastWindowBytes, func() time.Duration { return rushedTarget })
	r.gate = admission.NewGate(func() time.Duration { return w.now }, window)
	r.gate.SetConnections(r.clients)
	_, err := w.run(seed, r.story)
	return err
}

func (r *rush) story() {
	for range r.clients {
		r.sendAfter(0)
	}
	r.every(10*ms, new(true), r.resume)
	r.wantCalm()
	const capacity = int(rushPhase / rushedWork)
	if t := r.settleAt(oneOf(r.world, 3.0, 10)); t.answered < capacity*3/4 || t.throttled == 0 || t.longest > 3*rushedTarget {
		r.failf("a node that can answer %d got %+v done in a flood", capacity, t)
	}
	r.wantCalm()
	r.loaded = false
	r.runFor(rushPhase)
	if requests, bytes, _ := r.gate.UnderWay(); requests != 0 || bytes != 0 || r.gate.Waiting() != 0 || r.memory.InUse() != 0 {
		r.failf("with no clients, %d requests have %d bytes of the window and %d of memory", requests, bytes, r.memory.InUse())
	}
}

func (r *rush) wantCalm() {
	if t := r.settleAt(0.5); t.answered == 0 || t.throttled+t.queued > 0 {
		r.failf("at half its capacity a node has %+v", t)
	}
}

func (r *rush) settleAt(load float64) rushTally {
	r.load = load
	r.runFor(rushPhase)
	r.tally = rushTally{}
	r.runFor(rushPhase)
	return r.tally
}

func (r *rush) sendAfter(throttle time.Duration) {
	gap := time.Duration(r.ExpFloat64() * float64(r.clients) * float64(rushedWork) / r.load)
	r.after(max(gap, throttle), r.send)
}

func (r *rush) send() {
	if !r.loaded {
		return
	} else if r.gate.TryEnter(rushedBytes, r.now, 0) {
		r.read()
		return
	}
	r.tally.queued++
	patience := oneOf(r.world, time.Second, stockTimeout)
	place, givenUpAt := r.gate.Enqueue(rushedBytes, patience), r.now+admission.GivenUpAfter(patience)
	r.waits = append(r.waits, func() bool {
		switch {
		case isClosed(place.Admitted()):
			r.after(0, r.read)
		case r.now >= givenUpAt:
			r.gate.Withdraw(place)
			r.sendAfter(0)
		default:
			return false
		}
		return true
	})
}

func (r *rush) read() {
	pass := admission.Pass{Bytes: rushedBytes, Since: r.now}
	if r.memory.TryTake(rushedBytes) {
		r.serve(pass)
		return
	}
	waiter := r.memory.Enqueue(false, rushedBytes)
	r.waits = append(r.waits, func() (granted bool) {
		if granted = isClosed(waiter.Granted()); granted {
			r.serve(pass)
		}
		return granted
	})
}

func (r *rush) serve(pass admission.Pass) {
	if r.memory.InUse() > rushedMemory {
		r.failf("%d bytes of memory are taken, of %d", r.memory.InUse(), rushedMemory)
	}
	r.busyUntil = max(r.busyUntil, r.now) + rushedWork
	r.after(r.busyUntil-r.now+r.between(30*ms, 150*ms), func() {
		r.memory.Give(rushedBytes)
		r.gate.Leave(pass)
		throttle := r.gate.ThrottleTime(stockTimeout, func(most time.Duration) time.Duration { return r.between(0, most) })
		if r.tally.answered++; throttle > 0 {
			r.tally.throttled++
		}
		r.tally.longest = max(r.tally.longest, r.now-pass.Since)
		r.sendAfter(throttle)
	})
}

func (r *rush) resume() {
	r.waits = slices.DeleteFunc(r.waits, func(over func() bool) bool { return over() })
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
