package api

import (
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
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
	if !s.Large(len(body) / minProduceTopicBytes * produceEntryBytes) {
		return true
	}
	d, entries := decoder{rest: body, flexible: c.flexible()}, 0
	if c.version >= 3 {
		d.nullableText()
	}
	d.take(2 + 4) // acks and timeout
	for range d.count(minProduceTopicBytes) {
		if entries++; c.version >= produceTopicIDVersion {
			d.uuid()
		} else {
			d.text()
		}
		for range d.count(minProducePartitionBytes) {
			entries++
			d.int32()
			d.bytes()
			d.skipTags()
		}
		d.skipTags()
	}
	bytes := min(entries, c.conn.server.roomForEntries()) * produceEntryBytes
	return !s.Large(bytes) || c.AwaitRoom(transport.Weight{Bytes: bytes})
}

// A surplus is the end of a request: so many more partitions of the last topic that was decoded, and then so many topics.
type surplus struct {
	rest               decoder
	byID               bool
	first              topicRef
	partitions, topics int
	// plain says that one of its batches has no idempotence.
	plain bool
}

// walk returns the fault of the rest of the request, if it has one. It calls onTopic for each topic but the first.
func (s surplus) walk(onTopic func(ref topicRef, partitions int), onBatch func(ref topicRef, index int32, records []byte)) error {
	for d, ref := &s.rest, s.first; ; s.topics-- {
		for range s.partitions {
			onBatch(ref, d.int32(), d.bytes())
			d.skipTags()
		}
		if d.skipTags(); s.topics == 0 || d.err() != nil {
			d.skipTags()
			return d.err()
		}
		ref, s.partitions = d.topic(s.byID, ref.name), d.count(minProducePartitionBytes)
		onTopic(ref, s.partitions)
	}
}

// checkSurplus ends the decoding.
func (p *produce) checkSurplus() error {
	s := p.surplus
	entries := p.entries() + s.partitions + s.topics
	err := s.walk(func(_ topicRef, partitions int) { entries += partitions }, func(_ topicRef, _ int32, records []byte) {
		b := batch.First(records)
		s.plain = s.plain || b != nil && !b.Idempotent()
	})
	if entries > mostEntries {
		return errTooManyEntries
	}
	return err
}

// refuseSurplus keeps later batches from passing these. After one without idempotence the connection stores no more such, and this reply is its last.
func (p *produce) refuseSurplus() {
	if p.surplus == nil {
		return
	}
	c := p.conn
	c.pipeline.adrift = c.pipeline.adrift || p.surplus.plain
	_ = p.surplus.walk(func(topicRef, int) {}, func(ref topicRef, index int32, _ []byte) { // it has been checked
		if topic := c.server.cachedTopic(ref); topic != nil {
			c.gaps.forget(format.Partition{Topic: topic.ID, Index: index})
		}
	})
}

// mentionedSurplus is empty for a client that keeps a batch only for as long as it hears nothing of it.
func (p *produce) mentionedSurplus() surplus {
	if p.surplus == nil || p.conn.gets(compat.NoRefusals) {
		return surplus{}
	}
	return *p.surplus
}

// encode leaves out the last topic's tags. Its code makes no client give a batch up, or look for another node.
func (s *surplus) encode(e *encoder, version int16) {
	if s.partitions+s.topics == 0 {
		return
	}
	_ = s.walk(func(ref topicRef, partitions int) { // it has been checked
		e.noTags()
		e.topic(ref)
		e.length(partitions)
	}, func(_ topicRef, index int32, _ []byte) {
		e.produced(version, index, codeInDoubt, -1, -1, -1, "")
		e.noTags()
	})
}
