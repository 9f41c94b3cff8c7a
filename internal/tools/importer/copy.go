package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
)

const (
	// A request holds so much, unless one batch is larger. It names a partition once for each of its batches.
	requestBytes, requestBatches = 2 << 20, 2048
	// windowBytes is what all streams may have unacknowledged. It is 400 MB/s at a third of a second.
	windowBytes = 128 << 20
	// streamWindow is so that one stream can have half of that, however small its requests are.
	streamWindow = windowBytes / 2 / requestBytes
)

// errUnlocked ends a copy whose topic has been cut over meanwhile.
var errUnlocked = refuse("a topic has been cut over by another run, or has lost its import.lock")

// A stream copies or compares some partitions, over connections of its own.
type stream struct {
	*importer
	source, target *link
	// located has the places whose leaders both links have looked up, since the last failure.
	located map[place]bool
}

// locate looks leaders up unless they are known. An attempt that fails must forget them.
func (s *stream) locate(ctx context.Context, places []place) error {
	if !slices.ContainsFunc(places, func(p place) bool { return !s.located[p] }) {
		return nil
	}
	if s.located == nil {
		s.located = map[place]bool{}
	}
	all := slices.Clone(places)
	for p := range s.located {
		all = append(all, p)
	}
	if err := cmp.Or(s.source.locate(ctx, all), s.target.locate(ctx, all)); err != nil {
		return err
	}
	for _, p := range places {
		s.located[p] = true
	}
	return nil
}

// copy returns once each partition's target has reached its goal.
//
// A node stores a batch only at the offset that it states. So after any failure it is enough to ask where the target
// ends and to go on from there, whatever is still on its way, and whoever sent it.
func (s *stream) copy(ctx context.Context, partitions []*partition) error {
	return s.persist(ctx, func(advanced func()) (err error) {
		before := s.sum(partitions)
		if s.located == nil {
			err = s.resume(ctx, partitions)
		}
		if err == nil {
			err = s.pump(ctx, partitions)
		}
		if err != nil {
			s.located = nil
		}
		if s.sum(partitions) > before {
			advanced()
		}
		return err
	})
}

func (s *stream) sum(partitions []*partition) (copied int64) {
	for _, p := range partitions {
		copied += p.copied.Load()
	}
	return copied
}

func (s *stream) resume(ctx context.Context, partitions []*partition) error {
	places := placesOf(partitions)
	starts, err := s.source.offsets(ctx, places, earliest, uncommitted)
	if err != nil {
		return err
	}
	ends, err := s.target.offsets(ctx, places, latest, uncommitted)
	if err != nil {
		return err
	}
	for _, p := range partitions {
		p.start = starts[p.place]
		p.copied.Store(ends[p.place])
	}
	return nil
}

func (s *stream) pump(ctx context.Context, partitions []*partition) error {
	if err := s.locate(ctx, placesOf(partitions)); err != nil {
		return err
	}
	out := &sender{stream: s, ctx: ctx, filling: map[int32]*parcel{}, slots: make(chan struct{}, streamWindow)}
	converters := map[place]*converter{}
	var turns []place
	for _, p := range partitions {
		at := p.copied.Load()
		c := &converter{read: at, written: at, limit: p.goal, emit: func(b batch.Batch) { out.add(p, b) }}
		if at < p.start {
			if p.trimTo = p.start; at > 0 {
				s.Warn("%v: the source deleted offsets %d to %d before they were copied, so all before those go here too", p.place, at, p.start-1)
			}
			c.skipTo(p.start)
		}
		converters[p.place], turns = c, append(turns, p.place)
	}
	for out.failure() == nil {
		if turns = slices.DeleteFunc(turns, func(p place) bool { return converters[p].done() }); len(turns) == 0 {
			break
		}
		var err error
		turns, err = s.fetchTurn(ctx, turns, converters)
		out.fail(err)
		out.flush()
	}
	out.flush()
	out.pending.Wait()
	return out.failure()
}

// fetchTurn returns the places with those that have been served last.
func (s *stream) fetchTurn(ctx context.Context, turns []place, converters map[place]*converter) ([]place, error) {
	positions, served := make([]position, len(turns)), map[place]bool{}
	for i, p := range turns {
		positions[i] = position{p, converters[p].read}
	}
	err := s.source.fetch(ctx, positions, func(p place, answer *fetched) error {
		c := converters[p]
		from := c.read
		if err := c.take(answer); err != nil {
			return refuse("%s, %v: %w", s.source.side, p, err)
		}
		served[p] = c.read > from
		return nil
	})
	var waiting, behind []place
	for _, p := range turns {
		if served[p] {
			behind = append(behind, p)
		} else {
			waiting = append(waiting, p)
		}
	}
	if err == nil && len(behind) == 0 {
		err = s.source.failure(turns[0], kerr.OffsetNotAvailable.Code, new("nothing came from offsets that it should have"))
	}
	return append(waiting, behind...), err
}

// A sender keeps one attempt's requests in flight, in order. Only efficiency rests on that order.
type sender struct {
	*stream
	ctx     context.Context
	filling map[int32]*parcel // by broker
	slots   chan struct{}
	pending sync.WaitGroup

	mu  sync.Mutex
	err error
}

// A parcel is one Produce request.
type parcel struct {
	*kmsg.ProduceRequest
	owners  []*partition
	batches []batch.Batch
	bytes   int
	// encoded is called when the request has its place on its connection.
	encoded func()
}

func (p *parcel) AppendTo(dst []byte) []byte {
	defer p.encoded()
	return p.ProduceRequest.AppendTo(dst)
}

func (o *sender) fail(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err == nil || lasting(err) && !lasting(o.err) {
		o.err = err
	}
}

func (o *sender) failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.err
}

func (o *sender) add(owner *partition, b batch.Batch) {
	broker, err := o.target.leader(owner.place)
	if err != nil {
		o.fail(err)
		return
	}
	if p := o.filling[broker]; p != nil && (p.bytes+len(b) > requestBytes || len(p.batches) == requestBatches) {
		o.send(broker)
	}
	p := o.filling[broker]
	if p == nil {
		p = &parcel{ProduceRequest: &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: int32(requestTimeout.Milliseconds())}}
		o.filling[broker] = p
	}
	if n := len(p.Topics); n == 0 || p.Topics[n-1].Topic != owner.topic {
		p.Topics = append(p.Topics, kmsg.ProduceRequestTopic{Topic: owner.topic})
	}
	topic := &p.Topics[len(p.Topics)-1]
	topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: owner.index, Records: b})
	p.owners, p.batches, p.bytes = append(p.owners, owner), append(p.batches, b), p.bytes+len(b)
}

func (o *sender) flush() {
	for broker := range o.filling {
		o.send(broker)
	}
}

func (o *sender) send(broker int32) {
	p := o.filling[broker]
	delete(o.filling, broker)
	weight := int64(min(p.bytes, windowBytes))
	if err := o.window.Acquire(o.ctx, weight); err != nil {
		o.fail(err)
		return
	}
	o.slots <- struct{}{}
	placed := make(chan struct{})
	p.encoded = sync.OnceFunc(func() { close(placed) })
	o.pending.Go(func() {
		defer func() { p.encoded(); <-o.slots; o.window.Release(weight) }()
		if resp, err := o.target.Broker(int(broker)).Request(o.ctx, p); err != nil {
			o.fail(o.target.wrap(err))
		} else {
			o.fail(o.acknowledge(p, resp.(*kmsg.ProduceResponse)))
		}
	})
	<-placed
}

// acknowledge relies on a node's answering in the order of the request.
func (o *sender) acknowledge(p *parcel, resp *kmsg.ProduceResponse) (failure error) {
	i := 0
	for _, topic := range resp.Topics {
		for _, answer := range topic.Partitions {
			if i == len(p.batches) || p.owners[i].place != (place{topic.Topic, answer.Partition}) {
				return errWrongAnswer
			}
			owner, b := p.owners[i], p.batches[i]
			switch i++; {
			case answer.ErrorCode == kerr.PolicyViolation.Code:
				return errUnlocked
			case answer.ErrorCode != 0:
				failure = cmp.Or(failure, o.target.failure(position{owner.place, b.BaseOffset()}, answer.ErrorCode, answer.ErrorMessage))
			case answer.BaseOffset != b.BaseOffset():
				return refuse("%v: the batch of offset %d was stored at %d", owner.place, b.BaseOffset(), answer.BaseOffset)
			default:
				o.count(owner, b)
			}
		}
	}
	if i < len(p.batches) {
		return errWrongAnswer
	}
	return failure
}

var errWrongAnswer = errors.New("the target's answer does not match the request")

func (o *sender) count(owner *partition, b batch.Batch) {
	if !b.Control() {
		o.copiedEvents.Add(int64(b.Count()))
		o.copiedBytes.Add(int64(len(b)))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	owner.copied.Store(max(owner.copied.Load(), b.NextOffset()))
}
