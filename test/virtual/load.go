package virtual

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	// Topic is what a Load's producers write, and its groups read. Each of its topics has so many Partitions.
	Topic, Partitions = history.Main, 4

	// appendInterval is each producer's mean.
	appendInterval = 40 * time.Millisecond
	probeInterval  = 250 * time.Millisecond
)

// A Load is clients that record all that they send and get: idempotent producers, a group of each protocol, transactions,
// and probes that ask each node for the latest offsets. [Load.Check] ends it.
type Load struct {
	cluster *Cluster
	began   time.Time
	ids     atomic.Int64 // for producers, transactions and commits
	strict  atomic.Bool

	// Writers end first, and readers once they have everything.
	writing, reading         context.Context
	stopWriting, stopReading context.CancelFunc
	writers, readers         crowd

	mu      sync.Mutex
	last    time.Duration
	entries []history.Entry
	judged  bool
	// acked is where each partition of Topic is known to end, and read is how far each group has got.
	acked [Partitions]int64
	read  map[string]*[Partitions]int64
}

// A crowd is goroutines that a test can wait for with a limit.
type crowd struct{ running atomic.Int64 }

func (c *crowd) start(f func()) {
	c.running.Add(1)
	go func() {
		defer c.running.Add(-1)
		f()
	}()
}

func (c *crowd) done() bool { return c.running.Load() == 0 }

// StartLoad makes its topics, and returns once every group is reading.
func (c *Cluster) StartLoad() *Load {
	c.t.Helper()
	l := &Load{cluster: c, began: time.Now(), read: map[string]*[Partitions]int64{classicGroup: {}, serverSideGroup: {}}}
	l.writing, l.stopWriting = context.WithCancel(c.t.Context())
	l.reading, l.stopReading = context.WithCancel(c.t.Context())
	// The record has no entries for what the store took, or when.
	l.record(history.Entry{Kind: history.Began, Wall: l.began, Features: []history.Feature{history.Transactions}, Lacks: []history.Means{history.OwnFaults}})
	for _, topic := range []string{Topic, history.Postings, history.Receipts} {
		c.CreateTopic(topic, Partitions)
	}
	for _, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.SnappyCompression(), kgo.NoCompression()} {
		client := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(codec))
		l.writers.start(func() { l.produce(client) })
	}
	l.startGroups()
	l.startTransactions()
	l.readers.start(l.probeNodes)
	l.AwaitProgress()
	return l
}

// ExcuseNothing makes the symptoms of known bugs fail the test too.
func (l *Load) ExcuseNothing() { l.strict.Store(true) }

// now never gives one time twice, since the checker takes the order of events from their times.
func (l *Load) now() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.nowLocked()
}

func (l *Load) nowLocked() time.Duration {
	l.last = max(l.last+1, time.Since(l.began))
	return l.last
}

func (l *Load) record(e history.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.At = l.nowLocked()
	l.entries = append(l.entries, e)
	switch e.Kind {
	case history.Acked:
		l.acked[e.Partition] = max(l.acked[e.Partition], e.Offset+1)
	case history.Read:
		l.read[e.Group][e.Partition] = max(l.read[e.Group][e.Partition], e.Offset+1)
	}
}

func (l *Load) fail(client string, err error) {
	l.record(history.Entry{Kind: history.Failed, Client: client, Text: err.Error()})
}

// AwaitProgress waits until both groups have read, in every partition, an event that has yet to be acknowledged.
func (l *Load) AwaitProgress() {
	l.cluster.t.Helper()
	l.awaitGroups(1)
}

// awaitGroups waits until they are so many events past what has been acknowledged by now.
func (l *Load) awaitGroups(beyond int64) {
	l.cluster.t.Helper()
	l.mu.Lock()
	acked := l.acked
	l.mu.Unlock()
	for group, read := range l.read {
		for p, end := range acked {
			l.cluster.Await(fmt.Sprintf("group %s has read partition %d up to %d", group, p, end+beyond), func() bool {
				l.mu.Lock()
				defer l.mu.Unlock()
				return read[p] >= end+beyond
			})
		}
	}
}

// eventOf makes all of an event's bytes from its id, so that any reader can check them.
func eventOf(id history.EventID, topic string, partition int32) *kgo.Record {
	key := binary.BigEndian.AppendUint64(nil, uint64(id))
	return &kgo.Record{Topic: topic, Partition: partition, Key: key, Value: bytes.Repeat(key, 1+int(id%64))}
}

func idOf(r *kgo.Record) history.EventID {
	if len(r.Key) == 8 {
		if id := history.EventID(binary.BigEndian.Uint64(r.Key)); bytes.Equal(r.Value, eventOf(id, "", 0).Value) {
			return id
		}
	}
	return history.Torn
}

// produce appends at its own pace, whether or not acks come.
func (l *Load) produce(client Client) {
	producer, ctx := uint32(l.ids.Add(1)), l.cluster.t.Context()
	name := fmt.Sprint("producer-", producer)
	for n := uint32(0); sleep(l.writing, rand.N(2*appendInterval)); n++ {
		id, asked := history.NewEventID(producer, n), l.now()
		l.record(history.Entry{Kind: history.Sent, Topic: Topic, Event: id})
		client.Produce(ctx, eventOf(id, Topic, rand.Int32N(Partitions)), func(r *kgo.Record, err error) {
			if err != nil {
				l.fail(name, err)
				return
			}
			l.record(history.Entry{Kind: history.Acked, Asked: asked, Client: name, Topic: Topic, Partition: r.Partition, Offset: r.Offset, Event: id})
		})
	}
	_ = client.Flush(ctx) // fails only once the test has ended
}

// probeNodes gives each node a probe, which stays with it when other clients leave. So a former owner is asked too.
func (l *Load) probeNodes() {
	for probed := map[*Node]bool{}; sleep(l.reading, probeInterval); {
		for _, n := range l.cluster.Nodes() {
			if !probed[n] {
				probed[n] = true
				client := l.cluster.Client(kgo.SeedBrokers(n.Address))
				l.readers.start(func() { l.probeEnds(n, client) })
			}
		}
	}
}

func (l *Load) probeEnds(n *Node, client Client) {
	defer client.Close()
	for n.life.Err() == nil && sleep(l.reading, rand.N(2*probeInterval)) {
		partition := kmsg.NewListOffsetsRequestTopicPartition()
		partition.Partition, partition.Timestamp = rand.Int32N(Partitions), -1
		request, asked := kmsg.NewPtrListOffsetsRequest(), l.now()
		request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
		if response, err := request.RequestWith(l.reading, client.SeedBrokers()[0]); err == nil {
			if p := response.Topics[0].Partitions[0]; p.ErrorCode == 0 {
				l.record(history.Entry{Kind: history.Latest, Asked: asked, Node: n.Address, Topic: Topic, Partition: p.Partition, Offset: p.Offset})
			}
		}
	}
}
