package network

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	edgeDelay = 40 * time.Millisecond // each way
	// Shares of an edge link's chunks.
	lostAnswerShare, lateRequestShare = 0.02, 0.01
	maxLateness                       = 8 * time.Second
	// lateLinger gives a node the time to act on a late request before its connection ends.
	lateLinger = 300 * time.Millisecond
)

// DialEdge connects over a bad link. A round trip takes 80 ms. Now and then the link breaks with
// an answer on its way, or with a request on its way that then arrives seconds after its retries.
func DialEdge(ctx context.Context, network, address string) (net.Conn, error) {
	return dialBadLink(ctx, network, address, lateness{spared: 1, share: lateRequestShare, most: maxLateness})
}

// DialStraggling is DialEdge with many more late requests, which arrive while the next few are being made.
// It spares those with which a client logs in.
func DialStraggling(ctx context.Context, network, address string) (net.Conn, error) {
	return dialBadLink(ctx, network, address, lateness{spared: 6, share: 0.2, most: 1500 * time.Millisecond})
}

// lateness says which of a connection's requests are late.
type lateness struct {
	spared int
	share  float64
	most   time.Duration
}

func dialBadLink(ctx context.Context, network, address string, late lateness) (net.Conn, error) {
	callee, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	client, caller := net.Pipe()
	asked := 0
	forth := func(ctx context.Context, c chunk) {
		delay := edgeDelay
		// The first request is spared, or clients would take the node for one that wants TLS.
		if asked >= late.spared && rand.Float64() < late.share {
			caller.Close()
			delay = rand.N(late.most)
		}
		asked++
		sleepUntil(ctx, c.readAt.Add(delay))
	}
	answered := false
	back := func(ctx context.Context, c chunk) {
		if answered && rand.Float64() < lostAnswerShare {
			caller.Close()
		}
		answered = true
		sleepUntil(ctx, c.readAt.Add(edgeDelay))
	}
	go relay(context.WithoutCancel(ctx), caller, lingering{callee}, forth, back)
	return likeTCP{client}, nil
}

// likeTCP fails a write as a socket would. Clients retry after that, and not after a pipe's own error.
type likeTCP struct{ net.Conn }

func (c likeTCP) Write(bytes []byte) (int, error) {
	n, err := c.Conn.Write(bytes)
	if errors.Is(err, io.ErrClosedPipe) {
		err = &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("write", syscall.EPIPE)}
	}
	return n, err
}

type lingering struct{ net.Conn }

func (l lingering) Close() error {
	time.AfterFunc(lateLinger, func() { l.Conn.Close() })
	return nil
}
