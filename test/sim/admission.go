package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/log/budget"
)

const (
	// A rushed node's bottleneck takes rushedRequest over each request and rushedEvent over each of its events. The store then takes its own time.
	rushedRequest, rushedEvent = 400 * time.Microsecond, 100 * time.Microsecond
	rushedEventBytes           = 1 << 10
	rushedTarget               = 400 * ms
	// rushedCapacity is in events a second, if each is a request of its own.
	rushedCapacity = int(time.Second / (rushedRequest + rushedEvent))
	// A client holds mostRushedEvents, and sends them all in its next request.
	mostRushedEvents = 500
	rushedMemory     = 32 << 20
	rushPhase        = 15 * time.Second
)

// A rush is one node's admission under a crowd of clients, each of which has one request in flight.
type rush struct {
	*world
	gate   *admission.Gate
	memory *admission.Allowance
	// reads wait for memory. Each reports whether it has got some.
	reads []func() bool
	// local says that the bottleneck is the node's own processor. Otherwise it is an owner or a link, which only the window can see.
	local     bool
	busyUntil time.Duration
	// keeping says that the gate's keeper is on its way.
	keeping  bool
	clients  int
	patience time.Duration
	// load is what the clients offer, as a multiple of rushedCapacity.
	load  float64
	tally rushTally
}

type rushTally struct {
	answered, enqueued, throttled, timedOut int
	// useful is the bottleneck's time on requests whose clients got their answers.
	useful time.Duration
	// queued is the longest wait at the gate, and behind the longest for the bottleneck. A fetch would wait so long for a processor.
	queued, behind time.Duration
	// longest is from admission to the answer.
	longest time.Duration
}

// A rushedAttempt is one attempt of a client's.
type rushedAttempt struct {
	// since is when the client began to gather these events.
	since, sentAt time.Duration
	events        int
}

// Rush runs a node's admission through a stall and two floods, with calms between them, and with many small producers or a few large ones.
// No client may be held back in a calm. In the flood the node must keep doing useful work, and the queue must be at the gate.
// Clients that it outlasts must be asked to pause.
func Rush(seed uint64) error {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), loaded: true, now: ms}
	r := &rush{world: w, local: w.IntN(2) == 0, clients: oneOf(w, 100, 1000, 4000), patience: oneOf(w, time.Second, stockTimeout), load: 0.5}
	window := budget.NewWindow(admission.LeastWindowBytes, func() time.Duration { return rushedTarget })
	r.gate = admission.NewGate(func() time.Duration { return w.now }, window, 1)
	r.memory = admission.NewAllowance(rushedMemory)
	r.gate.SetConnections(r.clients)
	_, err := w.run(seed, r.story)
	return err
}

func (r *rush) story() {
	for range r.clients {
		r.sendAfter(r.now, 0)
	}
	r.every(time.Second, new(true), func() { r.gate.GivenUp(func(*admission.Place) bool { return false }) })
	r.wantCalm()
	r.wantStallOutwaited()
	r.wantFloodServed(3)
	r.wantCalm()
	r.wantFloodServed(oneOf(r.world, 10.0, 50))
	r.load = 0.5
	r.runFor(time.Duration(r.clients) * mostRushedEvents * rushedEvent * 2) // for their backlog
	r.wantCalm()
	r.loaded = false
	r.runFor(rushPhase)
	if requests, bytes, _ := r.gate.UnderWay(); requests != 0 || bytes != 0 || r.gate.Waiting() != 0 || r.memory.InUse() != 0 {
		r.failf("with no clients, %d requests have %d bytes of the window and %d of memory, and %d wait", requests, bytes, r.memory.InUse(), r.gate.Waiting())
	} else if r.gate.Backlog() != 0 || r.gate.ThrottleLeft() != 0 {
		r.failf("with no clients, there is a backlog of %v and a throttle of %v", r.gate.Backlog(), r.gate.ThrottleLeft())
	}
}

func (r *rush) fail(what string, t rushTally) {
	r.failf("%s, with %d clients of a patience of %v (the bottleneck is its processor: %v): %+v", what, r.clients, r.patience, r.local, t)
}

// wantStallOutwaited stops the bottleneck for half of the clients' patience, or for as long as a takeover does.
func (r *rush) wantStallOutwaited() {
	r.tally, r.busyUntil = rushTally{}, r.now+min(r.patience/2, 2*time.Second)
	if r.runFor(rushPhase); r.tally.throttled+r.tally.timedOut > 0 {
		r.fail("a stall has harmed clients that could outwait it", r.tally)
	}
}

func (r *rush) wantFloodServed(load float64) {
	mostBehind := 3 * rushedTarget
	if r.local {
		mostBehind = rushedTarget / 4
	}
	switch t := r.settleAt(load); {
	case t.useful < rushPhase*8/10:
		r.fail("a flooded node does too little useful work", t)
	case t.behind > mostBehind || t.longest > 3*rushedTarget:
		r.fail("a flood's queue is not at the gate", t)
	case t.throttled == 0 && (t.queued > r.patience || t.timedOut > 0):
		r.fail("a flood outlasts clients, and none is asked to pause", t)
	}
}

func (r *rush) wantCalm() {
	if t := r.settleAt(0.5); t.useful == 0 || t.throttled+t.timedOut+t.enqueued > 0 {
		r.fail("at half its capacity a node holds clients back", t)
	}
}

func (r *rush) settleAt(load float64) rushTally {
	r.load = load
	r.runFor(rushPhase)
	r.tally = rushTally{}
	r.runFor(rushPhase)
	return r.tally
}

// gap is the mean time between one client's events.
func (r *rush) gap() float64 {
	return float64(r.clients) * float64(time.Second) / float64(rushedCapacity) / r.load
}

// sendAfter has a client send what it has gathered since some time, once it has an event and its pause is over.
func (r *rush) sendAfter(since, pause time.Duration) {
	first := since + time.Duration(r.ExpFloat64()*r.gap())
	r.after(max(first-r.now, pause), func() {
		if r.loaded {
			r.send(&rushedAttempt{since, r.now, min(1+int(float64(r.now-first)/r.gap()), mostRushedEvents)})
		}
	})
}

func (r *rush) send(a *rushedAttempt) {
	if bytes := int64(a.events) * rushedEventBytes; r.gate.TryEnter(bytes, false) {
		r.read(a, bytes)
	} else {
		r.tally.enqueued++
		r.gate.Enqueue(&admission.Place{Client: a, Bytes: bytes, Patience: r.patience})
	}
	r.after(2*r.patience, func() {
		if a.events > 0 {
			r.tally.timedOut, a.events = r.tally.timedOut+1, 0
			r.sendAfter(a.since, 0)
		}
	})
	r.keep()
}

// keep is the gate's keeper, which is woken whenever that is due.
func (r *rush) keep() {
	if r.keeping || len(r.gate.Due()) == 0 {
		return
	}
	<-r.gate.Due()
	refills, wait := r.gate.WantsRefill(), time.Duration(0)
	if r.keeping = true; refills && r.local {
		wait = max(r.busyUntil-r.now, 0)
	}
	r.after(wait, func() {
		if r.keeping = false; refills {
			r.gate.Refill()
		}
		for _, place := range r.gate.Admit() {
			if a := place.Client.(*rushedAttempt); a.events > 0 {
				r.read(a, place.Bytes)
			} else { // it has hung up
				r.gate.Leave(admission.Pass{Bytes: place.Bytes})
			}
		}
		r.keep()
	})
}

func (r *rush) read(a *rushedAttempt, bytes int64) {
	pass := admission.Pass{Bytes: bytes, Since: r.now}
	if r.memory.TryTake(int(bytes)) {
		r.serve(a, pass)
		return
	}
	waiter := r.memory.Enqueue(false, int(bytes))
	r.reads = append(r.reads, func() bool {
		select {
		case <-waiter.Granted():
			r.serve(a, pass)
			return true
		default:
			return false
		}
	})
}

func (r *rush) serve(a *rushedAttempt, pass admission.Pass) {
	if r.memory.InUse() > rushedMemory {
		r.failf("%d bytes of memory are taken, of %d", r.memory.InUse(), rushedMemory)
	}
	work := rushedRequest + time.Duration(pass.Bytes/rushedEventBytes)*rushedEvent
	r.tally.queued, r.tally.behind = max(r.tally.queued, pass.Since-a.sentAt), max(r.tally.behind, r.busyUntil-r.now)
	r.busyUntil = max(r.busyUntil, r.now) + work
	r.after(r.busyUntil-r.now+r.between(30*ms, 150*ms), func() {
		defer r.keep()
		r.tally.longest = max(r.tally.longest, r.now-pass.Since)
		r.memory.Give(int(pass.Bytes))
		r.reads = slices.DeleteFunc(r.reads, func(granted func() bool) bool { return granted() })
		if r.gate.Leave(pass); a.events == 0 {
			return
		}
		throttle := r.gate.ThrottleTime(admission.Reply{Bytes: pass.Bytes, Patience: r.patience}, func(most time.Duration) time.Duration { return r.between(0, most) })
		if r.tally.useful, a.events = r.tally.useful+work, 0; throttle > 0 {
			r.tally.throttled++
		}
		r.tally.answered++
		r.sendAfter(a.sentAt, throttle)
	})
}
