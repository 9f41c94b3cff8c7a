package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/forward"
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
// any disorder among those of one connection, or those that it is still waiting for.
//
// A quitter is as old releases of franz-go are: after an error it may give up on all that it has, and go on from the same sequence.
type producer struct {
	router
	id int64
	producerKind
	storedBatches int
	// topic is the name that it sends, which may come to mean another topic.
	topic        string
	unacked      []*sentBatch
	last         *sentBatch
	connections  []*connection
	gone, gaveUp bool
	// refreshedAt keeps a routed one to a real client's pace.
	refreshedAt time.Duration
	// client is a routed one's address and id, which others may have too. stored are its batches, as the truth has them.
	client uint64
	stored []*sentBatch
	// spared is a routed one that has no fence, and an id of its own. numbered says that the owner is told to go by its timestamps, as for librdkafka.
	spared, numbered bool
	sameMillis       []*sentBatch
	// firstSequence is not 0 if it has written to an earlier topic of this name.
	firstSequence int32
	// clockRate is how its events' timestamps follow the time: forwards, backwards or not at all.
	clockRate int64
}

// A plain producer that is not routed has only forwarding's own fences to keep its connections in order.
type producerKind struct{ plain, routed, quits bool }

type batchID struct {
	producer int64
	sequence int32
	digest   uint32
}

// idOf needs plain batches to have numbers of their own, in the place of a sequence.
func idOf(b batch.Batch) batchID { return batchID{b.ProducerID(), b.BaseSequence(), b.Digest()} }

type sentBatch struct {
	producer *producer
	// An idempotent batch follows its previous. A plain one is sent once, via one connection.
	previous *sentBatch
	via      *connection
	bytes    batch.Batch
	// arrivedAt is for a routed one, at its node.
	madeAt, arrivedAt time.Duration
	// offset is where the truth has it, or -1.
	offset int64
	// storedAs counts its producer's stored batches, up to this one.
	storedAs int
	tangled  bool

	// denials are the tries that were told that they had not stored it.
	tries, denials int
	inFlight       bool
	retryAt        time.Duration
}

// unprovable says that its producer's entry has no digest of it: five later batches have been stored.
func (b *sentBatch) unprovable() bool {
	return b.producer.storedBatches-b.storedAs >= format.RetryWindow
}

// overtaken is true of a routed batch once a later one is stored. The exception is Kafka's too: its client has
// hung up on it, and has sent the later one to the same node. A spared client may have sent it to any node.
func (b *sentBatch) overtaken() bool {
	if b.producer.spared && (b.tangled || b.via.closed) {
		return false
	}
	return slices.ContainsFunc(b.producer.stored, func(other *sentBatch) bool {
		return other.bytes.BaseSequence() > b.bytes.BaseSequence() && (!b.via.closed || other.via.node != b.via.node)
	})
}

// seemsOvertaken says that its producer has sent another node a batch that is no older, or that got there later.
func (b *sentBatch) seemsOvertaken() bool {
	for _, other := range b.producer.truth.sent { // in any order
		elsewhere := other.producer == b.producer && other.via != nil && other.via.node != b.via.node
		if elsewhere && (other.madeAt.Milliseconds() >= b.madeAt.Milliseconds() || other.arrivedAt > b.arrivedAt) {
			return true
		}
	}
	return false
}

// seenToRise says that its timestamps are the time of sending, and that an owner has had the means to tell.
func (p *producer) seenToRise() bool {
	for i := 1; i < len(p.stored) && p.clockRate == 1; i++ {
		if a, b := p.stored[i-1], p.stored[i]; a.via == b.via && a.bytes.FirstTimestamp() < b.bytes.FirstTimestamp() {
			return true
		}
	}
	return false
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
	// acceptedAt is on the node's clock. finished says that the node reads no more.
	acceptedAt time.Time
	finished   bool
	// gap is the earliest batch that the node has refused on it for a gap, if any.
	gap *sentBatch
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

func (w *world) startProducer(p format.Partition, kind producerKind) {
	pr := &producer{router: w.newRouter(p), id: int64(len(w.producers)), producerKind: kind, topic: w.truth.catalog.TopicByID(p.Topic).Name}
	if w.scenario.has(forgetting) {
		pr.firstSequence, pr.clockRate = oneOf[int32](w, 0, 0, 17), oneOf[int64](w, 1, 1, 0, -1)
	}
	if kind.routed { // its timestamps are the time of sending, or else nothing like it
		pr.clockRate = oneOf[int64](w, 1, 1, 0, -1, 1e6, -1e6)
		pr.client = oneOf(w, uint64(pr.id)+2, 1)
		if pr.spared = w.chance(0.5); pr.spared {
			pr.client, pr.numbered = uint64(pr.id)+2, w.chance(0.5)
		}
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
		if len(p.unacked) < maxInFlight || len(p.unacked) < maxUnacked && !p.quits {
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
	draft := batchtest.Draft(p.events(values)...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = p.id, 0, p.firstSequence
	draft.FirstTimestamp, draft.MaxTimestamp = draft.FirstTimestamp+p.clockRate*p.now.Milliseconds(), draft.MaxTimestamp+p.clockRate*p.now.Milliseconds()
	if p.last != nil {
		draft.FirstSequence = p.last.bytes.BaseSequence() + p.last.bytes.Count()
	}
	if p.quits {
		p.last = nil // which it may yet give up on, so this need not be stored after it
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
	if n == nil || p.routed && p.now < p.refreshedAt+retryBackoff {
		return
	}
	p.refreshedAt = p.now
	view := n.view()
	leader, epoch := view.Map(routing.Client{Key: uint64(p.id)}).Leader(p.partition)
	if p.faulty && p.chance(p.scenario.traffic.roaming) {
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
	c := &connection{node: n, out: pipe{turn: lastTurn}}
	if p.connections = append(p.connections, c); !n.paused { // a real client would send nothing until it had been greeted
		c.acceptedAt = clockZero.Add(n.clock())
	}
	return c
}

func (p *producer) send(c *connection, b *sentBatch) {
	r := &request{connection: c, batch: b}
	b.tries, b.inFlight, c.requests = b.tries+1, true, append(c.requests, r)
	if p.plain {
		b.via = c
	}
	if p.spared {
		p.noteRoute(b)
	}
	p.count(mapChangedInFlight, slices.ContainsFunc(p.connections, func(other *connection) bool { return other != c && len(other.requests) > 0 }))
	c.out.send(p.world, p.clientDelay(), c.node.process, r.arrive)
	timeout := p.scenario.requestTimeout
	if p.strikes(forgetting, 0.3) {
		timeout = longRest
	}
	p.after(timeout, func() {
		if slices.Contains(c.requests, r) {
			p.disconnect(c)
		}
	})
}

// noteRoute marks the batches that a producer has sent one way between two others, all with one timestamp. An owner cannot
// tell those from the start of a new route: see internal/log/order/README.md.
func (p *producer) noteRoute(b *sentBatch) {
	p.sameMillis = slices.DeleteFunc(p.sameMillis, func(earlier *sentBatch) bool { return earlier.bytes.FirstTimestamp() != b.bytes.FirstTimestamp() })
	left := false
	for _, earlier := range p.sameMillis {
		same := earlier.via.node == b.via.node
		left, earlier.tangled = left || same, earlier.tangled || left && !same
	}
	p.sameMillis = append(p.sameMillis, b)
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
	if n.cutFromClients() || r.connection.broken || r.connection.finished {
		r.connection.broken = true
		return
	}
	n.visit()
	n.count(lateRequest, r.connection.closed)
	r.Append, r.arrivedAt = lane.Append{Partition: p.partition, Batch: r.batch.bytes, Digest: r.batch.bytes.Digest(), RetriesLate: !p.quits, Waiter: r}, n.now
	if first := r.connection.gap; first != nil && r.batch.bytes.BaseSequence() <= first.bytes.BaseSequence() {
		r.Repeated, r.Insisted, r.connection.gap = r.batch == first, r.batch == first, nil // with none of a real node's patience
	}
	if p.routed {
		r.Sender = lane.Sender{Client: p.client, Connected: r.connection.acceptedAt, Connection: r.connection.acceptedAt.Sub(clockZero)}
		r.Sender.Spared, r.Sender.Numbered, r.Sender.Number, r.Sender.Arrived = p.spared, p.numbered, r.batch.bytes.FirstTimestamp(), clockZero.Add(n.clock())
		r.batch.arrivedAt = n.now
		n.tracef("%v gets %v, made at %v", n, r.batch, r.batch.madeAt)
	}
	topic := n.TopicByName(p.topic)
	if topic == nil || topic.ID > p.partition.Topic || topic.ID < p.partition.Topic && !n.truth.topics[topic.ID].nameReused {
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
	spared := n.now < n.sparedUntil && slices.Contains(n.spared, n) && !b.producer.plain && b.producer.served()
	n.count(sparedAnError, spared && r.Err == nil && n.now-r.arrivedAt > 3*n.scenario.latency.most+n.scenario.limits.FlushInterval)
	n.count(oldRouteRefused, r.Err == lane.ErrOldRoute)
	n.count(reuseRefused, r.Err == lane.ErrOutOfOrder)
	behindARefusal := r.connection.finished
	r.connection.finished = behindARefusal || r.Err == lane.ErrOldRoute
	isGap := r.Err == lane.ErrMidstream || r.Err == lane.ErrOvertaking
	if first := r.connection.gap; isGap && !r.InDoubt && (first == nil || b.bytes.BaseSequence() < first.bytes.BaseSequence()) {
		r.connection.gap = b
	}
	if r.Err != nil && r.Err != lane.ErrDuplicate && !r.InDoubt {
		b.denials++
	}
	switch {
	case b.stored() && b.denials == b.tries:
		n.failf("false denial: %v says that %v is not stored, but it is at offset %d", n, b, b.offset)
	case (r.Err == lane.ErrNotOwner || r.Err == lane.ErrExpired) && spared && !r.outlived():
		n.failf("needless error: %v refuses %v, although only another node has failed", n, b)
	case r.InDoubt && b.producer.plain && n.scenario.planned:
		n.failf("needless doubt: %v does not say whether %v is stored, although nothing has failed", n, b)
	case r.Err == lane.ErrOldRoute && !behindARefusal && n.scenario.planned && b.producer.spared && b.producer.seenToRise() && !b.seemsOvertaken():
		n.failf("needless refusal: %v refuses %v, although nothing has failed and none as new has gone another way", n, b)
	case r.Err == nil && r.Offset != b.offset:
		n.failf("false ack: %v acknowledges %v at offset %d of %v, but its durable offset is %d", n, b, r.Offset, r.Partition, b.offset)
	case r.Err == nil:
		n.truth.told(r.Partition, r.Start, r.Offset+int64(b.bytes.Count()))
	case r.Err == lane.ErrDuplicate && !b.stored():
		n.failf("false ack: %v calls %v a duplicate, but it is not stored", n, b)
	case r.Err == lane.ErrDuplicate && b.offset+int64(b.bytes.Count()) > n.truth.log(r.Partition).asSent():
		n.failf("no offset: %v calls %v a duplicate, although it is still at offset %d", n, b, b.offset)
	}
	n.world.after(n.clientDelay(), func() {
		r.answered = true
		b.producer.receive(r.connection)
	})
}

const heldFor = 3 * time.Second

// outlived holds for a late copy of a batch that is acknowledged, which nobody waits for and the node has held for as long as it promises.
func (r *request) outlived() bool {
	p := r.batch.producer
	return r.connection.closed && !slices.Contains(p.unacked, r.batch) && p.now-r.arrivedAt >= heldFor
}

// receive takes a connection's answers, which come in the order of its requests.
func (p *producer) receive(c *connection) {
	for len(c.requests) > 0 && c.requests[0].answered && !p.gone {
		r := c.requests[0]
		c.requests = c.requests[1:]
		switch {
		case p.quits && !slices.Contains(p.unacked, r.batch):
		case r.Err == nil || r.Err == lane.ErrDuplicate:
			p.count(acknowledged, true)
			p.forget(r.batch)
		case r.Err == lane.ErrOldRoute:
			p.retryLater(r.batch)
			p.disconnect(c)
		case p.quits && p.gaveUp && (r.Err == lane.ErrOutOfOrder || r.Err == lane.ErrTooLate),
			p.quits && r.Err == lane.ErrOutOfOrder && r.batch.stored() && r.batch.unprovable() && r.batch.offset < p.truth.log(p.partition).asSent():
			p.gone = true // a real one would start a new epoch
		case p.quits && (r.Err == lane.ErrNotOwner || r.Err == lane.ErrExpired) && r.batch == p.unacked[0] && p.faulty && p.chance(0.5):
			p.firstSequence, p.last, p.unacked, p.gaveUp = r.batch.bytes.BaseSequence(), nil, nil, true
		case errors.Is(r.Err, lane.ErrNotOwner) || errors.Is(r.Err, lane.ErrOvertaking) || r.Err == lane.ErrMidstream || errors.Is(r.Err, lane.ErrUnrecalled) || r.Err == lane.ErrExpired:
			p.retryLater(r.batch)
		case p.count(offsetsUsedUp, r.Err == lane.ErrNoMoreOffsets && p.eventsMade() >= p.scenario.limits.Bounds.Offset):
			p.gone = true
		default:
			p.failf("forbidden error: %v refuses %v for good: %v", c.node, r.batch, r.Err)
		}
	}
	p.pump()
}
