package bench

import (
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// maxInFlight is Kafka's limit for an idempotent client: requests on a connection, and so batches of a partition.
const maxInFlight = 5

// A sink is franz-go's word for what appends to one broker id, at whatever address that has.
type sink struct {
	id      int32
	flights []*flight // oldest first, and their outcomes are taken in that order
	proven  bool      // by an answer; until then it has one request in flight
	held    bool      // while it backs off, or looks for its broker
	// A failure makes it back off before its next request, unless it has done so since the failed one was made.
	owesBackoff        bool
	backoffs, failures int
}

// A flight is one Produce request.
type flight struct {
	batches  []*lightBatch
	backoffs int
	done     bool
	answer   *kmsg.ProduceResponse
	err      error
}

// A queue is one partition's unacknowledged batches, oldest first.
type queue struct {
	batches []*lightBatch
	// The first sent of them have been sent, and sink awaits inFlight answers.
	sent, inFlight int
	sink           *sink
	// failing holds the queue back until Metadata has come.
	failing bool
}

func (s *sink) hasRoom() bool {
	return !s.held && (len(s.flights) == 0 || s.proven && len(s.flights) < maxInFlight)
}

// send makes requests for as long as there are batches to send and room for them.
func (c *lightClient) send() {
	for {
		flights := map[*sink][]*lightBatch{}
		for partition, q := range c.queues {
			if s := c.sinkFor(partition, q); s != nil {
				flights[s] = append(flights[s], q.batches[q.sent].seal())
				q.sink, q.sent, q.inFlight = s, q.sent+1, q.inFlight+1
			}
		}
		if len(flights) == 0 {
			return
		}
		for s, batches := range flights {
			f := &flight{batches: batches, backoffs: s.backoffs}
			s.flights = append(s.flights, f)
			c.launch(s, f, 0)
		}
	}
}

// sinkFor is where a queue's next batch may go now, or nil.
func (c *lightClient) sinkFor(partition int32, q *queue) *sink {
	route := &c.routes.partitions[partition]
	if q.failing || q.sent == len(q.batches) || !route.known {
		return nil
	}
	s := c.sinks[route.broker]
	if s == nil {
		s = &sink{id: route.broker}
		c.sinks[s.id] = s
	}
	if !s.hasRoom() || q.inFlight > 0 && (q.sink != s || !route.proven) {
		return nil
	}
	if s.owesBackoff {
		c.backOff(s)
		return nil
	}
	return s
}

func (c *lightClient) backOff(s *sink) {
	if time.Since(c.refresh.hadAt) >= c.minMetadataAge {
		c.wantMetadata()
	}
	s.held, s.failures = true, s.failures+1
	c.after(c.backoff(s.failures), func() { s.held, s.owesBackoff, s.backoffs = false, false, s.backoffs+1 })
}

// launch looks twice for a broker that it does not know.
func (c *lightClient) launch(s *sink, f *flight, looks int) {
	const maxLooks = 2
	done := func(answer kmsg.Response, err error) {
		f.answer, _ = answer.(*kmsg.ProduceResponse)
		for f.done, f.err = true, err; len(s.flights) > 0 && s.flights[0].done; {
			c.land(s, takeFirst(&s.flights))
		}
	}
	if b := c.broker(s.id); b != nil && looks < maxLooks {
		c.issue(b, &b.appends, &request{func(on *session) kmsg.Request { return c.produceRequest(on, f) }, c.appendTimeout, done})
		return
	}
	if looks == maxLooks {
		done(nil, errUnknownBroker)
		return
	}
	s.held = true
	c.lookUp([]kmsg.MetadataRequestTopic{}, 1, func(_ *kmsg.MetadataResponse, err error) {
		if s.held = false; err != nil {
			done(nil, err)
		} else {
			c.launch(s, f, looks+1)
		}
	})
}

func (c *lightClient) produceRequest(on *session, f *flight) kmsg.Request {
	const allReplicas = -1
	topic := kmsg.ProduceRequestTopic{Topic: c.topic, TopicID: c.routes.topicID}
	for _, b := range f.batches {
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: b.record.Partition, Records: b.encoded})
	}
	return &kmsg.ProduceRequest{
		Version: on.produceVersion, Acks: allReplicas, TimeoutMillis: int32(c.brokerTimeout.Milliseconds()),
		Topics: []kmsg.ProduceRequestTopic{topic},
	}
}

// land takes a request's outcome. Only that of a partition's oldest batch counts: the others are sent again behind it.
func (c *lightClient) land(s *sink, f *flight) {
	if f.err == nil {
		s.proven, s.failures = true, 0
	}
	for _, b := range f.batches {
		partition := b.record.Partition
		q := c.queues[partition]
		switch q.inFlight--; {
		case len(q.batches) == 0 || q.batches[0] != b:
		case f.err != nil:
			c.retry(s, f, partition, !passes(f.err))
		default:
			c.settle(s, f, b)
		}
		if len(q.batches)+q.inFlight == 0 {
			delete(c.queues, partition)
		}
	}
}

func (c *lightClient) settle(s *sink, f *flight, b *lightBatch) {
	partition := b.record.Partition
	q, route := c.queues[partition], &c.routes.partitions[partition]
	answer := answerFor(f.answer, partition)
	if answer == nil {
		c.retry(s, f, partition, true)
		return
	}
	err, hint := kerr.ErrorForCode(answer.ErrorCode), answer.CurrentLeader
	if route.proven = err == nil && route.broker == s.id; err != nil {
		c.counts.refusals.Add(1)
	}
	// A hint names the leader of the client's map, so only those who go by that can use it (KIP-951).
	hinted := errors.Is(err, kerr.NotLeaderForPartition) && c.Route == ByMap && len(f.answer.Brokers) > 0 && hint.LeaderID >= 0 && hint.LeaderEpoch >= 0
	switch {
	case hinted && hint.LeaderEpoch > route.epoch:
		for _, listed := range f.answer.Brokers {
			c.noteBroker(listed.NodeID, addressOf(listed.Host, listed.Port))
		}
		route.broker, route.epoch, q.sent = hint.LeaderID, hint.LeaderEpoch, 0
	case kerr.IsRetriable(err) && !errors.Is(err, kerr.CorruptMessage):
		c.retry(s, f, partition, !hinted && !errors.Is(err, kerr.RequestTimedOut))
	default:
		// After a gap in sequences franz-go would start again as a new producer. Here that is a failed append.
		if errors.Is(err, kerr.DuplicateSequenceNumber) {
			err = nil
		}
		b.record.Offset, q.sent = answer.BaseOffset, max(0, q.sent-1)
		takeFirst(&q.batches).promise(b.record, err)
	}
}

func answerFor(response *kmsg.ProduceResponse, partition int32) *kmsg.ProduceResponseTopicPartition {
	for _, topic := range response.Topics {
		if i := slices.IndexFunc(topic.Partitions, func(p kmsg.ProduceResponseTopicPartition) bool { return p.Partition == partition }); i >= 0 {
			return &topic.Partitions[i]
		}
	}
	return nil
}

// retry has a partition start again from its oldest batch: at once if it has moved meanwhile, or else after Metadata or a pause.
func (c *lightClient) retry(s *sink, f *flight, partition int32, needsMetadata bool) {
	q := c.queues[partition]
	switch q.sent = 0; {
	case c.routes.partitions[partition].broker != s.id:
	case needsMetadata:
		q.failing = true
		c.wantMetadata()
	case f.backoffs == s.backoffs:
		s.owesBackoff = true
	}
}

// failUnsent gives up the events that wait for Metadata, if that has failed for what looks like a wrong setting.
func (c *lightClient) failUnsent(err error) {
	for partition, q := range c.queues {
		if err == errFirstEOF && q.inFlight == 0 && q.batches[0].encoded == nil {
			for _, b := range q.batches {
				b.promise(b.record, err)
			}
			delete(c.queues, partition)
		}
	}
}
