package lane

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// A producer without idempotence has no sequences, and any node takes its appends. When its map changes, a batch that is
// still on its way through the old node must not be stored after one that came through the new.
//
// So a client's batches for a partition are taken through one node at a time. The first through another node waits
// a moment for stragglers. Then the old route ends, and a fence keeps out what is left: routes_fence.go. A client
// that a refusal would harm has routes_spared.go instead. See journal/order-across-routes.md.

// stragglerWait is far more than two routes differ by, unless something is wrong with one. A batch may also wait behind
// stragglers that keep coming, until it has waited for maxStragglerWait.
const stragglerWait, maxStragglerWait = 100 * time.Millisecond, time.Second

// A Sender is where a batch came from.
type Sender struct {
	// Client is a hash of its address and its id.
	Client uint64
	// Node is the one that it is connected to, and zero for the owner.
	Node format.NodeID
	// Connected is no later than when the connection's first batch was sent, on the clock of whichever node has the batch now.
	Connected time.Time
	// Connection is that time on Node's own clock. It names the connection, and tells which of two is the newer.
	Connection time.Duration
	// Spared says that the client may not be refused on doubt. Numbered says that a later batch of its has no lower Number.
	Spared, Numbered bool
	Number           int64
	// Arrived is no earlier than when Node began to read the request, on the same clock as Connected.
	Arrived time.Time
	// A spared client that is Fragile is refused only a batch that is a second late, and one that is Unacked none at all.
	// Shared says that several producers have this address and id, so an old timestamp counts only if it is older than usual.
	Fragile, Shared, Unacked bool
}

// An order is what an owner knows of a client's batches, and the rule by which it takes the next.
type order interface {
	// place says where among the held ones a batch belongs, and whether it is to wait there on its own account.
	place(o *Owner, c *cursor, a *Append, held []heldBatch) (index int, waits bool)
	// pass ends any other route of the batch's partition, and reports whether the batch may be taken.
	pass(o *Owner, c *cursor, h heldBatch) bool
	// bytes is the memory that it takes, and forget returns the fence that must be kept in its place.
	bytes() int
	forget(c *cursor) (fence time.Duration)
}

type client struct {
	order
	// held wait for stragglers, in the order in which they will be taken.
	held []heldBatch
}

type heldBatch struct {
	*Append
	since, until time.Duration
}

// A clientKey has a partition only if the client is spared.
type clientKey struct {
	client    uint64
	partition format.Partition
}

// A clientTable forgets its older half when the recent one is full.
type clientTable struct {
	recent, older map[clientKey]*client
	recentBytes   int
	// fence stands for all that it has forgotten.
	fence time.Duration
}

type clients struct {
	// There are two tables so that the many entries of the spared never push out the others.
	fenced, spared clientTable
	// holds has the end of each batch's wait, in order.
	holds []hold
	// began is the time at which the owner's clock was zero.
	began time.Time
}

type hold struct {
	*client
	until time.Duration
}

// route takes a batch without idempotence, holds it or refuses it.
func (o *Owner) route(c *cursor, a *Append) {
	k, h := o.client(a), heldBatch{a, o.now, o.now}
	index, waits := k.place(o, c, a, k.held)
	if index == 0 && !waits {
		o.pass(k, c, h)
		return
	}
	if waits {
		h.until += stragglerWait
		o.clients.holds = append(o.clients.holds, hold{k, h.until})
	}
	k.held = slices.Insert(k.held, index, h)
}

func (o *Owner) pass(k *client, c *cursor, h heldBatch) {
	a, before := h.Append, k.bytes()
	if err := o.broken.behindRefusal(a); err != nil {
		o.turnAway(a, err)
	} else if k.pass(o, c, h) {
		o.take(c, a)
	} else {
		o.turnAway(a, ErrOldRoute)
	}
	o.clients.tableOf(a).recentBytes += k.bytes() - before
}

// release passes the first of a client's held batches, as far as they are due.
func (o *Owner) release(k *client, now time.Duration) {
	due := 0
	for i, h := range k.held {
		if i == due && h.until <= now || h.since+maxStragglerWait <= now {
			due = i + 1
		}
	}
	for _, h := range k.held[:due] {
		if c := o.cursorFor(h.Append); c != nil {
			o.pass(k, c, h)
		}
	}
	if k.held = slices.Delete(k.held, 0, due); len(k.held) == 0 {
		k.held = nil
	}
}

// releaseDue passes what has waited for long enough, and returns when the next will have.
func (o *Owner) releaseDue(now time.Duration) (next time.Duration) {
	for holds := &o.clients.holds; len(*holds) > 0; *holds = (*holds)[1:] {
		h := (*holds)[0]
		if h.until > now {
			return h.until
		}
		o.release(h.client, now)
	}
	return Never
}

func (cs *clients) tableOf(a *Append) *clientTable {
	if a.Sender.Spared {
		return &cs.spared
	}
	return &cs.fenced
}

func (o *Owner) client(a *Append) *client {
	t, key := o.clients.tableOf(a), clientKey{client: a.Sender.Client}
	if a.Sender.Spared {
		key.partition = a.Partition
	}
	if t.recent == nil || t.recentBytes > o.limits.RouteBytes {
		o.releaseDue(Never)
		for key, k := range t.older { // in any order
			t.fence = max(t.fence, k.forget(o.cursors[key.partition]))
		}
		t.older, t.recent, t.recentBytes = t.recent, map[clientKey]*client{}, 0
	}
	if k := t.recent[key]; k != nil {
		return k
	}
	k := t.older[key]
	switch delete(t.older, key); {
	case k != nil:
	case a.Sender.Spared:
		k = &client{order: new(sparedOrder)}
	default:
		k = &client{order: &fencedOrder{ended: t.fence}}
	}
	t.recent[key], t.recentBytes = k, t.recentBytes+k.bytes()
	return k
}
