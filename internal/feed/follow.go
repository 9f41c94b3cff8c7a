package feed

import (
	"bufio"
	"context"
	"errors"
	"net"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// redialInterval is between attempts at one owner. A new owner is dialled at once.
const redialInterval = 100 * time.Millisecond

// follow keeps a copy fed by whichever node owns its lane.
func (cs *Copies) follow(ctx context.Context, k *kept) {
	for ctx.Err() == nil {
		changed := cs.cluster.Changed.Next()
		view := cs.cluster.View()
		if route := view.Lane(k.id); route.Owner != nil && route.Owner.ID != view.Self.ID {
			cs.followOwner(ctx, k, route)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// followOwner returns when the route is superseded, or a moment after its feed has broken.
func (cs *Copies) followOwner(ctx context.Context, k *kept, route cluster.Route) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	go func() {
		defer hangUp()
		for changed := cs.cluster.Changed.Next(); !Superseded(route, cs.cluster.View().Lane(k.id)); {
			select {
			case <-changed:
				changed = cs.cluster.Changed.Next()
			case <-ctx.Done():
				return
			}
		}
	}()
	if conn, err := cs.cluster.Call(ctx, route.Owner, cluster.Feed); err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
		k.change((*Copy).Opened)
		go cs.ask(ctx, k, route.Owner, conn)
		if err := cs.receive(k, conn); errors.Is(err, format.ErrDamaged) {
			cs.lanes.Logger.Error("cannot fold what a lane's owner fed", "lane", k.id, "err", err)
		}
		conn.Close()
	}
	select {
	case <-time.After(redialInterval):
	case <-ctx.Done():
	}
}

func (cs *Copies) ask(ctx context.Context, k *kept, owner *format.Member, conn net.Conn) {
	ticker := time.NewTicker(PingInterval)
	defer ticker.Stop()
	for {
		view := cs.cluster.View()
		if stated := view.Lane(k.id).Owner; stated != nil && stated.ID == owner.ID {
			owner = stated // which names its standby
		}
		var ask Ask
		k.change(func(c *Copy) { ask = c.Ask(cs.now(), view, owner) })
		if _, err := conn.Write(ask.Encode()); err != nil {
			return
		}
		select {
		case <-ticker.C:
		case <-k.askNow:
		case <-ctx.Done():
			return
		}
	}
}

func (cs *Copies) receive(k *kept, conn net.Conn) error {
	for r := bufio.NewReaderSize(conn, bufferBytes); ; {
		conn.SetReadDeadline(time.Now().Add(silence))
		m, err := ReadMessage(r)
		if err != nil {
			return err
		}
		var changed bool
		if k.change(func(c *Copy) { changed, err = c.Take(cs.now(), &m) }); changed {
			cs.lanes.Tail.Changed.Raise()
		}
		switch {
		case err != nil:
			return err
		case m.Kind == Image:
			cs.metrics.images.Inc()
		case m.Kind != Segment:
			if k.answered.Raise(); changed {
				ring(cs.wake)
			}
		}
	}
}
