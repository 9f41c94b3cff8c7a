package e2e

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A topic remembers what was acknowledged, so that it can be held against what is read.
type topic struct {
	t          *testing.T
	name       string
	partitions int32

	mu      sync.Mutex
	acked   []*kgo.Record
	ackedAt []time.Time
}

func createTopic(ctx context.Context, t *testing.T, brokers []string, name string, partitions int32) *topic {
	t.Helper()
	_, err := admin(t, brokers).CreateTopic(ctx, partitions, 3, nil, name)
	must(t, err)
	return &topic{t: t, name: name, partitions: partitions}
}

// A producer sends numbered events to each of a topic's partitions in turn.
type producer struct {
	*kgo.Client
	topic *topic
	name  string
	sent  int32
}

func (tp *topic) producer(brokers []string, options ...kgo.Opt) *producer {
	options = append(options, kgo.DefaultProduceTopic(tp.name), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	return &producer{Client: connect(tp.t, brokers, options...), topic: tp, name: rand.Text()}
}

func (p *producer) send(ctx context.Context) {
	event := kgo.KeyStringRecord(p.name, fmt.Sprintf("%09d", p.sent))
	event.Partition = p.sent % p.topic.partitions
	p.sent++
	p.Produce(ctx, event, func(event *kgo.Record, err error) {
		if err == nil {
			p.topic.acknowledge(event)
		} else if ctx.Err() == nil {
			p.topic.t.Errorf("an append to partition %d failed: %v", event.Partition, err)
		}
	})
}

func (tp *topic) acknowledge(event *kgo.Record) {
	tp.mu.Lock()
	defer tp.mu.Unlock()
	tp.acked, tp.ackedAt = append(tp.acked, event), append(tp.ackedAt, time.Now())
}

func (tp *topic) acknowledged() []*kgo.Record {
	tp.mu.Lock()
	defer tp.mu.Unlock()
	return tp.acked
}

// produce returns when a new producer's events are all acknowledged.
func (tp *topic) produce(ctx context.Context, brokers []string, events int) {
	tp.t.Helper()
	p := tp.producer(brokers)
	for range events {
		p.send(ctx)
	}
	must(tp.t, p.Flush(ctx))
}

// read returns every partition's events up to its present end, and checks that offsets are dense.
func (tp *topic) read(ctx context.Context, brokers []string) [][]*kgo.Record {
	tp.t.Helper()
	ends, log, remaining := tp.ends(ctx, brokers), make([][]*kgo.Record, tp.partitions), int64(0)
	ends.Each(func(end kadm.ListedOffset) { remaining += end.Offset })
	consumer := connect(tp.t, brokers, kgo.ConsumeTopics(tp.name))
	defer consumer.Close()
	for remaining > 0 {
		for _, event := range receive(ctx, tp.t, consumer) {
			if want := int64(len(log[event.Partition])); event.Offset != want {
				tp.t.Fatalf("partition %d has offset %d where %d is due", event.Partition, event.Offset, want)
			}
			log[event.Partition] = append(log[event.Partition], event)
			if event.Offset < ends[tp.name][event.Partition].Offset {
				remaining--
			}
		}
	}
	return log
}

func (tp *topic) ends(ctx context.Context, brokers []string) (ends kadm.ListedOffsets) {
	tp.t.Helper()
	client := admin(tp.t, brokers)
	eventually(ctx, tp.t, func() (err error) {
		ends, err = client.ListEndOffsets(ctx, tp.name)
		return cmp.Or(err, ends.Error())
	})
	return ends
}

func receive(ctx context.Context, t *testing.T, consumer *kgo.Client) []*kgo.Record {
	t.Helper()
	fetches := consumer.PollFetches(ctx)
	must(t, fetches.Err())
	return fetches.Records()
}

// audit checks that each acknowledged event is at its offset, and that each producer's events
// appear once and in order. It returns how many events the topic holds.
func (tp *topic) audit(ctx context.Context, brokers []string) (events int) {
	tp.t.Helper()
	acked := tp.acknowledged()
	log := tp.read(ctx, brokers)
	for _, sent := range acked {
		held := log[sent.Partition]
		if sent.Offset >= int64(len(held)) || describe(held[sent.Offset]) != describe(sent) {
			tp.t.Fatalf("%s was acknowledged, and is not among the partition's %d events", describe(sent), len(held))
		}
	}
	for _, held := range log {
		latest := map[string]string{}
		for _, event := range held {
			if string(event.Value) <= latest[string(event.Key)] {
				tp.t.Fatalf("%s follows that producer's event %s", describe(event), latest[string(event.Key)])
			}
			latest[string(event.Key)] = string(event.Value)
		}
		events += len(held)
	}
	return events
}

// sameEvent compares all that describe shows, and is quick enough to be asked of a long log again and again.
func sameEvent(a, b *kgo.Record) bool {
	sameBytes := func(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
	return a.Partition == b.Partition && a.Offset == b.Offset && a.Timestamp.UnixMilli() == b.Timestamp.UnixMilli() &&
		sameBytes(a.Key, b.Key) && sameBytes(a.Value, b.Value) &&
		slices.EqualFunc(a.Headers, b.Headers, func(a, b kgo.RecordHeader) bool { return a.Key == b.Key && sameBytes(a.Value, b.Value) })
}

// describe tells a null apart from what is empty.
func describe(event *kgo.Record) string {
	return fmt.Sprintf("%d/%d at %d: key %#v, value %#v, headers %#v",
		event.Partition, event.Offset, event.Timestamp.UnixMilli(), event.Key, event.Value, append([]kgo.RecordHeader{}, event.Headers...))
}
