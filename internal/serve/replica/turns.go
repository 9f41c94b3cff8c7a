package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// This file is who reads a cold lane: one with thousands of slots past its checkpoint, which no node has followed. Its
// successor, its rescuers and every node's replica would all read them at once, and none would have the processor to finish.
//
// So before each page a reader asks the others, and waits if one comes before it and is getting on. A takeover comes before a replica, and
// then whoever is further on. The replicas borrow what that one has read. This is only a hint: two readers cost time, and nothing else.

// turnLasts is how long after a reader last got further the others still wait for it. It covers a page, or the takeover after the last.
var turnLasts = store.Wait{RoundTrips: 10, Plus: 2 * time.Second}

// ErrNotOurTurn ends a successor's read, because its role changed while it waited for another node.
var ErrNotOurTurn = errors.New("another node has been reading the lane")

// A turn is how far one node has come in reading a cold lane.
type turn struct {
	Node format.NodeID
	// Taking says that it reads in order to take the lane over.
	Taking bool
	Next   format.Position
}

// before reports whether the other should wait for this one.
func (t turn) before(other turn) bool {
	switch {
	case t.Taking != other.Taking:
		return t.Taking
	case t.Next != other.Next:
		return other.Next.Before(t.Next)
	}
	return t.Node < other.Node
}

// A turnAnswer is what a node has to do with a cold lane.
type turnAnswer struct {
	// Turn is nil unless it has got further lately.
	Turn *turn
	// Lends is how far its replica is, if that has been at the lane's end lately, and else [chain.Nowhere].
	Lends format.Position
}

// turns are those of one node.
type turns struct {
	mu    sync.Mutex
	noted map[turnKey]progress
}

type turnKey struct {
	lane   format.LaneID
	taking bool
}

type progress struct {
	next format.Position
	// at is when it came there.
	at       time.Duration
	caughtUp bool
}

// note does not count a place that is noted already as progress, so a reader that keeps failing there loses its turn.
func (t *turns) note(key turnKey, p progress) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.noted == nil {
		t.noted = map[turnKey]progress{}
	}
	if was, known := t.noted[key]; !known || was.next != p.next || was.caughtUp != p.caughtUp {
		t.noted[key] = p
	}
}

func (t *turns) forget(key turnKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.noted, key)
}

func (t *turns) since(key turnKey, at time.Duration) (progress, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, known := t.noted[key]
	return p, known && p.at >= at
}

// TellTurn answers [mesh.Turn].
func (im *Images) TellTurn(ctx context.Context, id format.LaneID) (turnAnswer, error) {
	return im.Replicas.tellTurn(ctx, id)
}

func (rs *Replicas) tellTurn(_ context.Context, id format.LaneID) (turnAnswer, error) {
	answer, lends := turnAnswer{Lends: chain.Nowhere}, rs.Age(id) < cluster.BorrowAfter
	lately := rs.shell.Now() - turnLasts.At(rs.shell.StoreLatency())
	for _, taking := range []bool{false, true} {
		if p, getsOn := rs.turns.since(turnKey{id, taking}, lately); getsOn {
			answer.Turn, lends = &turn{rs.shell.View().Self.ID, taking, p.next}, lends || p.caughtUp
		}
	}
	if r := rs.get(id); r != nil && lends {
		answer.Lends = r.log.Next()
	}
	return answer, nil
}

// ReadToTake is for a new successor's follower, whose state the function gives.
func (rs *Replicas) ReadToTake(id format.LaneID, state func() *fold.State) chain.ColdReader {
	rs.turns.forget(turnKey{id, true})
	return &coldRead{Replicas: rs, lane: id, successor: state}
}

// BeginToTake says that a successor is about to load a checkpoint. A replica would find the lane cold sooner than it does.
func (rs *Replicas) BeginToTake(id format.LaneID) {
	rs.turns.note(turnKey{id, true}, progress{next: chain.Nowhere, at: rs.shell.Now()})
}

// A coldRead is a [chain.ColdReader].
type coldRead struct {
	*Replicas
	lane format.LaneID
	// successor is nil for a replica's.
	successor func() *fold.State
}

func (c *coldRead) role() routing.Action { return c.shell.View().Lane(c.lane).Role.Action }

func (c *coldRead) AwaitTurn(ctx context.Context, next format.Position) error {
	own := turn{c.shell.View().Self.ID, c.successor != nil, next}
	key := turnKey{c.lane, own.Taking}
	for leader := (*format.Statement)(nil); ; {
		if own.Taking && (c.role() == routing.Ignore || c.role() == routing.Follow) {
			return ErrNotOurTurn
		} else if r := c.get(c.lane); !own.Taking && r != nil && next.Before(r.log.Next()) {
			r.driver.Interrupt() // its feed or a successor has brought it further, so the next look has less to read
			return cmp.Or(ctx.Err(), ErrNotOurTurn)
		}
		asked := []*format.Statement{leader}
		if leader == nil {
			c.turns.note(key, progress{next: next, at: c.shell.Now()})
			asked = c.likelyReaders()
		}
		found, lenders := c.ask(ctx, asked, own)
		switch {
		case !own.Taking && c.borrowImage(ctx, imageWanted{c.lane, lane.Never}, lenders...):
			return cmp.Or(ctx.Err(), ErrNotOurTurn)
		case found == nil && leader == nil:
			return ctx.Err()
		case found != nil:
			if c.turns.forget(key); !sleep.For(ctx, timing.KeepAlive) {
				return ctx.Err()
			}
		}
		leader = found
	}
}

// CaughtUp gives this node's replica what a successor has read, and so lets the others borrow it.
func (c *coldRead) CaughtUp() {
	state := c.successor()
	c.Offer(state)
	c.turns.note(turnKey{c.lane, true}, progress{next: state.Next, at: c.shell.Now(), caughtUp: true})
}

// likelyReaders are this node, the lane's successor, and those that rescue it or keep up with it.
func (c *coldRead) likelyReaders() []*format.Statement {
	view := c.shell.View()
	nodes := append(view.Lenders(c.lane), view.Self)
	if named := view.Lane(c.lane).Reader; named != nil && !slices.ContainsFunc(nodes, func(m *format.Statement) bool { return m.ID == named.ID }) {
		nodes = append(nodes, named)
	}
	return nodes
}

// ask finds the node whose turn comes first, if that is before our own, and the peers that can lend more than we have.
func (c *coldRead) ask(ctx context.Context, nodes []*format.Statement, own turn) (leader *format.Statement, lenders []*format.Statement) {
	ctx, cancel := context.WithTimeout(ctx, timing.Brief)
	defer cancel()
	answers := make([]turnAnswer, len(nodes))
	var asking sync.WaitGroup
	for i, m := range nodes {
		asking.Go(func() {
			var err error
			if answers[i], err = cluster.Ask(ctx, c.config.Cluster, m, mesh.Turn, c.tellTurn, c.lane); err != nil {
				answers[i] = turnAnswer{Lends: chain.Nowhere}
			}
		})
	}
	asking.Wait()
	first := own
	for i, answer := range answers {
		if answer.Turn != nil && answer.Turn.before(first) {
			leader, first = nodes[i], *answer.Turn
		}
		if own.Next.Before(answer.Lends) && nodes[i].ID != own.Node {
			lenders = append(lenders, nodes[i])
		}
	}
	return leader, lenders
}
