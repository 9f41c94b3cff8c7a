package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A dialer connects as the run's franz-go clients do, and so with their timeout and TLS.
type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

func dialerOf(client *kgo.Client) dialer { return client.OptValue(kgo.Dialer).(dialer) }

// A swarm is what the light clients of a process have in common.
type swarm struct {
	Light
	topic       string
	compression string
	partitions  int32
	partitioner kgo.TopicPartitioner
	counts      *setbackCounts

	// model gets their producer ids, and the rest are its settings.
	model                     *kgo.Client
	software, softwareVersion string
	dialer                    dialer
	backoff                   func(failures int) time.Duration
	retriesEOF                bool
	// An append tells the broker of brokerTimeout, and is given up after appendTimeout.
	brokerTimeout, appendTimeout, lookupTimeout time.Duration
	minMetadataAge, idleTimeout                 time.Duration
}

func newSwarm(w Workload, topic string, model *kgo.Client, counts *setbackCounts) *swarm {
	duration := func(option any) time.Duration { return model.OptValue(option).(time.Duration) }
	software := model.OptValues(kgo.SoftwareNameAndVersion)
	s := &swarm{
		Light: w.Light, compression: w.Compression, topic: topic, partitions: w.Partitions, partitioner: kgo.StickyKeyPartitioner(nil).ForTopic(topic), counts: counts,
		model: model, software: software[0].(string), softwareVersion: software[1].(string), dialer: dialerOf(model),
		backoff: model.OptValue(kgo.RetryBackoffFn).(func(int) time.Duration), retriesEOF: model.OptValue(kgo.AlwaysRetryEOF).(bool),
		brokerTimeout: duration(kgo.ProduceRequestTimeout), lookupTimeout: duration(kgo.RequestTimeoutOverhead),
		minMetadataAge: duration(kgo.MetadataMinAge), idleTimeout: duration(kgo.ConnIdleTimeout),
	}
	if s.appendTimeout = s.brokerTimeout + s.lookupTimeout; !w.StockClients {
		s.brokerTimeout, s.appendTimeout, s.lookupTimeout = s.Timeout, s.Timeout, s.Timeout
	}
	if s.Route != ByMap {
		s.software = "driftlog-bench" // or it would be nudged for ever
	}
	return s
}

// A lightClient carries a light producer, or a few. It has its own client id, Metadata and connections.
//
// A franz-go client holds about half a megabyte for a topic of 512 partitions, and 40,000 do not fit. This one keeps only what is
// unacknowledged. It calls itself franz-go, so nodes treat it as that, and it meets each fault as franz-go does: a test holds the
// one against the other. It is for producers that are slow: each event is a batch of its own.
//
// One goroutine has all of its state. Others send it functions.
type lightClient struct {
	*swarm
	format *kmsg.RequestFormatter
	inbox  chan func()
	ctx    context.Context
	cancel context.CancelFunc

	clusterID        *string
	seeds            []string
	brokers, unasked []*broker
	nextSeed         int
	routes           routes
	refresh          refresh

	queues map[int32]*queue // of the partitions that have something unacknowledged
	sinks  map[int32]*sink  // by broker id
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

// A lightBatch is one event.
type lightBatch struct {
	from    *lightProducer
	record  *kgo.Record
	promise func(*kgo.Record, error)
	encoded []byte
}

func (s *swarm) newClient(id string, seeds []string) *lightClient {
	const inboxLength = 64
	c := &lightClient{
		swarm: s, format: kmsg.NewRequestFormatter(kmsg.FormatterClientID(id)), inbox: make(chan func(), inboxLength),
		seeds: seeds, nextSeed: rand.IntN(len(seeds)), routes: newRoutes(s.Route, id, s.partitions),
		queues: map[int32]*queue{}, sinks: map[int32]*sink{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	go c.run()
	return c
}

func (c *lightClient) run() {
	c.refreshWhenOld(c.MetadataAge - rand.N(c.MetadataAge))
	c.closeIdleLinks()
	c.wantMetadataNow()
	for (<-c.inbox)(); c.queues != nil; (<-c.inbox)() {
		c.send()
	}
	c.cancel()
}

// do does nothing if the client is closed.
func (c *lightClient) do(step func()) {
	select {
	case c.inbox <- step:
	case <-c.ctx.Done():
	}
}

func (c *lightClient) after(wait time.Duration, step func()) *time.Timer {
	return time.AfterFunc(wait, func() { c.do(step) })
}

// Close fails what is unacknowledged. It must not be called while any TryProduce is.
func (c *lightClient) Close() {
	c.do(func() {
		for _, q := range c.queues {
			for _, b := range q.batches {
				b.promise(b.record, kgo.ErrClientClosed)
			}
		}
		c.queues = nil
	})
	<-c.ctx.Done()
}

func (p *lightProducer) askForID(ctx context.Context) error {
	response, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(ctx, p.model)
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
	b := &lightBatch{from: p, record: record, promise: promise}
	p.do(func() {
		if p.queues[partition] == nil {
			p.queues[partition] = &queue{}
		}
		p.queues[partition].batches = append(p.queues[partition].batches, b)
	})
}

// seal gives a batch its sequence when it is first sent. Every retry has the same bytes.
func (b *lightBatch) seal() *lightBatch {
	if b.encoded == nil {
		b.encoded = b.from.encode(b.record)
		b.from.sequences[b.record.Partition]++
	}
	return b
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
		NumRecords: 1,
	}
	batch.Records, batch.Attributes = compress(p.compression, event.AppendTo(scratch[:0]))
	encoded := batch.AppendTo(make([]byte, 0, cap(scratch)))
	binary.BigEndian.PutUint32(encoded[lengthAt:], uint32(len(encoded)-lengthEnd))
	binary.BigEndian.PutUint32(encoded[checksumAt:], crc32.Checksum(encoded[checksumEnd:], castagnoli))
	return encoded
}
