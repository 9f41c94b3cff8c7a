// Package forward passes appends from the node that a producer talks to on to their lanes' owners.
//
// Appends to one owner take effect in the order in which they came. When a link fails, all that is
// on it gets an error that clients retry, and the lanes recognise the retries of what was stored.
package forward

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// gapMemory is how long after a failure a missing batch may be our doing.
const gapMemory = 30 * time.Second

// A Forwarder has one link to each owner that it has had an append for.
type Forwarder struct {
	dial func(ctx context.Context, owner *format.Member) (net.Conn, error)

	mu       sync.Mutex
	links    map[format.NodeID]*link
	lastID   uint64
	failedAt time.Time
}

type link struct {
	outbox *outbox
	cancel context.CancelFunc
	// waiting is bounded by the Kafka server's memory, which holds each request until it is answered.
	waiting map[uint64]*lane.Append
}

func New(dial func(context.Context, *format.Member) (net.Conn, error)) *Forwarder {
	return &Forwarder{dial: dial, links: map[format.NodeID]*link{}}
}

// Append does not block. With no owner, it fails.
func (f *Forwarder) Append(owner *format.Member, a *lane.Append) {
	if owner == nil {
		f.finish(a, lane.ErrNotOwner)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.links[owner.ID]
	if l == nil {
		ctx, cancel := context.WithCancel(context.Background())
		l = &link{outbox: newOutbox(), cancel: cancel, waiting: map[uint64]*lane.Append{}}
		f.links[owner.ID] = l
		go f.run(ctx, owner, l)
	}
	f.lastID++
	l.waiting[f.lastID] = a
	l.outbox.add(request{f.lastID, a.Partition, a.Batch}.encode)
}

// Follow gives up on the owners that are out of reach, sooner than a client would.
func (f *Forwarder) Follow(view *cluster.View) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, l := range f.links {
		if _, reachable := slices.BinarySearchFunc(view.Members, id, format.CompareID); !reachable {
			l.cancel()
		}
	}
}

func (f *Forwarder) run(ctx context.Context, owner *format.Member, l *link) {
	if conn, err := f.dial(ctx, owner); err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
		go l.outbox.send(ctx, conn)
		f.listen(l, bufio.NewReader(conn))
	}
	l.cancel()
	f.mu.Lock()
	delete(f.links, owner.ID)
	f.failedAt = time.Now()
	f.mu.Unlock()
	for _, a := range l.waiting {
		f.finish(a, lane.ErrNotOwner)
	}
}

func (f *Forwarder) listen(l *link, r *bufio.Reader) {
	for {
		outcomes, err := readAll(r, decodeOutcome)
		if err != nil {
			return
		}
		for _, o := range outcomes {
			f.mu.Lock()
			a := l.waiting[o.id]
			delete(l.waiting, o.id)
			f.mu.Unlock()
			if a != nil {
				a.Offset, a.Start = o.offset, o.start
				f.finish(a, o.err)
			}
		}
	}
}

// finish softens "out of order" after a failure. A client's own connection never loses a batch and
// delivers the next, but a link that is replaced does, and the owner cannot tell.
func (f *Forwarder) finish(a *lane.Append, err error) {
	if a.Err = err; err != nil {
		f.mu.Lock()
		if errors.Is(err, lane.ErrNotOwner) {
			f.failedAt = time.Now()
		} else if errors.Is(err, lane.ErrOutOfOrder) && time.Since(f.failedAt) < gapMemory {
			a.Err = lane.ErrOvertaking
		}
		f.mu.Unlock()
	}
	a.Waiter.Done()
}

// Serve is the owner's end of a link. appendHere must not forward again.
func Serve(ctx context.Context, conn net.Conn, appendHere func([]lane.Append)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := newOutbox()
	go answers.send(ctx, conn)
	for r := bufio.NewReader(conn); ; {
		requests, err := readAll(r, decodeRequest)
		if err != nil {
			return
		}
		appends, waiters := make([]lane.Append, len(requests)), make([]waiter, len(requests))
		for i, request := range requests {
			waiters[i] = waiter{request.id, &appends[i], answers}
			appends[i] = lane.Append{Partition: request.partition, Batch: request.batch, Waiter: &waiters[i]}
		}
		appendHere(appends)
	}
}

type waiter struct {
	id      uint64
	append  *lane.Append
	answers *outbox
}

func (w *waiter) Done() {
	w.answers.add(outcome{w.id, w.append.Offset, w.append.Start, w.append.Err}.encode)
}
