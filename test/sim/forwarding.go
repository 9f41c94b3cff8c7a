package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/forward"
	"driftlog/internal/timing"
)

// This file stands in for the shells of package forward.

const (
	// resendInterval is how often TCP tries again through a cut.
	resendInterval = 200 * time.Millisecond
	// socketFrames is how many frames a socket takes before its writer has to wait.
	socketFrames = 6
)

// clockZero is the time at which any process's clock shows zero.
var clockZero = time.UnixMilli(batchtest.FirstTimestamp)

// A traffic is how a seed's producers behave, and the links that carry their appends.
type traffic struct {
	// plainProducers have no idempotence. They are in addition to the others.
	plainProducers int
	// roaming is the share of looks at Metadata after which a producer goes to any node at all, as it would with a very stale map.
	roaming float64
	// linkFaults is the share of frames at which a link stalls or is reset, while peer links are bad.
	linkFaults float64
	// quitters are idempotent producers that give up on a batch, and use its sequence again. They are in addition too.
	quitters int
	// routed have no idempotence either, and their order holds from one connection to the next.
	routed int
}

// drawTraffic has a source of its own, so the rest of a scenario is as it would be without it.
func drawTraffic(seed uint64) traffic {
	random := rand.New(rand.NewPCG(seed, 14))
	return traffic{random.IntN(3), []float64{0, 0.3, 1}[random.IntN(3)], []float64{0.003, 0.03}[random.IntN(2)], random.IntN(3) / 2, random.IntN(2)}
}

// forwarding is a node's two ends of it.
type forwarding struct {
	core     *forward.Core
	intake   *forward.Intake
	stranded bool
	// local are on their way into the node's lanes, by a step that submitting says is under way.
	local      []forward.Local
	submitting bool
	// tunnels are those of which the node has an end open.
	tunnels []*tunnel
}

// A tunnel is the connection under a [forward.Link].
type tunnel struct {
	link          *forward.Link
	caller, owner *node
	forth, back   way
	inlet         *forward.Inlet
	// Each end may be closed, and may have a write coming.
	callerClosed, ownerClosed   bool
	callerWriting, ownerWriting bool
}

// A way delivers in order. What meets a cut or a stall is late and not lost, even if its sender has closed since.
type way struct {
	from, to     *node
	queue        []func()
	stalledUntil time.Duration
}

func (s *way) send(arrive func()) {
	if s.queue = append(s.queue, arrive); len(s.queue) == 1 {
		s.from.schedule(s.from.peerDelay(), s.to.process, s.deliver)
	}
}

func (s *way) deliver() {
	w := s.from.world
	if w.isCut(s.from, s.to) || w.now < s.stalledUntil {
		w.schedule(resendInterval, s.to.process, s.deliver)
		return
	}
	arrive := s.queue[0]
	if s.queue = s.queue[1:]; len(s.queue) > 0 {
		w.schedule(w.between(0, ms/4), s.to.process, s.deliver)
	}
	arrive()
}

func (n *node) startForwarding() {
	f := &n.forwarding
	f.intake = forward.NewIntake(n.appendToLane, func() time.Time { return clockZero.Add(n.clock()) })
	f.core = forward.NewCore(forward.ViewRoutes{View: n.view()}, clockZero, n.clock(), func(e *forward.Entry) { n.forward(func(c *forward.Core) { c.Returned(e) }) })
	n.tickForwarding()
}

func (n *node) tickForwarding() {
	n.forward((*forward.Core).Tick)
	if f := &n.forwarding; f.stranded != f.core.Stranded() {
		f.stranded = n.count(memberStranded, !f.stranded)
		n.update(func(c *cluster.Core) { c.SetStranded(f.stranded) })
	}
	n.after(timing.Tick, n.tickForwarding)
}

func (n *node) appendToLane(id format.LaneID, appends []*lane.Append) (owned bool) {
	t := n.ownerships[id]
	if t == nil {
		return false
	}
	for _, a := range appends {
		if a.TransactionalID != "" {
			continue
		}
		done := n.compute(n.scenario.capacity.perAppend)
		n.count(retryOfStoredBatch, n.truth.sent[idOf(a.Batch)].stored() && !t.superseded())
		n.count(lateForwardRefused, a.Forwarded && t.state().Held(a.Partition) != nil && a.LeaderEpoch < t.state().LeaderEpoch(a.Partition))
		waiter := a.Waiter
		a.Waiter = waiterFunc(func() {
			if a.Err == nil {
				n.truth.acknowledged(a.Partition, n.id, a.Offset+int64(a.Batch.Count()))
			}
			if done > n.now {
				n.schedule(done-n.now, n.process, waiter.Done)
			} else {
				waiter.Done()
			}
		})
	}
	t.visited = true
	t.stepper.Append(appends)
	return true
}

// forward gives the core one event under the newest view, and carries out what follows from it.
func (n *node) forward(event func(*forward.Core)) {
	f := &n.forwarding
	before, routes := f.core.Counts, forward.ViewRoutes{View: n.view()}
	f.core.Observe(routes, n.clock())
	event(f.core)
	n.count(appendForwarded, f.core.Counts.Forwarded > before.Forwarded)
	n.count(appendHeld, f.core.Counts.Held > before.Held)
	n.count(appendResent, f.core.Counts.Resent > before.Resent)
	n.count(appendNotForwarded, f.core.Counts.Refused > before.Refused && routes.Forwards())

	effects := f.core.Effects
	f.core.Effects, f.local = forward.Effects{}, append(f.local, effects.Local...)
	for _, l := range effects.Dial {
		t := &tunnel{link: l, caller: n}
		l.Shell = t
		n.after(3*n.peerDelay(), t.dial)
	}
	for _, l := range effects.Write {
		l.Shell.(*tunnel).write()
	}
	for _, l := range effects.HangUp {
		l.Shell.(*tunnel).closeCaller()
	}
	for _, producerID := range effects.Swept {
		n.hangUpOn(producerID)
	}
	if !f.submitting {
		for f.submitting = true; len(f.local) > 0; f.local = f.local[1:] {
			forward.Lanes(n.appendToLane).Submit(f.local[0].Lane, []*lane.Append{f.local[0].Append})
		}
		f.submitting = false
	}
	for _, a := range effects.Answered {
		a.Waiter.Done()
	}
}

// dial gets no answer through a cut, or from a node that is paused. The core gives up on that.
func (t *tunnel) dial() {
	n, peer := t.caller, t.caller.nodes[t.link.Owner.Broker]
	switch {
	case t.callerClosed:
	case n.isCut(n, peer) || n.isCut(peer, n) || peer.paused && !peer.dead:
		n.after(resendInterval, t.dial)
	case peer.id != t.link.Owner.ID || !peer.awake():
		t.broken()
	default:
		t.owner, t.forth, t.back = peer, way{from: n, to: peer}, way{from: peer, to: n}
		n.forwarding.tunnels, peer.forwarding.tunnels = append(n.forwarding.tunnels, t), append(peer.forwarding.tunnels, t)
		t.write()
	}
}

func (t *tunnel) broken() { t.caller.forward(func(c *forward.Core) { c.Broken(t.link) }) }

func (t *tunnel) write() {
	if t.owner != nil && !t.callerWriting {
		t.callerWriting = true
		t.caller.after(t.caller.between(0, ms), t.gather)
	}
}

func (t *tunnel) gather() {
	if len(t.forth.queue) >= socketFrames && !t.callerClosed {
		t.caller.after(resendInterval/4, t.gather)
		return
	}
	t.callerWriting = false
	t.caller.forward(func(c *forward.Core) {
		for frame := c.Gather(t.link, nil); len(frame) > 0; frame = c.Gather(t.link, nil) {
			t.transmit(&t.forth, frame, t.take)
		}
	})
}

// transmit splits frames as their reader would.
func (t *tunnel) transmit(s *way, frames []byte, arrive func(forward.Header, []byte)) {
	n := s.from
	if n.count(linkStalled, n.strikes(badPeerLinks, n.scenario.traffic.linkFaults)) {
		s.stalledUntil = n.now + n.faultLength()/3
		n.tracef("FAULT the link from %v to %v stalls until %v", t.caller, t.owner, s.stalledUntil)
	}
	if n.scenario.planned && len(s.queue) == 0 && n.chance(0.1) {
		s.stalledUntil = n.now + resendInterval/2 // as when a busy node is late to read it
	}
	if n.count(linkReset, n.strikes(badPeerLinks, n.scenario.traffic.linkFaults)) {
		n.tracef("FAULT the link from %v to %v is reset", t.caller, t.owner)
		t.caller.after(n.peerDelay(), t.broken) // and the owner still reads what it has been sent
	}
	for len(frames) > 0 {
		h := must(forward.ParseHeader(frames))
		body := frames[forward.HeaderBytes:][:h.BodyBytes]
		frames = frames[forward.HeaderBytes+h.BodyBytes:]
		if h.Count > 0 && s == &t.forth {
			n.upload(n.scenario.capacity.weigh(len(body))) // which holds up the member's other traffic
		}
		s.send(func() { arrive(h, body) })
	}
}

// take is the owner's reader.
func (t *tunnel) take(h forward.Header, body []byte) {
	switch {
	case t.ownerClosed:
	case t.inlet == nil:
		t.inlet = must(t.owner.forwarding.intake.Open(t.caller.id, body, t.answer))
		t.answer()
	default:
		frame := forward.NewFrame(h, func(int) {})
		copy(frame.Body, body)
		if err := t.inlet.Take(frame); err != nil {
			t.owner.count(linkFenced, h.Count > 0)
			t.closeOwner()
		}
		t.owner.after(t.owner.between(0, links.PingInterval), t.answer)
	}
}

func (t *tunnel) answer() {
	if t.ownerWriting {
		return
	}
	t.ownerWriting = true
	t.owner.after(t.owner.between(0, ms), func() {
		if t.ownerWriting = false; !t.ownerClosed {
			t.transmit(&t.back, t.inlet.Gather(nil), t.receive)
		}
	})
}

// receive is the caller's reader.
func (t *tunnel) receive(_ forward.Header, body []byte) {
	t.caller.forward(func(c *forward.Core) {
		if err := c.Received(t.link, body); err != nil {
			t.caller.failf("%v cannot read what %v answers: %v", t.caller, t.owner, err)
		}
	})
}

func (t *tunnel) closeCaller() {
	if wasOpen := !t.callerClosed && t.owner != nil; wasOpen {
		t.forget(t.caller)
		t.forth.send(t.closeOwner)
	}
	t.callerClosed = true
}

func (t *tunnel) closeOwner() {
	if t.ownerClosed {
		return
	}
	if t.ownerClosed = true; t.inlet != nil {
		t.inlet.Close()
	}
	t.forget(t.owner)
	t.back.send(t.broken)
}

func (t *tunnel) forget(n *node) {
	n.forwarding.tunnels = slices.DeleteFunc(n.forwarding.tunnels, func(other *tunnel) bool { return other == t })
}

// closeTunnels is what the kernel does for a process that has gone.
func (n *node) closeTunnels() {
	for _, t := range slices.Clone(n.forwarding.tunnels) {
		if t.caller == n {
			t.closeCaller()
		} else {
			t.closeOwner()
		}
	}
}
