//go:build synctests

package virtual_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// A busyCrew is one lane with five members, which takes crewBytesPerSecond. Each member has readers.
type busyCrew struct {
	*virtual.Cluster
	owner   *virtual.Node
	members []*virtual.Node

	// gets counts the members' reads of segments.
	gets atomic.Int64
	// The reads of whoever has read at the ignored node are not timed.
	ignored atomic.Pointer[virtual.Node]

	// acks and reads have the age of each event then, by when it was sent. reads has the latest reader's.
	mu          sync.Mutex
	acks, reads map[int64]time.Duration
}

const (
	crewEventBytes, crewEventGap = 20_000, 10 * time.Millisecond
	crewBytesPerSecond           = crewEventBytes * int(time.Second/crewEventGap)
	crewPartitions, crewReaders  = 8, 15

	lentBytes = "driftlog_lent_bytes_total"
)

func startBusyCrew(t *testing.T, c *virtual.Cluster, writers int) *busyCrew {
	b := &busyCrew{Cluster: c, acks: map[int64]time.Duration{}, reads: map[int64]time.Duration{}}
	nodes := c.Start(6, func(config *node.Config) { config.FirstLanes, config.LaneLoadBytes = 1, 1<<30 })
	c.CreateTopic(orders, crewPartitions)
	time.Sleep(10 * time.Second) // for the crew to form
	b.owner = c.Owner(orders, 0)
	b.members = slices.DeleteFunc(nodes, func(n *virtual.Node) bool { return n == b.owner })
	c.Store.Fault(func(r virtual.Request, _ *virtual.Fate) {
		if b.readsSegment(r) {
			b.gets.Add(1)
		}
	})
	for i := range crewReaders {
		r := &crewReader{busyCrew: b}
		go r.read(t.Context(), c.Client(kgo.ClientID(fmt.Sprint("reader-", i)), kgo.WithHooks(r),
			kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{orders: {int32(i % crewPartitions): kgo.NewOffset()}})))
	}
	clients := make([]virtual.Client, writers)
	for i := range clients {
		clients[i] = c.Client(kgo.ClientID(fmt.Sprint("writer-", i)),
			kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()))
	}
	go b.write(t, clients)
	time.Sleep(5 * time.Second)
	return b
}

func (b *busyCrew) readsSegment(r virtual.Request) bool {
	return r.Op == store.Get && strings.HasPrefix(r.Key, format.SlotsPrefix(0)) && r.Node != b.owner
}

func (b *busyCrew) note(ages map[int64]time.Duration, r *kgo.Record) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ages[r.Timestamp.UnixMilli()] = time.Since(r.Timestamp)
}

func (b *busyCrew) write(t *testing.T, clients []virtual.Client) {
	value := make([]byte, crewEventBytes)
	rand.Read(value)
	for i := 0; t.Context().Err() == nil; i++ {
		clients[i/crewPartitions%len(clients)].Produce(t.Context(), &kgo.Record{Topic: orders, Partition: int32(i % crewPartitions), Value: value}, func(r *kgo.Record, err error) {
			if err == nil {
				b.note(b.acks, r)
			}
		})
		time.Sleep(crewEventGap)
	}
}

type crewReader struct {
	*busyCrew
	// hosts are those that it has read from.
	hosts sync.Map
}

func (r *crewReader) OnFetchBatchRead(from kgo.BrokerMetadata, _ string, _ int32, _ kgo.FetchBatchMetrics) {
	r.hosts.Store(from.Host, true)
}

func (r *crewReader) read(ctx context.Context, client virtual.Client) {
	for ctx.Err() == nil {
		fetches := client.PollFetches(ctx)
		if ignored := r.ignored.Load(); ignored != nil {
			if _, wasThere := r.hosts.Load(ignored.Host.IP.String()); wasThere {
				continue
			}
		}
		fetches.EachRecord(func(record *kgo.Record) { r.note(r.reads, record) })
	}
}

// A crewSpan is what happened in some time. Bytes are in multiples of the lane's.
type crewSpan struct {
	// longestRead counts from the ack.
	medianAck, longestRead time.Duration
	// gets are those of each second, the fewest first.
	gets      []int64
	fed, lent float64
}

func (b *busyCrew) watch(t *testing.T, length time.Duration, answering []*virtual.Node) (s crewSpan) {
	sum := func(metric string, nodes ...*virtual.Node) (total float64) {
		for _, n := range nodes {
			total += n.Metric(metric)
		}
		return total / length.Seconds() / float64(crewBytesPerSecond)
	}
	s.fed, s.lent = -sum("driftlog_fed_bytes_total", b.owner), -sum(lentBytes, answering...)
	b.mu.Lock()
	clear(b.acks)
	clear(b.reads)
	b.mu.Unlock()
	b.gets.Store(0)
	for range length / time.Second {
		time.Sleep(time.Second)
		s.gets = append(s.gets, b.gets.Swap(0))
	}
	slices.Sort(s.gets)
	s.fed, s.lent = s.fed+sum("driftlog_fed_bytes_total", b.owner), s.lent+sum(lentBytes, answering...)
	b.mu.Lock()
	defer b.mu.Unlock()
	read := 0
	for sent, acked := range b.acks {
		if age, was := b.reads[sent]; was {
			read, s.longestRead = read+1, max(s.longestRead, age-acked)
		}
	}
	if events := int(length / crewEventGap); read < events/8 {
		t.Fatalf("of %d events, %d were acknowledged, and %d of those read", events, len(b.acks), read)
	}
	s.medianAck = slices.Sorted(maps.Values(b.acks))[len(b.acks)/2]
	t.Logf("%d were acknowledged, and %d of those read: %+v", len(b.acks), read, s)
	return s
}

// flushesPerSecond is the most that a lane makes.
const flushesPerSecond = 44

// The store is beyond the virtual network, so the link carries the appends in, and the feeds out.
func TestAnOwnerLeavesItsLinkToAppendsAndItsCrewReadsEachBodyOnce(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		b := startBusyCrew(t, c, 1)
		wide := b.watch(t, 3*time.Second, b.members)
		if wide.fed > 1.5 || wide.lent < 1.5 || slices.Max(wide.gets) > 0 {
			t.Errorf("on a wide link: %+v", wide)
		}
		b.owner.Host.Narrow(2 * crewBytesPerSecond)
		narrow := b.watch(t, 5*time.Second, b.members)
		// A feed that is 300 ms late for a moment has each member look at the store for heads. So the bound is for the median second.
		if narrow.medianAck > 2*wide.medianAck || narrow.longestRead > time.Second || narrow.gets[len(narrow.gets)/2] > flushesPerSecond*3/2 {
			t.Errorf("with no room for one copy: %+v", narrow)
		}
		if c.Owner(orders, 0) != b.owner {
			t.Error("the lane has changed hands")
		}
	})
}

// The clients of the lender itself have their own tests. Stock franz-go waits 10 s for a frozen node, so
// there are many writers: one alone may have most of its partitions there, which leaves little to lend.
func TestALenderThatFailsDelaysItsMatesReadersOnlyForAMoment(t *testing.T) {
	cutFromMates := func(b *busyCrew, lender *virtual.Node) {
		b.Network.Cut(func(from, to netip.Addr) bool {
			return from == lender.Host.IP && slices.ContainsFunc(b.members, func(mate *virtual.Node) bool { return mate.Host.IP == to })
		})
	}
	for name, fail := range map[string]func(b *busyCrew, lender *virtual.Node){
		"killed":         func(_ *busyCrew, lender *virtual.Node) { lender.Kill() },
		"frozen":         func(_ *busyCrew, lender *virtual.Node) { lender.Freeze() },
		"narrow":         func(_ *busyCrew, lender *virtual.Node) { lender.Host.Narrow(crewBytesPerSecond / 2) },
		"cut-from-mates": cutFromMates,
		"cut-from-mates-who-cannot-read-the-store": func(b *busyCrew, lender *virtual.Node) {
			cutFromMates(b, lender)
			b.Store.Fault(func(r virtual.Request, fate *virtual.Fate) { fate.Lost = fate.Lost || b.readsSegment(r) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				b := startBusyCrew(t, c, 10)
				lender := slices.MaxFunc(b.members, func(x, y *virtual.Node) int { return cmp.Compare(x.Metric(lentBytes), y.Metric(lentBytes)) })
				b.ignored.Store(lender)
				fail(b, lender)
				if span := b.watch(t, 5*time.Second, nil); span.longestRead > time.Second {
					t.Errorf("%+v", span)
				}
			})
		})
	}
}
