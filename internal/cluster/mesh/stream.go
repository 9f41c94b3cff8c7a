package mesh

import (
	"context"
	"net"
	"sync"
	"time"

	"driftlog/internal/format"
)

// A Half is one direction of a lasting connection. It returns when the connection fails or the context ends, or to hang up.
type Half func(ctx context.Context, conn net.Conn)

// Converse runs the halves of a connection side by side. As soon as one returns or the context ends, it
// closes the connection and ends the others' context. It returns when all have.
func Converse(ctx context.Context, conn net.Conn, halves ...Half) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var running sync.WaitGroup
	for _, half := range halves {
		running.Go(func() {
			defer hangUp()
			half(ctx, conn)
		})
	}
	<-ctx.Done()
	conn.Close()
	running.Wait()
}

// A Caller connects to one service of a peer.
type Caller func(ctx context.Context, peer *format.Statement) (net.Conn, error)

// Caller is [Mesh.Call] for one service.
func (m *Mesh) Caller(service Service) Caller {
	return func(ctx context.Context, peer *format.Statement) (net.Conn, error) { return m.Call(ctx, peer, service) }
}

// A Stream is what a caller does with each of its connections to a peer.
type Stream struct {
	Halves []Half
	// Ended, if set, is called as soon as the dial has failed or the halves have returned.
	Ended func()
	// RedialAfter is the least time from one dial to the next.
	RedialAfter time.Duration
}

// Connect is the life of one connection. It returns when the peer may be dialled again, or the context has ended.
func (call Caller) Connect(ctx context.Context, peer *format.Statement, s Stream) {
	rested := time.After(s.RedialAfter)
	if conn, err := call(ctx, peer); err == nil {
		Converse(ctx, conn, s.Halves...)
	}
	if s.Ended != nil {
		s.Ended()
	}
	select {
	case <-rested:
	case <-ctx.Done():
	}
}

// A Bell wakes the half that writes. Rings that it has yet to hear count as one.
type Bell chan struct{}

func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Await returns false if the context ends before a ring.
func (b Bell) Await(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}
