// Package order keeps the batches of a producer without idempotence in order when they come through different nodes. It is pure.
// Its tests are stories of whole lanes, and so are in package lane.
//
// A client's first batches through another node wait a moment for stragglers from the old one. Then a fence refuses its older
// connections. Some clients would be reordered by a refusal, and those are refused only batches that seem overtaken already. An
// owner that gives a partition up leaves what it knows of this to the next owner, as a legacy. See
// journal/order-across-routes.md.
package order

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

// A producer without idempotence has no sequences, and any node takes its appends. When its map changes, a batch that is
// still on its way through the old node must not be stored after one that came through the new.
//
// So a client's batches for a partition are taken through one node at a time. The first through another node waits
// a moment for stragglers. Then the old route ends, and a fence keeps out what is left: fence.go. A client
// that a refusal would harm has spared.go instead. See journal/order-across-routes.md.

// StragglerWait is far more than two routes differ by, unless something is wrong with one. A batch may also wait behind
// stragglers that keep coming, until it has waited for MaxStragglerWait.
const StragglerWait, MaxStragglerWait = 100 * time.Millisecond, time.Second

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
	// AtDoor says that Number is that of the virtual broker which the client dialled, and that Node stands for that broker.
	// Via is then the node that the client is connected to, whose clock Connection is on.
	// Stray says that the partition had another broker when the batch came there.
	AtDoor, Stray bool
	Via           format.NodeID
}

// PlaceAtDoor makes the virtual broker the client's route. A door leads producers with one address and id to different nodes,
// which must not look like one producer that keeps changing its map. Their broker changes only when their map does.
func (s *Sender) PlaceAtDoor(broker int64) {
	s.AtDoor, s.Numbered, s.Number, s.Via, s.Node = true, false, broker, s.Node, format.NodeID(2+broker)
}

// A Batch is what decides the turn of an append without idempotence.
type Batch struct {
	Partition      format.Partition
	Sender         *Sender
	FirstTimestamp int64
	// Append is the lane's own name for it.
	Append any
}

// A Lane is the owner whose batches are kept in order.
type Lane interface {
	Node() format.NodeID
	Now() time.Duration
	// RouteBytes is the memory for the clients that have lately appended.
	RouteBytes() int
	// Past returns nil for a partition that has had no append here.
	Past(format.Partition) *Past
	// PastFor answers the batch, and returns nil, unless its partition takes it here.
	PastFor(Batch) *Past
	// Admits answers the batch, and reports false, if it follows one of its connection that was refused.
	Admits(Batch) bool
	// Take stores the batch, and Refuse tells its client that a later one may have overtaken it.
	Take(Batch)
	Refuse(Batch)
}

// An order is what an owner knows of a client's batches, and the rule by which it takes the next.
type order interface {
	// place says where among the held ones a batch belongs, and whether it is to wait there on its own account.
	place(cs *Clients, c *Past, a Batch, held []heldBatch) (index int, waits bool)
	// pass ends any other route of the batch's partition, and reports whether the batch may be taken.
	pass(cs *Clients, c *Past, h heldBatch) bool
	// bytes is the memory that it takes, and forget returns the fence that must be kept in its place.
	bytes() int
	forget(c *Past) (fence time.Duration)
}

type client struct {
	order
	// held wait for stragglers, in the order in which they will be taken.
	held []heldBatch
}

type heldBatch struct {
	Batch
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

// Clients keeps the batches of one owner's clients in order.
type Clients struct {
	lane Lane
	// There are two tables so that the many entries of the spared never push out the others.
	fenced, spared clientTable
	// holds has the end of each batch's wait, in order.
	holds []hold
	// Began is the time at which the owner's clock was zero.
	Began time.Time
}

func NewClients(lane Lane) Clients { return Clients{lane: lane} }

// Remembered counts the clients that it knows, and a spared one once for each partition.
func (cs *Clients) Remembered() int {
	return len(cs.fenced.recent) + len(cs.fenced.older) + len(cs.spared.recent) + len(cs.spared.older)
}

type hold struct {
	*client
	until time.Duration
}

// Route takes a batch without idempotence, holds it or refuses it.
func (cs *Clients) Route(c *Past, a Batch) {
	k, h := cs.client(a), heldBatch{a, cs.lane.Now(), cs.lane.Now()}
	index, waits := k.place(cs, c, a, k.held)
	if index == 0 && !waits {
		cs.pass(k, c, h)
		return
	}
	if waits {
		h.until += StragglerWait
		cs.holds = append(cs.holds, hold{k, h.until})
	}
	k.held = slices.Insert(k.held, index, h)
}

func (cs *Clients) pass(k *client, c *Past, h heldBatch) {
	a, before := h.Batch, k.bytes()
	switch {
	case !cs.lane.Admits(a):
	case k.pass(cs, c, h):
		cs.lane.Take(a)
	default:
		cs.lane.Refuse(a)
	}
	cs.tableOf(a).recentBytes += k.bytes() - before
}

// release passes the first of a client's held batches, as far as they are due.
func (cs *Clients) release(k *client, now time.Duration) {
	due := 0
	for i, h := range k.held {
		if i == due && h.until <= now || h.since+MaxStragglerWait <= now {
			due = i + 1
		}
	}
	for _, h := range k.held[:due] {
		if c := cs.lane.PastFor(h.Batch); c != nil {
			cs.pass(k, c, h)
		}
	}
	if k.held = slices.Delete(k.held, 0, due); len(k.held) == 0 {
		k.held = nil
	}
}

// ReleaseDue passes what has waited for long enough, and returns when the next will have.
func (cs *Clients) ReleaseDue(now time.Duration) (next time.Duration) {
	for holds := &cs.holds; len(*holds) > 0; *holds = (*holds)[1:] {
		h := (*holds)[0]
		if h.until > now {
			return h.until
		}
		cs.release(h.client, now)
	}
	return chain.Never
}

func (cs *Clients) tableOf(a Batch) *clientTable {
	if a.Sender.Spared {
		return &cs.spared
	}
	return &cs.fenced
}

func (cs *Clients) client(a Batch) *client {
	t, key := cs.tableOf(a), clientKey{client: a.Sender.Client}
	if a.Sender.Spared {
		key.partition = a.Partition
	}
	if t.recent == nil || t.recentBytes > cs.lane.RouteBytes() {
		cs.ReleaseDue(chain.Never)
		for key, k := range t.older { // in any order
			t.fence = max(t.fence, k.forget(cs.lane.Past(key.partition)))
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
