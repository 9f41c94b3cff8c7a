package forward

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// A Server is the shell around an [Intake]. It reads no more from its links while their appends fill its memory.
type Server struct {
	intake *Intake
	memory *admission.Account
}

func NewServer(lanes Lanes, memory *admission.Account) *Server {
	return &Server{intake: NewIntake(lanes, time.Now), memory: memory}
}

// HangUpOn is [Intake.HangUpOn].
func (s *Server) HangUpOn(producerID int64) { s.intake.HangUpOn(producerID) }

// OwesPlainAnswers reports whether a batch without idempotence that another node has passed on awaits its outcome.
func (s *Server) OwesPlainAnswers() bool { return s.intake.plain.Load() > 0 }

// Drain is for a node that has handed over its lanes. It waits until its callers have all their answers, and hang up.
func (s *Server) Drain(ctx context.Context) {
	for !s.intake.Drained() {
		select {
		case <-time.After(timing.Tick):
		case <-ctx.Done():
			return
		}
	}
}

// A reader knows whether its link is getting on.
type reader struct {
	conn net.Conn
	// starved says that it is waiting for the caller, and fed that it has had something since the last beat.
	starved, fed atomic.Bool
}

func (r *reader) Read(b []byte) (int, error) {
	r.starved.Store(true)
	n, err := r.conn.Read(b)
	r.fed.Store(true)
	r.starved.Store(false)
	return n, err
}

// Serve is a [mesh.Handler].
func (s *Server) Serve(ctx context.Context, caller format.NodeID, conn net.Conn) {
	conn.SetReadDeadline(time.Now().Add(timing.PeerGone))
	hello, err := framing.Of(conn).Next(nil)
	if err != nil {
		return
	}
	conn.SetReadDeadline(time.Time{})
	due, r := mesh.NewBell(), &reader{conn: conn}
	inlet, err := s.intake.Open(caller, hello, due.Ring)
	if err != nil {
		return
	}
	defer inlet.Close()
	mesh.Converse(ctx, conn,
		func(ctx context.Context, _ net.Conn) { answer(ctx, inlet, r, due) },
		func(ctx context.Context, _ net.Conn) { s.read(ctx, inlet, framing.Of(r)) })
}

func (s *Server) read(ctx context.Context, inlet *Inlet, frames *mesh.Frames[Header]) {
	freed := func(cost int) { s.memory.Give(int64(cost)) }
	for {
		if h, err := frames.Header(); err != nil || h != (Header{}) && s.take(ctx, inlet, frames, h, freed) != nil {
			return
		}
	}
}

func (s *Server) take(ctx context.Context, inlet *Inlet, frames *mesh.Frames[Header], h Header, freed func(int)) error {
	if err := s.memory.Take(ctx, int64(h.Cost())); err != nil {
		return err
	}
	frame := NewFrame(h, freed)
	if _, err := frames.Body(frame.Body); err != nil {
		frame.Release()
		return err
	}
	return inlet.Take(frame)
}

// answer writes outcomes as they come. Between them it says that the link is being read, or that the
// owner is what holds it up. So silence means that the caller's frames do not get here.
func answer(ctx context.Context, inlet *Inlet, r *reader, due <-chan struct{}) {
	beats := time.NewTicker(links.PingInterval)
	defer beats.Stop()
	var frames []byte
	for write, silentBeats := true, 0; silentBeats < int(timing.PeerGone/links.PingInterval); {
		if write {
			frames = inlet.Gather(frames)
			r.conn.SetWriteDeadline(time.Now().Add(timing.PeerGone))
			if _, err := r.conn.Write(frames); err != nil {
				return
			}
		}
		select {
		case <-due:
			write = true
		case <-beats.C:
			if write, silentBeats = r.fed.Swap(false) || !r.starved.Load(), silentBeats+1; write {
				silentBeats = 0
			}
		case <-ctx.Done():
			return
		}
	}
}
