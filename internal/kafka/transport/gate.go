package transport

import (
	"math/rand/v2"
	"time"

	"driftlog/internal/admission"
)

// A frame that is still arriving keeps its part of the window only while it brings briskBytes in each briskTime.
// Otherwise it counts again once it is whole, so a client that stalls holds nobody up.
const briskBytes, briskTime = 256 << 10, 50 * time.Millisecond

// enterGate waits in the gate's queue. It reports false if giveUp is closed first, or the client has surely given up.
func (s *Server) enterGate(bytes int64, patience time.Duration, giveUp <-chan struct{}) bool {
	place := s.gate.Enqueue(bytes, patience)
	givenUp := time.NewTimer(admission.GivenUpAfter(patience))
	defer givenUp.Stop()
	select {
	case <-place.Admitted():
		return true
	case <-giveUp:
	case <-givenUp.C:
	}
	s.gate.Withdraw(place)
	return false
}

// ThrottleTime is [admission.Gate.ThrottleTime].
func (s *Server) ThrottleTime(patience time.Duration) time.Duration {
	return s.gate.ThrottleTime(patience, rand.N)
}

// Pressed reports whether the server's window has shrunk, and is in use.
func (s *Server) Pressed() bool { return s.gate.Size() > 0 }

// An entrance is the part of the window that a frame has while it arrives. A nil one has none.
type entrance struct {
	gate   *admission.Gate
	bytes  int64
	lapse  *time.Timer
	lapsed bool
	moved  int
}

// entering is for a frame that has been admitted, and is not all here yet.
func entering(g *admission.Gate, bytes int64) *entrance {
	return &entrance{gate: g, bytes: bytes, lapse: time.AfterFunc(briskTime, func() { g.Leave(admission.Pass{Bytes: bytes}) })}
}

func (e *entrance) advance(bytes int) {
	if e == nil || e.lapsed {
		return
	}
	if e.moved += bytes; e.moved >= briskBytes {
		if e.moved, e.lapsed = 0, !e.lapse.Stop(); !e.lapsed {
			e.lapse.Reset(briskTime)
		}
	}
}

// end leaves the frame with its part of the window, whether or not that had lapsed.
func (e *entrance) end() {
	if e != nil && (e.lapsed || !e.lapse.Stop()) {
		e.gate.Overdraw(e.bytes)
	}
}
