package network

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// A link is all the bandwidth that a party has, each way.
type link struct {
	out, in *rate.Limiter
	widened chan struct{}
}

// Narrow makes all of a party's connections share so many bytes a second each way, until widen is called.
func (n *Network) Narrow(party string, bytesPerSecond rate.Limit) (widen func()) {
	l := &link{rate.NewLimiter(bytesPerSecond, chunkBytes), rate.NewLimiter(bytesPerSecond, chunkBytes), make(chan struct{})}
	n.narrow.Store(party, l)
	return func() {
		n.narrow.Delete(party)
		close(l.widened)
	}
}

// squeeze returns when so many bytes have had their turn at each end of a path.
func (n *Network) squeeze(ctx context.Context, path Path, bytes int) {
	if l, found := n.narrow.Load(path.From); found {
		l.(*link).wait(ctx, l.(*link).out, bytes)
	}
	if l, found := n.narrow.Load(path.To); found {
		l.(*link).wait(ctx, l.(*link).in, bytes)
	}
}

func (l *link) wait(ctx context.Context, direction *rate.Limiter, bytes int) {
	turn := direction.ReserveN(time.Now(), bytes)
	select {
	case <-time.After(turn.Delay()):
	case <-l.widened:
	case <-ctx.Done():
		turn.Cancel()
	}
}
