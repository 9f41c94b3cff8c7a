package deputy

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// A link is one connection to an owner. It is guarded by the Router's lock.
type link struct {
	outbox *outbox
	hangUp context.CancelFunc
	over   bool
	// shown is the owner's time in its last frame, which came at shownAt.
	shown                                time.Duration
	shownAt, dialledAt, pingedAt, usedAt time.Time
	// silentSince is the last frame of any link to this owner, or when it was first wanted after that.
	silentSince time.Time
	// heardFor is from dialledAt to the last byte, which may be part of a long answer.
	heardFor atomic.Int64

	lastTicket uint64
	out        map[uint64]*errand
}

// linkTo may return one that is not yet connected, or has just failed.
func (r *Router) linkTo(owner *format.Statement) *link {
	now := time.Now()
	l, silentSince := r.links[owner.ID], now
	if l != nil && now.Sub(l.usedAt) <= HoldFor {
		silentSince = l.silentSince
	}
	if l == nil || l.over && now.Sub(l.dialledAt) >= timing.KeepAlive {
		ctx, cancel := context.WithCancel(r.ctx)
		l = &link{outbox: newOutbox(), hangUp: cancel, dialledAt: now, out: map[uint64]*errand{}}
		r.links[owner.ID] = l
		l.ping()
		go r.connect(ctx, l, owner)
	}
	l.usedAt, l.silentSince = now, silentSince
	return l
}

// lost reports whether it is no use to wait for this owner.
func (l *link) lost() bool { return time.Since(l.silentSince) > HoldFor }

// ready reports whether a request would have half of its life left.
func (l *link) ready() bool { return !l.over && time.Since(l.shownAt) < life/2 }

func (l *link) ping() {
	l.pingedAt = time.Now()
	l.outbox.post(frame{})
}

func (l *link) send(e *errand) {
	l.lastTicket++
	l.out[l.lastTicket] = e
	principal, host := e.origin.Caller.Identity()
	h := header{Ticket: l.lastTicket, Clock: l.shown, Shard: e.shard, Changes: e.origin.Permit != nil}
	if c := e.origin.Connection; c.ID != 0 {
		// The owner's clock had gone on by the time that it was shown here, so this errs towards the past.
		h.Connection, h.Since = c.ID, l.shown+c.Since.Sub(l.shownAt)
	}
	l.outbox.post(frame{h, principal, host, e.body, e.release})
	e.body, e.release = nil, nil
}

func (r *Router) tendLinks() {
	for id, l := range r.links {
		silent := time.Since(l.dialledAt)-time.Duration(l.heardFor.Load()) > life
		switch {
		case len(l.out) == 0 && time.Since(l.usedAt) > timing.KeepIdle:
			l.hangUp()
			delete(r.links, id)
		case silent, l.over:
			l.hangUp()
		case time.Since(l.pingedAt) >= timing.KeepAlive:
			l.ping()
		}
	}
}

// connect is a link's life. Only a request brings another: see linkTo.
func (r *Router) connect(ctx context.Context, l *link, owner *format.Statement) {
	read := func(_ context.Context, conn net.Conn) {
		l.heardFor.Store(int64(time.Since(l.dialledAt))) // in the handshake, which has just ended
		for in := framing.Of(bufio.NewReader(listener{conn, l})); r.receive(l, in) == nil; {
		}
	}
	r.config.Dial.Connect(ctx, owner, mesh.Stream{Halves: []mesh.Half{l.outbox.drain, read}, Ended: func() { r.ended(l) }})
}

// ended gives up what a link has left unanswered, but only when its life is over: it may still be on its way.
func (r *Router) ended(l *link) {
	l.outbox.close()
	l.hangUp()
	r.mu.Lock()
	defer r.mu.Unlock()
	l.over = true
	time.AfterFunc(life-time.Since(l.shownAt), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, e := range l.out {
			r.returned(l, e, errUnserved)
			e.answer(nil, errUnserved)
		}
		clear(l.out)
		r.advanceAll()
	})
}

// A listener notes that its link is not silent.
type listener struct {
	conn io.Reader
	link *link
}

func (l listener) Read(p []byte) (int, error) {
	n, err := l.conn.Read(p)
	l.link.heardFor.Store(int64(time.Since(l.link.dialledAt)))
	return n, err
}

// receive takes one frame from the owner.
func (r *Router) receive(l *link, in *mesh.Frames[header]) error {
	h, err := in.Header()
	if err != nil {
		return err
	}
	shownAt, outcome := time.Now(), kerr.ErrorForCode(h.Code)
	var body []byte
	release := func() {}
	if h.bytes() > 0 {
		if body, release, err = readRest(in, h, r.config.Memory, 0); err != nil {
			return err
		} else if release == nil {
			outcome, release = errUnserved, func() {}
		}
	}

	r.mu.Lock()
	wasReady, e := l.ready(), l.out[h.Ticket]
	if l.shown, l.shownAt, l.silentSince = h.Clock, shownAt, shownAt; e != nil {
		delete(l.out, h.Ticket)
		r.returned(l, e, outcome)
		r.advance(&r.queues[e.shard])
	}
	if !wasReady {
		r.advanceAll()
	}
	r.mu.Unlock()

	if e == nil {
		r.stirred.Raise()
		release()
		return nil
	}
	e.origin.keep(release)
	e.answer(body, outcome)
	return nil
}
