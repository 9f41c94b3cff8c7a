package api

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/part"
)

// This file reads Produce requests within the node's memory, however large they are.

func produceCost(frameBytes int) int {
	return transport.CallBytes + transport.FrameCost(frameBytes) + foreseenEntries*produceEntryBytes
}

func (p *produce) decode(c *call, body []byte) error {
	err := p.Decode(body, c.version, max(maxProduceEntries, int(p.room)),
		func(partitions int) { p.partitions = slices.Grow(p.partitions, partitions) },
		func(index int32, records []byte) {
			p.partitions = append(p.partitions, producePartition{produce: p, Attempt: compat.Attempt{Index: index, Records: records}})
		})
	p.transactionalID = string(p.TransactionalID[:min(len(p.TransactionalID), part.MaxIDBytes+1)]) // which is enough to refuse it
	if p.Surplus != nil {
		return p.checkSurplus()
	} else if err == nil && len(p.partitions) == 0 {
		return c.request().CheckEmptyProduce()
	}
	return err
}

// Patience is for the beginning of a Produce request.
func (c *conn) Patience(beginning []byte) time.Duration {
	r, _, _ := c.termsOf(beginning)
	return patienceOf(r.Acks, r.TimeoutMillis)
}

// Fragile reports whether closing the connection could lose or reorder the batches of a request that begins so.
func (c *conn) Fragile(beginning []byte) bool {
	r, d, version := c.termsOf(beginning)
	return r.Acks == 0 || c.client.Fragile(d.Flexible, d.FirstBatchHeader(version))
}

// termsOf decodes as far as the topics.
func (c *conn) termsOf(beginning []byte) (r wire.ProduceRequest, _ wire.Decoder, version int16) {
	d := wire.Decoder{Rest: beginning}
	api, version := c.server.apis[d.Int16()], d.Int16() // which Plan has checked
	d.Int32()
	d.NullableText()
	d.Flexible = version >= api.firstFlexible
	d.SkipTags()
	r.DecodeOpening(&d, version)
	return r, d, version
}

// patienceOf takes the timeout that a request states. A client that wants no ack would not know to send again.
func patienceOf(acks int16, timeoutMillis int32) time.Duration {
	if acks == 0 || timeoutMillis <= 0 {
		return transport.Endless
	}
	return max(leastPatience, time.Duration(timeoutMillis)*time.Millisecond)
}

func (p *produce) entries() int { return len(p.Topics) + len(p.partitions) }

// eachTopic yields the request's topics, each with its partitions.
func (p *produce) eachTopic(yield func(*wire.TopicRef, []producePartition) bool) {
	rest := p.partitions
	for i := range p.Topics {
		topic := &p.Topics[i]
		if !yield(&topic.Ref, rest[:topic.Partitions]) {
			return
		}
		rest = rest[topic.Partitions:]
	}
}

// mayInflate is asked before each compressed batch. The first may, so a client that sends the rest again gets on.
// A client that wants no acks may hang up as soon as it has sent them.
func (p *produce) mayInflate() bool {
	now := p.conn.server.now()
	if p.inflatingSince == 0 {
		p.inflatingSince = now
	}
	spent := now - p.inflatingSince
	return spent < leastPatience || spent < maxInflating && (p.Acks == 0 || !p.conn.Gone())
}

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

// A Produce request may be larger than all the node's memory for requests. If its connection were
// closed, the client would send it again for ever. So it is read as a stream, and the batches for which
// there is no room are skipped. One that could never fit is refused for good, and the others are to be retried.

var errNoRoom = errors.New("the request is too large for this node's memory: send this batch again")

// Abridge returns a Produce request in which the batches that were skipped are empty.
func (c *call) Abridge(frame *io.LimitedReader) (request []byte, err error) {
	if request, c.leftOut, err = wire.AbridgeProduce(frame, c.conn.server.transport.MaxCost(), mostEntries); err != nil {
		return nil, fmt.Errorf("a Produce request that is too large for this node's memory: %w", err)
	}
	return request, nil
}

func (c *conn) refuseLeftOut(topic *catalog.Topic, bytes int) error {
	switch limit := c.server.transport.MaxCost(); {
	case bytes > topic.Settings.MaxBatchBytes && !topic.Settings.Importing:
		return batch.TooLarge(bytes, topic.Settings.MaxBatchBytes)
	case bytes > limit:
		c.server.transport.Warn("refusing a batch that is too large for this node's memory: raise --memory, or lower the topic's max.message.bytes",
			"topic", topic.Name, "bytes", bytes, "limit", limit, "client", c.Host())
		return compat.Refuse(kerr.MessageTooLarge.Code, fmt.Sprintf("batch is larger than this node has memory for: %d > %d", bytes, limit))
	}
	return errNoRoom
}
