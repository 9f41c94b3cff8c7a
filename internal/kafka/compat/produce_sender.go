package compat

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/order"
	"driftlog/internal/quota"
)

// An owner keeps the batches of a producer without idempotence in order, and needs to know how each came (order/order.go).

// FenceMark, in a client.id such as "checkout,order=fenced", says that the client does not retry. So the fence cannot harm its order.
const FenceMark = "order=fenced"

// An origin is what a connection knows of such a producer. It belongs to the reader.
type origin struct {
	// since is no later than when the client sent its first batch here.
	since time.Time
	// traits are for a client that does not name its software.
	traits Traits
	// client is 0 until that first batch, which settles the rest.
	client    uint64
	gets      Set
	namesakes *namesakes
}

// SenderKey tells a producer without idempotence from others, as far as that can be done before it has logged in. It is never 0.
func (r Request) SenderKey() uint64 { return r.Client().Key | 1 }

func (p *Produce) connection() time.Duration { return p.origin.since.Sub(p.registry.TimeOf(0)) }

func (p *Produce) sender(b batch.Batch, wallClock func() time.Time) lane.Sender {
	c, o, acks := p.Conn, &p.origin, p.Acks
	if o.client == 0 {
		o.client, o.gets = p.SenderKey(), Set(c.workarounds.Load())
		if o.traits.Produced(p.Version, p.CorrelationID, b.LeaderEpoch(), b.ProducerEpoch(), b.BaseSequence()); !o.traits.Named {
			o.gets = o.traits.Match()
			c.registry.observer.Suspected(o.gets)
		}
		marked := slices.Contains(strings.Split(p.ClientID, ","), FenceMark)
		if marked {
			o.gets &= Hush // which keeps a stopping node from closing on its requests
		}
		// Anyone may take an id. A marked client's key has no address, and behind a door the address is only the door's word.
		// So the user counts, or one could fence another for good.
		if marked || c.door != nil && c.socket.Principal() != "User:"+quota.Anonymous {
			o.client = hashClient(o.client, c.socket.Principal()) | 1
		}
		if c.plain.Store(true); o.gets.Has(NoFence) {
			o.namesakes = c.registry.senders.join(c, o.client, b.FirstTimestamp())
		}
	}
	number, n := b.FirstTimestamp(), o.namesakes
	if o.gets.Has(NumberedByRequest) {
		number = int64(p.CorrelationID)
	}
	sender := lane.Sender{
		Client: o.client, Connected: o.since, Connection: p.connection(), Number: number,
		Spared:   acks == 0 || o.gets.Has(NoFence), // without acks, a refusal would lose all that is behind it
		Numbered: acks != 0 && n != nil && !n.several.Load() && o.gets.Has(NumberedByRequest|NumberedByTime),
		Arrived:  c.registry.TimeOf(p.Began),
		Fragile:  !o.traits.Named, Shared: n != nil && n.shares(c, b.FirstTimestamp(), wallClock), Unacked: acks == 0,
	}
	if c.door != nil {
		sender.Shared = true // since no node sees all the producers with this name
		sender.PlaceAtDoor(int64(c.door.broker))
	}
	return sender
}

// Producers on one machine often have the same client.id, and then the numbers of one say nothing of the other's.
// They have the same map too, and a producer has one connection to a node. So a node can tell.

// namesakes are the open connections of one address and client.id.
type namesakes struct {
	key uint64
	// connections is guarded by senders.mu.
	connections int
	// several says that two were open at once, and shared that they are not one producer's old and new.
	several, shared atomic.Bool
	// newest is when the last of them was accepted, and firstMade is its first batch's timestamp.
	newest, firstMade atomic.Int64
}

// shares takes a batch that was made after a newer connection's first, and comes on an older one, for a second producer's.
func (n *namesakes) shares(c *Conn, made int64, wallClock func() time.Time) bool {
	seemsNow := func(millis int64) bool { return wallClock().Sub(time.UnixMilli(millis)).Abs() <= order.ClockSlack }
	if !n.shared.Load() && int64(c.accepted) < n.newest.Load() && made > n.firstMade.Load() && seemsNow(made) && seemsNow(n.firstMade.Load()) {
		n.shared.Store(true)
	}
	return n.shared.Load()
}

type senders struct {
	mu    sync.Mutex
	byKey map[uint64]*namesakes
}

func (s *senders) join(c *Conn, key uint64, made int64) *namesakes {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.byKey[key]
	if n == nil {
		n = &namesakes{key: key}
	}
	if n.connections > 0 {
		n.several.Store(true)
	}
	if int64(c.accepted) > n.newest.Load() {
		n.firstMade.Store(made)
		n.newest.Store(int64(c.accepted))
	}
	if !c.leftSenders {
		n.connections, s.byKey[key], c.joined = n.connections+1, n, n
	}
	return n
}

func (s *senders) leave(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.leftSenders = true; c.joined != nil {
		if c.joined.connections--; c.joined.connections == 0 {
			delete(s.byKey, c.joined.key)
		}
	}
}
