package e2e

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

// A follower reads a topic from its start, checks that it misses nothing, and notes who serves it.
type follower struct {
	topic  *topic
	client *kgo.Client

	mu     sync.Mutex
	log    map[int32][]*kgo.Record
	readAt map[*kgo.Record]time.Time

	// The client takes serversMu for every batch, so it must not be the lock that an audit holds.
	serversMu sync.Mutex
	servers   map[int32]string // the address from which each partition last came
}

func (tp *topic) follow(ctx context.Context, brokers []string, options ...kgo.Opt) *follower {
	f := &follower{topic: tp, log: map[int32][]*kgo.Record{}, readAt: map[*kgo.Record]time.Time{}, servers: map[int32]string{}}
	f.client = connect(tp.t, brokers, append(options, kgo.ConsumeTopics(tp.name), kgo.WithHooks(f),
		kgo.RequestTimeoutOverhead(time.Second), kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()))...)
	inBackground(ctx, tp.t, func(ctx context.Context) {
		fetches := f.client.PollFetches(ctx)
		if err := fetches.Err(); err != nil && ctx.Err() == nil {
			tp.t.Errorf("a reader was told: %v", err)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, event := range fetches.Records() {
			f.log[event.Partition], f.readAt[event] = append(f.log[event.Partition], event), time.Now()
		}
	})
	return f
}

// inBackground repeats a step until the test ends.
func inBackground(ctx context.Context, t *testing.T, step func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			step(ctx)
		}
	})
	t.Cleanup(func() { cancel(); running.Wait() })
}

func (f *follower) OnFetchBatchRead(from kgo.BrokerMetadata, _ string, partition int32, _ kgo.FetchBatchMetrics) {
	f.serversMu.Lock()
	defer f.serversMu.Unlock()
	f.servers[partition] = net.JoinHostPort(from.Host, fmt.Sprint(from.Port))
}

func (f *follower) servedBy() []string {
	f.serversMu.Lock()
	defer f.serversMu.Unlock()
	return slices.Collect(maps.Values(f.servers))
}

// waitToBeServedBy returns once new events of every partition have come from one of the nodes.
func (f *follower) waitToBeServedBy(ctx context.Context, nodes ...*localcluster.Node) {
	f.topic.t.Helper()
	f.serversMu.Lock()
	clear(f.servers)
	f.serversMu.Unlock()
	eventually(ctx, f.topic.t, func() error {
		servers := slices.DeleteFunc(f.servedBy(), func(server string) bool {
			return !slices.ContainsFunc(nodes, func(n *localcluster.Node) bool { return n.KafkaAddr == server })
		})
		if len(servers) < int(f.topic.partitions) {
			return fmt.Errorf("only %d partitions come from %s and its like", len(servers), nodes[0].Name)
		}
		return nil
	})
}

// audit waits until it has read all that is acknowledged, each event once and at its offset.
func (f *follower) audit(ctx context.Context) {
	f.topic.t.Helper()
	// The reader needs the lock for every batch. It only appends, so each event is compared once, and with the lock free.
	unchecked := f.topic.acknowledged()
	eventually(ctx, f.topic.t, func() error {
		f.mu.Lock()
		log := maps.Clone(f.log)
		f.mu.Unlock()
		for ; len(unchecked) > 0; unchecked = unchecked[1:] {
			sent := unchecked[0]
			if read := log[sent.Partition]; sent.Offset >= int64(len(read)) || !sameEvent(read[sent.Offset], sent) {
				return fmt.Errorf("%s is not among the %d events that were read", describe(sent), len(read))
			}
		}
		return nil
	})
}

// logSlowest audits, and reports the longest time from an ack until the event was read. No test depends on it.
func (f *follower) logSlowest(ctx context.Context) {
	f.topic.mu.Lock()
	acked, ackedAt := f.topic.acked, f.topic.ackedAt
	f.topic.mu.Unlock()
	f.audit(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	var slowest time.Duration
	for i, sent := range acked {
		slowest = max(slowest, f.readAt[f.log[sent.Partition][sent.Offset]].Sub(ackedAt[i]))
	}
	f.topic.t.Logf("the slowest read came %v after its ack", slowest.Round(time.Millisecond))
}

// trickle keeps a few events a second going to each partition, and returns when each has had one acknowledged.
func (tp *topic) trickle(ctx context.Context, brokers []string) {
	p := tp.producer(brokers, kgo.RequestTimeoutOverhead(time.Second), kgo.ProduceRequestTimeout(time.Second))
	for range tp.partitions {
		p.send(ctx)
	}
	must(tp.t, p.Flush(ctx))
	inBackground(ctx, tp.t, func(ctx context.Context) {
		for range max(tp.partitions, 16) {
			p.send(ctx)
		}
		time.Sleep(2 * poll)
	})
}

func addNodeIn(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, zone string) *localcluster.Node {
	t.Helper()
	node, err := cluster.NewNode()
	must(t, err)
	node.Flags = slices.Concat(node.Flags, []string{"--zone", zone})
	must(t, localcluster.StartNodes(ctx, node))
	return node
}
