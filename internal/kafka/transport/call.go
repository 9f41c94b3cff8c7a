package transport

import (
	"encoding/binary"
	"time"

	"driftlog/internal/admission"
)

// A Call is one request, from when it is read until its reply is written. Calls are used again:
// whoever answers one must not touch it afterwards.
type Call struct {
	conn    *Conn
	request Request
	places  int
	lengthy bool
	began   Instant
	since   Instant
	arrived Instant
	age     Age

	frame   *buffer // nil once the protocol has freed it, or a promise has it
	charged int     // to the server's memory
	// besideFrame is the part of that which a promise takes over with the frame.
	besideFrame int
	// pass is a bulk call's, until it is answered.
	pass admission.Pass
	// room is nil unless the call is heavy. It is set under conn.mu.
	room      *admission.Allowance
	roomBytes int
	// sequel says that it came right behind another heavy call. jammedAt is when its reply was first seen to keep others waiting.
	sequel   bool
	jammedAt Instant

	// encoded is the reply, which is empty if there is none to send. A reply that has splices
	// is in pieces instead, some of which are parts of encoded.
	encoded []byte
	pieces  [][]byte
	// afterReply are called once that has been written, or never will be.
	afterReply []func()

	// Guarded by conn.mu.
	next     *Call
	answered bool
	ready    bool     // to answer, as soon as its turn comes
	promise  *Promise // until its reply is encoded
	promised bool
}

// keptReplyBytes is the most that a recycled call holds on to.
const keptReplyBytes = 256

func (c *Call) call() *Call { return c }

// Began is when the first of the request was read.
func (c *Call) Began() Instant { return c.began }

// WaitingSince is before the request reached this machine: the last that its connection was seen without it.
func (c *Call) WaitingSince() Instant { return c.since }

// Waited is the time since then.
func (c *Call) Waited() time.Duration { return c.conn.server.Now() - c.since }

// Arrived is when the whole request had been read.
func (c *Call) Arrived() Instant { return c.arrived }

// Frame is the request, without its size.
func (c *Call) Frame() []byte { return c.frame.bytes }

// FreeFrame gives the frame's bytes to other calls, before this one is over.
func (c *Call) FreeFrame() {
	if c.frame != nil {
		c.frame.free()
		c.frame = nil
	}
}

// Charged is how much of the server's memory the call has. At first that is its [Plan.Cost].
func (c *Call) Charged() int { return c.charged }

// LowerCharge gives back what is charged beyond bytes.
func (c *Call) LowerCharge(bytes int) {
	if bytes < c.charged {
		c.conn.server.memory.Give(c.charged - bytes)
		c.charged = bytes
	}
}

// RaiseCharge accounts for memory that the call's cost did not foresee. It reports false if
// there is far too little.
func (c *Call) RaiseCharge(bytes int) (tolerable bool) {
	if bytes <= c.charged {
		return true
	}
	tolerable = c.conn.server.memory.Overdraw(bytes - c.charged)
	c.charged = bytes
	return tolerable
}

// Charge accounts for memory that no call of this server's has, such as a request from another node.
// It does not wait. If there is far too little it charges nothing, and returns nil.
func (s *Server) Charge(bytes int) (release func()) {
	if !s.memory.Overdraw(bytes) {
		s.memory.Give(bytes)
		return nil
	}
	return func() { s.memory.Give(bytes) }
}

// LowerChargeAfter is LowerCharge for work that needs the memory until it returns, and may answer the call before that.
func (c *Call) LowerChargeAfter(bytes int, work func()) {
	memory, surplus := c.conn.server.memory, c.charged-bytes
	c.charged = bytes
	work()
	memory.Give(surplus)
}

// BeginReply returns what to append the reply to.
func (c *Call) BeginReply() []byte { return append(c.encoded[:0], make([]byte, SizeBytes)...) }

// A Splice is bytes that belong at a position in a reply, and are sent from where they are.
// Nobody may change them.
type Splice struct {
	At     int
	Pieces [][]byte
}

// EndReply completes what BeginReply began.
func (c *Call) EndReply(encoded []byte, splices []Splice) {
	sharedBytes, pieces := 0, 0
	for _, s := range splices {
		sharedBytes, pieces = sharedBytes+totalBytes(s.Pieces), pieces+1+len(s.Pieces)
	}
	binary.BigEndian.PutUint32(encoded, uint32(len(encoded)-SizeBytes+sharedBytes))
	if c.encoded = encoded; pieces == 0 {
		return
	}
	c.pieces = make([][]byte, 0, pieces+1)
	from := 0
	for _, s := range splices {
		c.pieces, from = append(append(c.pieces, encoded[from:s.At]), s.Pieces...), s.At
	}
	c.pieces = append(c.pieces, encoded[from:])
}

// AfterReply has f called, on a goroutine of its own, once the reply's splices are no longer needed.
func (c *Call) AfterReply(f func()) { c.afterReply = append(c.afterReply, f) }

// ReplyCost is what the call takes once it holds nothing but its reply.
func (c *Call) ReplyCost() int {
	const pieceBytes = 24
	return CallBytes + cap(c.encoded) + len(c.pieces)*pieceBytes
}

// ChargeForReply leaves the call charged for its reply alone: to its room, if it has one. A room also
// pays for the reply's splices, which must then keep nothing alive but themselves, and are never copied.
func (c *Call) ChargeForReply() {
	charge := c.ReplyCost()
	if c.room != nil {
		c.keepRoom(charge - CallBytes + c.splicedBytes())
		charge = CallBytes
	}
	c.LowerCharge(charge)
	c.RaiseCharge(charge)
}

func (c *Call) splicedBytes() int { return max(totalBytes(c.pieces)-len(c.encoded), 0) }

// Answer sends the reply, if there is one, in its turn. It does not wait.
func (c *Call) Answer() {
	conn := c.conn
	conn.mu.Lock()
	c.answered = true
	conn.unlockAndWrite()
}

// free gives back the call and all that it holds.
func (c *Call) free() {
	for _, f := range c.afterReply {
		go f()
	}
	c.FreeFrame()
	c.conn.server.memory.Give(c.charged)
	c.conn.server.gate.Leave(admission.Pass{Bytes: c.pass.Bytes})
	if c.room != nil {
		c.keepRoom(0)
	}
	kept := c.encoded[:0]
	if cap(kept) > keptReplyBytes {
		kept = nil
	}
	request := c.request
	*c = Call{encoded: kept}
	request.Recycle()
}
