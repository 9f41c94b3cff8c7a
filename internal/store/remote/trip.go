package remote

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"time"
)

// A Trip times an attempt without the waits for a processor at either end of it. On a node that has
// too much to do, those can be many times what the store takes.
type Trip struct {
	mu   sync.Mutex
	conn net.Conn
	// left is when the request was written, and arrived when the kernel had the answer.
	left, arrived time.Time
}

// WithTrip has the request that is made with the returned context timed in t.
func WithTrip(ctx context.Context, t *Trip) context.Context {
	locked := func(note func()) {
		t.mu.Lock()
		defer t.mu.Unlock()
		note()
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(got httptrace.GotConnInfo) { locked(func() { t.conn = got.Conn }) },
		WroteHeaders:         func() { locked(func() { t.left = time.Now() }) },
		GotFirstResponseByte: func() { locked(func() { t.arrived = time.Now().Add(-sinceLastData(socketOf(t.conn))) }) },
	})
}

// Within is the part of an attempt's time that it spent on the network and at the store, or all of it if that is not known.
func (t *Trip) Within(whole time.Duration) time.Duration {
	// The kernel counts in ticks of up to this, so a smaller difference may be only that.
	const kernelTick = 10 * time.Millisecond
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.left.IsZero() || t.arrived.IsZero() {
		return whole
	}
	return min(whole, max(t.arrived.Sub(t.left), 0)+kernelTick)
}

// socketOf takes off TLS, and the layers of this package.
func socketOf(conn net.Conn) net.Conn {
	for {
		layer, wraps := conn.(interface{ NetConn() net.Conn })
		if !wraps {
			return conn
		}
		conn = layer.NetConn()
	}
}

func (c writevConn) NetConn() net.Conn { return c.Conn }
