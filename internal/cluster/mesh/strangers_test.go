package mesh

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/tlsio"
)

// A pipeListener has a backlog, as a socket has.
type pipeListener struct {
	net.Listener
	backlog chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l.backlog; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.backlog)
	return nil
}

func (l pipeListener) dial(t *testing.T) net.Conn {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { ours.Close() })
	l.backlog <- theirs
	return ours
}

func listening(t *testing.T) (*Mesh, pipeListener) {
	m, err := New(Config{Self: 1, WriteVersion: func() format.Version { return format.Newest }, Services: map[Service]Handler{
		Report: func(context.Context, format.NodeID, net.Conn) {},
	}})
	if err != nil {
		t.Fatal(err)
	}
	l := pipeListener{backlog: make(chan net.Conn, 4*maxStrangers)}
	go m.Accept(t.Context(), l)
	return m, l
}

func TestAPeerDoesNotWaitBehindSilentStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, l := listening(t)
		for range 2 * maxStrangers {
			l.dial(t)
		}
		began := time.Now()
		if err := tlsio.Client(l.dial(t), m.offering(Report)).Handshake(); err != nil || time.Since(began) > 0 {
			t.Errorf("after %v in virtual time: %v", time.Since(began), err)
		}
	})
}

func TestAStrangerCannotMakeANodeHoldALargeHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, l := listening(t)
		conn := l.dial(t)
		go io.Copy(io.Discard, conn)
		// Each record has 4 KiB of a hello that is said to have 60.
		record, sent := append([]byte{22, 3, 1, 16, 0, 1, 0, 0xf0, 0}, make([]byte, 4<<10-4)...), 0
		for err := error(nil); err == nil; {
			var n int
			n, err = conn.Write(record)
			sent += n
		}
		if sent > 2*maxGreetingBytes {
			t.Errorf("it took %d bytes", sent)
		}
	})
}
