package network

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Drag is how a path is slow. Either field may be zero.
type Drag struct {
	Delay          time.Duration
	BytesPerSecond rate.Limit
}

type drag struct {
	delay time.Duration
	link
}

// Slow puts a drag on each of some paths, until mend is called.
func (n *Network) Slow(d Drag, paths ...Path) (mend func()) {
	mended := make(chan struct{})
	for _, path := range paths {
		limiter := rate.NewLimiter(rate.Inf, 0)
		if d.BytesPerSecond > 0 {
			limiter = rate.NewLimiter(d.BytesPerSecond, chunkBytes)
		}
		n.drags.Store(path, &drag{d.Delay, link{out: limiter, widened: mended}})
	}
	return func() {
		for _, path := range paths {
			n.drags.Delete(path)
		}
		close(mended)
	}
}

func (n *Network) drag(ctx context.Context, path Path, c chunk) {
	found, slow := n.drags.Load(path)
	if !slow {
		return
	}
	d := found.(*drag)
	d.wait(ctx, d.out, len(c.bytes))
	select {
	case <-time.After(time.Until(c.readAt.Add(d.delay))):
	case <-d.widened:
	case <-ctx.Done():
	}
}

// A flow is one direction of one connection.
type flow struct {
	path   Path
	sender net.Conn
	// stranded, if set, holds its bytes until it is closed.
	stranded atomic.Pointer[chan struct{}]
}

// Strand holds what is sent along a path for a while, and then hangs up on the sender. The receiver
// hears nothing of that, and gets the held bytes when deliver is called. New connections are left alone.
func (n *Network) Strand(path Path, gather time.Duration) (deliver func()) {
	delivered := make(chan struct{})
	var stranded []*flow
	for key := range n.flows.Range {
		if f := key.(*flow); f.path == path && f.stranded.CompareAndSwap(nil, &delivered) {
			stranded = append(stranded, f)
		}
	}
	time.Sleep(gather)
	for _, f := range stranded {
		f.sender.Close()
	}
	return func() { close(delivered) }
}

// hold subjects a flow to all that befalls its path, until ctx ends.
func (n *Network) hold(ctx context.Context, path Path, sender net.Conn) hold {
	f := &flow{path: path, sender: sender}
	n.flows.Store(f, nil)
	context.AfterFunc(ctx, func() { n.flows.Delete(f) })
	return func(ctx context.Context, c chunk) {
		if delivered := f.stranded.Load(); delivered != nil {
			select {
			case <-*delivered:
			case <-ctx.Done():
			}
		}
		n.await(ctx, func(cuts map[Path]Cut) bool { return cuts[path] == "" })
		n.drag(ctx, path, c)
		n.squeeze(ctx, path, len(c.bytes))
	}
}
