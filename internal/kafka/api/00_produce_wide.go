package api

import (
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
)

// A request's entries are charged for once they are decoded, since its size says little of their number. That will not
// do for one with tens of thousands in a few bytes each, so those are counted first, and wait for room like any heavy request.
// Those that do not fit the room are told to come again, straight from the request's bytes.

// mostEntries is every partition of a cluster, with a topic for each.
const mostEntries = 2 * catalog.MaxPartitions

// roomForEntries is how many fit in the room for large requests.
func (s *Server) roomForEntries() int {
	return max(maxProduceEntries, min(s.transport.LargeRoomBytes()/produceEntryBytes, mostEntries))
}

// awaitRoomForEntries reports false if the call is over.
func (c *call) awaitRoomForEntries(body []byte) bool {
	s := c.conn.server.transport
	if !s.Large(len(body) / wire.MinProduceTopicBytes * produceEntryBytes) {
		return true
	}
	bytes := min(wire.CountProduceEntries(body, c.version), c.conn.server.roomForEntries()) * produceEntryBytes
	return !s.Large(bytes) || c.AwaitRoom(transport.Weight{Bytes: bytes})
}

// checkSurplus ends the decoding.
func (p *produce) checkSurplus() error {
	if p.room == 0 {
		return wire.ErrTooManyEntries
	}
	entries, err := p.Surplus.Check()
	if p.entries()+entries > mostEntries {
		return wire.ErrTooManyEntries
	}
	return err
}

// refuseSurplus keeps later batches from passing those that were not decoded.
func (p *produce) refuseSurplus() {
	if p.Surplus == nil {
		return
	}
	p.client.NoteSurplus(p.Surplus.Plain)
	_ = p.Surplus.Walk(func(wire.TopicRef, int) {}, func(ref wire.TopicRef, index int32, _ []byte) { // it has been checked
		if topic := p.conn.server.cachedTopic(ref); topic != nil {
			p.client.NoteSurplusIn(format.Partition{Topic: topic.ID, Index: index})
		}
	})
}

// mentionedSurplus is the part of the surplus that the reply has.
func (p *produce) mentionedSurplus() wire.Surplus {
	if p.Surplus == nil || !p.client.MentionsSurplus() {
		return wire.Surplus{}
	}
	return *p.Surplus
}
