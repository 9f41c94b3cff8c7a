package feed

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/timing"
)

// A Receiver takes one feed after another.
type Receiver interface {
	// Opened says that there is a new feed.
	Opened()
	// Ask is what to send its owner now.
	Ask(owner *format.Statement) Ask
	// Take takes its next message. An error ends it.
	Take(*Message) error
}

// A Link keeps a receiver fed by whichever node owns a lane.
type Link struct {
	Lane     format.LaneID
	Cluster  *cluster.Cluster
	Receiver Receiver
	// AskNow cuts short the wait for the next ping.
	AskNow  <-chan struct{}
	Metrics *Metrics
	Logger  *slog.Logger
}

// Superseded reports whether a feed that was opened on a route should be given up. While a lane is
// being handed over it has no Owner, and the last one still has segments to send.
func Superseded(opened, now routing.Route) bool {
	return now.Epoch > opened.Epoch || now.Owner != nil && now.Owner.ID != opened.Owner.ID
}

// Run returns when the context ends.
func (l *Link) Run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := l.Cluster.Changed.Next()
		view := l.Cluster.View()
		if route := view.Lane(l.Lane); route.Owner != nil && route.Owner.ID != view.Self.ID {
			l.follow(ctx, route)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// follow returns when the route is superseded, or a moment after its feed has broken.
func (l *Link) follow(ctx context.Context, route routing.Route) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	go func() {
		defer hangUp()
		for changed := l.Cluster.Changed.Next(); !Superseded(route, l.Cluster.View().Lane(l.Lane)); {
			select {
			case <-changed:
				changed = l.Cluster.Changed.Next()
			case <-ctx.Done():
				return
			}
		}
	}()
	opened := sync.OnceFunc(l.Receiver.Opened) // before either half begins
	var shares atomic.Bool
	ask := func(ctx context.Context, conn net.Conn) {
		opened()
		l.ask(ctx, route.Owner, conn, &shares)
	}
	receive := func(ctx context.Context, conn net.Conn) {
		opened()
		if err := l.receive(ctx, conn, &shares); errors.Is(err, format.ErrDamaged) {
			l.Logger.Error("cannot fold what a lane's owner fed", "lane", l.Lane, "err", err)
		}
	}
	l.Cluster.Mesh.Caller(mesh.Feed).Connect(ctx, route.Owner, mesh.Stream{Halves: []mesh.Half{ask, receive}, RedialAfter: links.PingInterval})
}

func (l *Link) ask(ctx context.Context, owner *format.Statement, conn net.Conn, shares *atomic.Bool) {
	ticker := time.NewTicker(links.PingInterval)
	defer ticker.Stop()
	for {
		if stated := l.Cluster.View().Lane(l.Lane).Owner; stated != nil && stated.ID == owner.ID {
			owner = stated // which names its standby
		}
		ask := l.Receiver.Ask(owner)
		if l.Cluster.View().Fitness.Relieves {
			ask.MaxBodyBytes = 0 // the owner needs its link for puts and packs
		}
		if !shares.Load() {
			ask.Sharing = Sharing{}
		}
		if _, err := conn.Write(ask.Encode()); err != nil {
			return
		}
		select {
		case <-ticker.C:
		case <-l.AskNow:
		case <-ctx.Done():
			return
		}
	}
}

func (l *Link) receive(ctx context.Context, conn net.Conn, shares *atomic.Bool) error {
	for r := bufio.NewReaderSize(conn, bufferBytes); ctx.Err() == nil; {
		conn.SetReadDeadline(time.Now().Add(timing.PeerGone))
		m, err := ReadMessage(r)
		if err == nil && m.Kind == Image {
			shares.Store(m.Number >= Shares)
			err = admission.Hold(ctx, fold.LoadCost(len(m.Head)), func() error { return l.Receiver.Take(&m) })
		} else if err == nil {
			err = l.Receiver.Take(&m)
		}
		if err != nil {
			return err
		} else if m.Kind == Image {
			l.Metrics.images.Inc()
		}
	}
	return nil
}
