package transport

import (
	"sync/atomic"
	"time"

	"driftlog/internal/admission"
)

// A Promise is a reply that waits for work which reads the request's frame, and which cannot be
// called off. If that takes too long, the check answers the call, and the frame stays until the
// work is done. That spares each request a timer and a goroutine.
type Promise struct {
	conn    *Conn
	call    *Call // guarded by conn.mu; nil once answered
	work    Work
	frame   *buffer
	charged int
	pass    admission.Pass // guarded by conn.mu
	extra   atomic.Int64   // a duration
	// setAside says that the pass no longer counts in the gate's window.
	setAside bool
}

// Extend gives the work at least so much longer than the server's PromiseTimeout. It takes no lock.
func (p *Promise) Extend(by time.Duration) {
	for extra := p.extra.Load(); extra < int64(by) && !p.extra.CompareAndSwap(extra, int64(by)); {
		extra = p.extra.Load()
	}
}

// Curtail undoes Extend.
func (p *Promise) Curtail() { p.extra.Store(0) }

// Work is what a Promise waits for.
type Work interface {
	// EncodeReply is called once, with the connection's lock held. It may use the call's
	// BeginReply and EndReply, which nothing else may do. sendAt is now, or a little later.
	// last finishes the connection. If there is a reply, the connection parts: see [Conn.part].
	EncodeReply(Occasion) (sendAt Instant, last bool)
}

// PatientWork may put off the answer that it is overdue.
type PatientWork interface {
	Work
	// MayWait is asked at each check from then on, with the connection's lock held.
	MayWait(waited time.Duration) bool
}

// An Occasion is when and why a promised reply is encoded.
type Occasion struct {
	Now Instant
	// Overdue says that the work is still going on, and the reply must tell how far it has come.
	Overdue bool
	// Places is how many the connection's calls take, with this one, and without those whose replies are leaving.
	Places int

	bytes int64
}

// ChargeBesideFrame accounts for what has been made of the frame, and is kept as long by the promise
// that must follow. If there is far too little memory it charges nothing, and reports false.
func (c *Call) ChargeBesideFrame(bytes int) (charged bool) {
	before := c.charged
	if !c.RaiseCharge(before + bytes) {
		c.LowerCharge(before)
		return false
	}
	c.besideFrame += bytes
	return true
}

// Promise hands the call, its frame and the frame's charge to p, which is usually a field of work.
func (c *Call) Promise(p *Promise, work Work) {
	*p = Promise{conn: c.conn, call: c, work: work, pass: c.pass, frame: c.frame, charged: cap(c.frame.bytes) + c.besideFrame}
	c.frame, c.pass, c.charged = nil, admission.Pass{}, c.charged-p.charged
	p.conn.mu.Lock()
	c.promise, c.promised = p, true
	p.conn.mu.Unlock()
}

// Keep is called once, when the work is done. It answers the call, unless that was overdue, and frees
// the frame. It does not wait. The time of work that has failed shows nothing of how much the server can do.
func (p *Promise) Keep(failed bool) {
	p.conn.mu.Lock()
	if failed {
		p.pass.Since = 0
	}
	if p.call != nil {
		p.answerLocked(false)
	}
	p.conn.server.gate.Leave(p.pass)
	if failed { // a refusal leaves before the reader can meet the end of the stream, and close the connection
		p.conn.unlockAndWrite()
	} else {
		p.conn.unlockAndQueue()
	}
	p.frame.free()
	p.conn.server.memory.Give(p.charged)
}

// overdueLocked makes room in the window even for work that goes on waiting, so that it holds up no other.
func (p *Promise) overdueLocked(waited time.Duration) {
	extended := waited-time.Duration(p.extra.Load()) <= p.conn.server.config.PromiseTimeout
	if patient, ok := p.work.(PatientWork); !extended && (!ok || !patient.MayWait(waited)) {
		p.answerLocked(true)
	}
	if !p.setAside {
		p.setAside = true
		p.conn.server.gate.SetAside(&p.pass)
	}
}

func (p *Promise) answerLocked(overdue bool) {
	c, s := p.call, p.conn.server
	now := s.Now()
	sendAt, last := p.work.EncodeReply(Occasion{now, overdue, p.conn.waitingPlacesLocked(), p.pass.Bytes})
	if last {
		p.conn.finishLocked()
		p.conn.parting = p.conn.parting || len(c.encoded) > 0
	}
	c.promise, p.call = nil, nil
	c.answered = sendAt == now || !s.delayed.add(c, now, sendAt)
}

func (c *Conn) waitingPlacesLocked() int {
	places := c.places
	for call := c.first; call != nil && call.answered; call = call.next {
		places -= call.places
	}
	return places
}
