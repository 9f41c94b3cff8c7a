package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// maxInFlight is Kafka's limit for an idempotent client: requests on a connection, and so batches of a partition.
const maxInFlight = 5

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A swarm is what the light clients of a process have in common.
type swarm struct {
	Light
	topic       string
	partitions  int32
	partitioner kgo.TopicPartitioner
	ids         *kgo.Client // gets their producer ids
	counts      *setbackCounts
	warmingUp   func() bool
}

// warmupTimeout is Java's default. A ramp is far steeper than any real load's, and a storm of
// timeouts that it set off would outlast the warm-up.
const warmupTimeout = 30 * time.Second

func (s *swarm) timeout() time.Duration {
	if s.warmingUp() {
		return max(s.Timeout, warmupTimeout)
	}
	return s.Timeout
}

// A lightClient carries a light producer, or a few. It has its own client id, Metadata and connections.
//
// A franz-go client holds about half a megabyte for a topic of 512 partitions, and 40,000 do not
// fit. This one keeps only what is unacknowledged, and still does all that an idempotent client
// must: it numbers batches, keeps five requests in flight, and retries in order, for ever, wherever
// hints and metadata point. It is for producers that are slow: each event is a batch of its own.
//
// One goroutine has all of its state. Others send it functions.
type lightClient struct {
	*swarm
	format *kmsg.RequestFormatter
	inbox  chan func()
	closed chan struct{}

	brokers []string // as Metadata last listed them
	routes  routes
	refresh refresh
	aging   *time.Timer

	queues map[int32]*queue // of the partitions that have something unacknowledged
	links  map[string]*link // by address
}

// A lightProducer is a producer id and its sequences.
type lightProducer struct {
	*lightClient
	id        int64
	epoch     int16
	sequences []int32 // by partition

	// With a lifetime, it asks for its successor's id at replaceAt, and carries on until that has come.
	lifetime  time.Duration
	replaceAt time.Time
	successor atomic.Pointer[lightProducer]
	// unanswered must be 0 for that, since no order is promised between two producers.
	unanswered atomic.Int32
}

// A lightBatch is one event, encoded once, so that every retry sends the same bytes.
type lightBatch struct {
	record  *kgo.Record
	promise func(*kgo.Record, error)
	encoded []byte
}

// A queue is one partition's unacknowledged batches, oldest first.
type queue struct {
	batches []*lightBatch
	// The first sent of them have been sent, all on one link, and inFlight of those await an answer.
	sent, inFlight int
	link           *link
	// failing holds the queue back from its first failure, through its last answer and a pause.
	failing  bool
	failures int
}

func (s *swarm) newClient(id string, brokers []string) *lightClient {
	const inboxLength = 64
	c := &lightClient{
		swarm: s, format: kmsg.NewRequestFormatter(kmsg.FormatterClientID(id)),
		inbox: make(chan func(), inboxLength), closed: make(chan struct{}),
		brokers: brokers, routes: newRoutes(s.Route, id, s.partitions),
		queues: map[int32]*queue{}, links: map[string]*link{},
	}
	go c.run()
	return c
}

func (c *lightClient) run() {
	c.refreshWhenOld(rand.N(c.MetadataAge))
	for (<-c.inbox)(); c.links != nil; (<-c.inbox)() {
		c.send()
		c.askIfWanted()
	}
	c.aging.Stop()
	close(c.closed)
}

// do reports false if the client is closed.
func (c *lightClient) do(step func()) bool {
	select {
	case c.inbox <- step:
		return true
	case <-c.closed:
		return false
	}
}

// Close fails what is unacknowledged. It must not be called while any TryProduce is.
func (c *lightClient) Close() {
	c.do(func() {
		for _, l := range c.links {
			l.hangUp()
		}
		for _, q := range c.queues {
			for _, b := range q.batches {
				b.promise(b.record, kgo.ErrClientClosed)
			}
		}
		c.links, c.queues = nil, nil
	})
	<-c.closed
}

func (p *lightProducer) askForID(ctx context.Context) error {
	response, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(ctx, p.ids)
	if err == nil {
		err = kerr.ErrorForCode(response.ErrorCode)
	}
	if err != nil {
		return fmt.Errorf("asking for a producer id: %w", err)
	}
	p.id, p.epoch = response.ProducerID, response.ProducerEpoch
	return nil
}

// replaceIfDue makes this a new producer, as far as the cluster can tell.
func (p *lightProducer) replaceIfDue() {
	if next := p.successor.Load(); next != nil && p.unanswered.Load() == 0 {
		p.successor.Store(nil)
		p.id, p.epoch = next.id, next.epoch
		clear(p.sequences)
	}
	if now := time.Now(); now.After(p.replaceAt) {
		p.replaceAt = now.Add(p.lifetime)
		go func() {
			if next := (&lightProducer{lightClient: p.lightClient}); next.askForID(context.Background()) == nil {
				p.successor.Store(next)
			}
		}()
	}
}

// TryProduce is as franz-go's. Only one goroutine may call it.
func (p *lightProducer) TryProduce(_ context.Context, record *kgo.Record, promise func(*kgo.Record, error)) {
	if p.lifetime > 0 {
		p.replaceIfDue()
		p.unanswered.Add(1)
		answer := promise
		promise = func(r *kgo.Record, err error) {
			p.unanswered.Add(-1)
			answer(r, err)
		}
	}
	partition := int32(p.partitioner.Partition(record, int(p.partitions)))
	record.Partition = partition
	b := &lightBatch{record, promise, p.encode(record)}
	p.sequences[partition]++
	p.do(func() {
		if p.queues[partition] == nil {
			p.queues[partition] = &queue{}
		}
		p.queues[partition].batches = append(p.queues[partition].batches, b)
	})
}

func (p *lightProducer) encode(record *kgo.Record) []byte {
	const overheadBytes, lengthAt, lengthEnd, checksumAt, checksumEnd = 96, 8, 12, 17, 21
	event := kmsg.Record{Key: record.Key, Value: record.Value}
	scratch := event.AppendTo(make([]byte, 0, overheadBytes+len(record.Key)+len(record.Value)))
	event.Length = int32(len(scratch) - 1) // a length of 0 took one byte
	now := time.Now().UnixMilli()
	batch := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1, Magic: 2, FirstTimestamp: now, MaxTimestamp: now,
		ProducerID: p.id, ProducerEpoch: p.epoch, FirstSequence: p.sequences[record.Partition],
		NumRecords: 1, Records: event.AppendTo(scratch[:0]),
	}
	encoded := batch.AppendTo(make([]byte, 0, cap(scratch)))
	binary.BigEndian.PutUint32(encoded[lengthAt:], uint32(len(encoded)-lengthEnd))
	binary.BigEndian.PutUint32(encoded[checksumAt:], crc32.Checksum(encoded[checksumEnd:], castagnoli))
	return encoded
}

// send makes requests for as long as there are batches to send and room for them.
func (c *lightClient) send() {
	for {
		requests := map[*link][]*lightBatch{}
		for partition, q := range c.queues {
			if l := c.linkFor(partition, q); l != nil {
				requests[l] = append(requests[l], q.batches[q.sent])
				q.link, q.sent, q.inFlight = l, q.sent+1, q.inFlight+1
			}
		}
		if len(requests) == 0 {
			return
		}
		for l, batches := range requests {
			c.produce(l, batches)
		}
	}
}

// linkFor is where a queue's next batch may go now, or nil.
func (c *lightClient) linkFor(partition int32, q *queue) *link {
	// Like Java's client and franz-go, it tries one batch at a time after a failure.
	if q.failing || q.sent == len(q.batches) || q.failures > 0 && q.inFlight > 0 {
		return nil
	}
	address := c.routes.of(partition)
	if address == "" {
		c.refresh.wanted = true
		return nil
	}
	l := c.linkTo(address)
	if q.inFlight > 0 && q.link != l {
		return nil // or it could overtake them
	}
	if q.link = l; l.conn == nil || len(l.requests) == maxInFlight || !l.throttledUntil.IsZero() {
		return nil
	}
	return l
}

// answered takes the answer to a link's oldest request.
func (c *lightClient) answered(l *link, response *kmsg.ProduceResponse) {
	batches := c.takeOldest(l)
	c.throttle(l, time.Duration(response.ThrottleMillis)*time.Millisecond)
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if i := slices.IndexFunc(batches, func(b *lightBatch) bool { return b.record.Partition == p.Partition }); i >= 0 {
				if p.ErrorCode != 0 {
					c.counts.refusals.Add(1)
					c.routes.refused(p, response.Brokers)
					c.refresh.wanted = true
				}
				batches[i].record.Offset = p.BaseOffset
				c.settle(batches[i], kerr.ErrorForCode(p.ErrorCode))
				batches = slices.Delete(batches, i, i+1)
			}
		}
	}
	for _, b := range batches {
		c.settle(b, errors.New("the answer left out a partition"))
	}
}

// broke fails all that was sent on a link, or was waiting for it to connect.
func (c *lightClient) broke(l *link) {
	if c.links[l.address] != l {
		return // it was closed for want of use
	}
	delete(c.links, l.address)
	l.hangUp()
	c.counts.brokenConnections.Add(1)
	c.routes.forget(l.address)
	c.refresh.wanted = true
	lostMetadata := slices.ContainsFunc(l.requests, func(batches []*lightBatch) bool { return batches == nil })
	if lostMetadata || len(c.links) == 0 && !c.refresh.resting {
		c.rest()
	}
	for _, b := range slices.Concat(l.requests...) {
		c.settle(b, kerr.NetworkException)
	}
	for _, q := range c.queues {
		if q.link == l && !q.failing {
			c.retryLater(q)
		}
	}
}

func (c *lightClient) settle(b *lightBatch, err error) {
	partition := b.record.Partition
	q := c.queues[partition]
	q.inFlight--
	// After an earlier batch was refused, Kafka calls its successors out of order.
	if kerr.IsRetriable(err) || q.failing && errors.Is(err, kerr.OutOfOrderSequenceNumber) {
		q.failing = true
	} else {
		q.batches = slices.DeleteFunc(q.batches, func(other *lightBatch) bool { return other == b })
		q.sent, q.failures = q.sent-1, 0
		b.promise(b.record, err)
	}
	switch {
	case len(q.batches) == 0:
		delete(c.queues, partition)
	case q.failing && q.inFlight == 0:
		c.retryLater(q)
	}
}

func (c *lightClient) retryLater(q *queue) {
	q.failing, q.sent, q.failures = true, 0, q.failures+1
	time.AfterFunc(quickBackoff(q.failures), func() { c.do(func() { q.failing = false }) })
}
