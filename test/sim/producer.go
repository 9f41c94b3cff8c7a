package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/forward"
	"driftlog/internal/lane"
)

const (
	maxInFlight    = 5
	maxUnacked     = 12
	retryBackoff   = 100 * time.Millisecond
	requestTimeout = time.Second
	// A producer may rest for longRest, and wait as long for a node that does not answer.
	longRest = 8 * time.Second
)

// A producer is an idempotent client of one partition, as Java's is. It has up to five requests
// in flight on each connection, so new batches may go to a new owner while older ones still wait
// at the last. Retries go one at a time, the oldest first.
//
// A plain one has no idempotence, and never retries. So a duplicate of its batch is a node's doing, and so is
// any disorder among those of one connection.
type producer struct {
	router
	id    int64
	plain bool
	// topic is the name that it sends, which may come to mean another topic.
	topic       string
	unacked     []*sentBatch
	last        *sentBatch
	connections []*connection
	gone        bool
	// firstSequence is not 0 if it has written to an earlier topic of this name.
	firstSequence int32
	// clockRate is how its events' timestamps follow the time: forwards, backwards or not at all.
	clockRate int64
}

type batchID struct {
	producer int64
	sequence int32
}

// idOf needs plain batches to have numbers of their own, in the place of a sequence.
func idOf(b batch.Batch) batchID { return batchID{b.ProducerID(), b.BaseSequence()} }

type sentBatch struct {
	producer *producer
	// An idempotent batch follows its previous. A plain one is sent once, via one connection.
	previous *sentBatch
	via      *connection
	bytes    batch.Batch
	madeAt   time.Duration
	// offset is where the truth has it, or -1.
	offset int64

	tries    int
	inFlight bool
	retryAt  time.Duration
}

func (b *sentBatch) stored() bool { return b.offset >= 0 }

func (b *sentBatch) String() string {
	return fmt.Sprintf("batch %d of producer %d", b.bytes.BaseSequence(), b.producer.id)
}

// A connection's requests arrive in order, even after the client has closed it.
type connection struct {
	node     *node
	out      pipe
	requests []*request // unanswered, as far as the client knows
	closed   bool
	// broken says that a request was lost on the way. TCP then delivers none after it.
	broken bool
	// midstream is the earliest batch that the node has refused on it with ErrMidstream, if any.
	midstream *sentBatch
	// newestStored is the number of a plain batch.
	newestStored int32
}

type request struct {
	lane.Append
	connection *connection
	batch      *sentBatch
	arrivedAt  time.Duration
	answered   bool
}

func (w *world) startProducer(p format.Partition, plain bool) {
	pr := &producer{router: w.newRouter(p), id: int64(len(w.producers)), plain: plain, topic: w.truth.catalog.TopicByID(p.Topic).Name}
	if w.scenario.has(forgetting) {
		pr.firstSequence, pr.clockRate = oneOf[int32](w, 0, 0, 17), oneOf[int64](w, 1, 1, 0, -1)
	}
	w.producers = append(w.producers, pr)
	pr.produce()
}

// produce makes a burst of batches, and plans the next.
func (p *producer) produce() {
	if p.gone = p.gone || p.deleted() || p.strikes(dyingProducers, 0.01); p.gone || !p.loaded {
		return
	}
	for range oneOf(p.world, 1, 1, 1, 2, 7) {
		if len(p.unacked) < maxUnacked {
			p.unacked = append(p.unacked, p.newBatch())
		}
	}
	p.pump()
	gap := p.between(0, 2*p.scenario.appendGap)
	if p.scenario.has(forgetting) && p.chance(0.03) {
		gap = p.between(longRest, 2*longRest)
	}
	p.after(gap, p.produce)
}

func (p *producer) newBatch() *sentBatch {
	values := make([][]byte, 1+p.IntN(3))
	for i := range values {
		values[i] = fmt.Appendf(nil, "%x", p.Uint64())
	}
	draft := batchtest.Draft(batchtest.Events(values...)...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = p.id, 0, p.firstSequence
	draft.FirstTimestamp, draft.MaxTimestamp = draft.FirstTimestamp+p.clockRate*p.now.Milliseconds(), draft.MaxTimestamp+p.clockRate*p.now.Milliseconds()
	if p.last != nil {
		draft.FirstSequence = p.last.bytes.BaseSequence() + p.last.bytes.Count()
	}
	if p.plain {
		p.plainBatches++
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence, p.last = -1, -1, p.plainBatches, nil
	}
	p.last = &sentBatch{producer: p, previous: p.last, bytes: batchtest.Seal(draft), madeAt: p.now, offset: -1}
	p.truth.sent[idOf(p.last.bytes)] = p.last
	return p.last
}

// eventsMade counts those of all the partition's producers, stored or not.
func (p *producer) eventsMade() (count int64) {
	for _, b := range p.truth.sent {
		if b.producer.partition == p.partition {
			count += int64(b.bytes.Count())
		}
	}
	return count
}

// pump sends what it may.
func (p *producer) pump() {
	if p.gone = p.gone || p.deleted(); p.gone {
		return
	}
	for i, b := range p.unacked {
		if b.inFlight {
			continue
		}
		if b.tries > 0 && i > 0 || p.now < b.retryAt {
			return
		}
		c := p.connect()
		if c == nil {
			p.retryLater(b)
		}
		if c == nil || len(c.requests) == maxInFlight {
			return
		}
		p.send(c, b)
	}
}

func (p *producer) retryLater(b *sentBatch) {
	if b.inFlight, b.retryAt = false, p.now+retryBackoff; b.via != nil {
		p.forget(b)
	}
	p.refresh()
	p.after(retryBackoff, p.pump)
}

func (p *producer) forget(b *sentBatch) {
	p.unacked = slices.DeleteFunc(p.unacked, func(other *sentBatch) bool { return other == b })
}

// refresh asks any node for this producer's map, and like Java ignores an answer from an earlier leader epoch.
func (p *producer) refresh() {
	n := p.anyNode()
	if n == nil {
		return
	}
	view := n.view()
	leader, epoch := view.Map(cluster.Client{Key: uint64(p.id)}).Leader(p.partition)
	if view.Crews && p.faulty && p.chance(p.scenario.traffic.roaming) {
		leader = oneOf(p.world, view.Brokers...)
	}
	if leader != nil && epoch >= p.leaderEpoch {
		n.refer(leader)
		p.route, p.leaderEpoch = leader, epoch
	}
}

// connect returns nil if there is no leader to talk to.
func (p *producer) connect() *connection {
	if p.chance(0.1) {
		p.refresh() // as an error on some other partition would make it
	}
	n := p.leader()
	if n == nil {
		return nil
	}
	if i := slices.IndexFunc(p.connections, func(c *connection) bool { return c.node == n }); i >= 0 {
		return p.connections[i]
	}
	p.connections = append(p.connections, &connection{node: n})
	return p.connections[len(p.connections)-1]
}

func (p *producer) send(c *connection, b *sentBatch) {
	r := &request{connection: c, batch: b}
	b.tries, b.inFlight, c.requests = b.tries+1, true, append(c.requests, r)
	if p.plain {
		b.via = c
	}
	p.count(mapChangedInFlight, slices.ContainsFunc(p.connections, func(other *connection) bool { return other != c && len(other.requests) > 0 }))
	c.out.send(p.world, p.clientDelay(), c.node.process, r.arrive)
	timeout := requestTimeout
	if p.strikes(forgetting, 0.3) {
		timeout = longRest
	}
	p.after(timeout, func() {
		if slices.Contains(c.requests, r) {
			p.disconnect(c)
		}
	})
}

func (p *producer) disconnect(c *connection) {
	for _, r := range c.requests {
		p.retryLater(r.batch)
	}
	c.closed, c.requests = true, nil
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
}

// arrive is the node's side of a request.
func (r *request) arrive() {
	n, p := r.connection.node, r.batch.producer
	if n.cutFromClients() || r.connection.broken {
		r.connection.broken = true
		return
	}
	n.visit()
	n.count(lateRequest, r.connection.closed)
	r.Append, r.arrivedAt = lane.Append{Partition: p.partition, Batch: r.batch.bytes, RetriesLate: true, Waiter: r}, n.now
	if first := r.connection.midstream; first != nil && r.batch.bytes.BaseSequence() <= first.bytes.BaseSequence() {
		r.Repeated, r.connection.midstream = r.batch == first, nil
	}
	topic := n.TopicByName(p.topic)
	if topic == nil || topic.ID > p.partition.Topic {
		r.Err = lane.ErrNotOwner
		r.Done()
		return
	}
	r.Partition.Topic = topic.ID
	n.forward(func(c *forward.Core) { c.Append(&r.Append) })
}

// Done judges the node's answer, whether or not it will reach the client.
func (r *request) Done() {
	n, b := r.connection.node, r.batch
	n.tracef("%v answers %v: offset %d, error %v", n, b, r.Offset, r.Err)
	n.count(overtakingRefused, r.Err == lane.ErrOvertaking)
	n.count(midstreamAccepted, r.Err == nil && r.Repeated && b.previous == nil)
	n.count(plainAcknowledged, r.Err == nil && b.producer.plain)
	n.count(plainStoredUnknown, r.Err != nil && b.producer.plain && b.stored())
	spared := n.now < n.sparedUntil && slices.Contains(n.spared, n) && n.view().Crews && !b.producer.plain && !b.producer.deleted()
	n.count(sparedAnError, spared && r.Err == nil && n.now-r.arrivedAt > 3*n.scenario.latency.most+n.scenario.limits.FlushInterval)
	if first := r.connection.midstream; r.Err == lane.ErrMidstream && (first == nil || b.bytes.BaseSequence() < first.bytes.BaseSequence()) {
		r.connection.midstream = b
	}
	switch {
	case r.Err == lane.ErrNotOwner && spared && !r.outlived():
		n.failf("needless error: %v refuses %v, although only another node has failed", n, b)
	case r.Err == nil && r.Offset != b.offset:
		n.failf("false ack: %v acknowledges %v at offset %d of %v, but its durable offset is %d", n, b, r.Offset, r.Partition, b.offset)
	case r.Err == nil:
		n.truth.told(r.Partition, r.Start, r.Offset+int64(b.bytes.Count()))
	case r.Err == lane.ErrDuplicate && !b.stored():
		n.failf("false ack: %v calls %v a duplicate, but it is not stored", n, b)
	case r.Err == lane.ErrDuplicate && b.offset+int64(b.bytes.Count()) > n.truth.log(r.Partition).start:
		n.failf("no offset: %v calls %v a duplicate, although it is still at offset %d", n, b, b.offset)
	}
	n.world.after(n.clientDelay(), func() {
		r.answered = true
		b.producer.receive(r.connection)
	})
}

// outlived holds for a late copy of a batch that is acknowledged, which nobody waits for and the node has held for as long as it promises.
func (r *request) outlived() bool {
	const heldFor = 3 * time.Second
	p := r.batch.producer
	return r.connection.closed && !slices.Contains(p.unacked, r.batch) && p.now-r.arrivedAt >= heldFor
}

// receive takes a connection's answers, which come in the order of its requests.
func (p *producer) receive(c *connection) {
	for len(c.requests) > 0 && c.requests[0].answered && !p.gone {
		r := c.requests[0]
		c.requests = c.requests[1:]
		switch {
		case r.Err == nil || r.Err == lane.ErrDuplicate:
			p.count(acknowledged, true)
			p.forget(r.batch)
		case errors.Is(r.Err, lane.ErrNotOwner) || errors.Is(r.Err, lane.ErrOvertaking) || r.Err == lane.ErrMidstream || errors.Is(r.Err, lane.ErrUnrecalled):
			p.retryLater(r.batch)
		case p.count(offsetsUsedUp, r.Err == lane.ErrNoMoreOffsets && p.eventsMade() >= p.scenario.limits.Bounds.Offset):
			p.gone = true
		default:
			p.failf("forbidden error: %v refuses %v for good: %v", c.node, r.batch, r.Err)
		}
	}
	p.pump()
}
