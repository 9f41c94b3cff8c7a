package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// minMetadataAge is as in RecommendedOptions.
	minMetadataAge = 100 * time.Millisecond
	// metadataTimeout is short because another broker can be asked instead.
	metadataTimeout = 750 * time.Millisecond
)

// routes are where a topic's partitions are. All the light producers of a process share them, so
// brokers get fewer metadata requests than so many separate clients would send.
type routes struct {
	client      *kgo.Client
	topic       string
	partitioner kgo.TopicPartitioner
	leaders     []atomic.Pointer[leader] // by partition
	stale       chan struct{}
}

type leader struct {
	address string
	epoch   int32
}

// newRoutes waits until every partition has a leader.
func newRoutes(ctx context.Context, client *kgo.Client, topic string, partitions int32) (*routes, error) {
	r := &routes{
		client: client, topic: topic, partitioner: kgo.StickyKeyPartitioner(nil).ForTopic(topic),
		leaders: make([]atomic.Pointer[leader], partitions), stale: make(chan struct{}, 1),
	}
	for r.refresh(ctx) < len(r.leaders) {
		if !sleep(ctx, minMetadataAge) {
			return nil, fmt.Errorf("topic %s never had a leader for each partition: %w", topic, ctx.Err())
		}
	}
	return r, nil
}

func (r *routes) partitionOf(record *kgo.Record) int32 {
	return int32(r.partitioner.Partition(record, len(r.leaders)))
}

func (r *routes) leader(partition int32) string { return r.leaders[partition].Load().address }

func (r *routes) askAgain() {
	select {
	case r.stale <- struct{}{}:
	default:
	}
}

// keepFresh asks for metadata whenever a producer has had to retry, until the context ends.
func (r *routes) keepFresh(ctx context.Context) {
	for sleep(ctx, minMetadataAge) {
		select {
		case <-r.stale:
			r.refresh(ctx)
		case <-ctx.Done():
		}
	}
}

// refresh asks any one broker, and returns for how many partitions it named a leader.
func (r *routes) refresh(ctx context.Context) (led int) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	brokers := r.client.DiscoveredBrokers()
	if len(brokers) == 0 {
		brokers = r.client.SeedBrokers()
	}
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &r.topic}}
	response, err := request.RequestWith(ctx, brokers[rand.IntN(len(brokers))])
	if err != nil || len(response.Topics) != 1 {
		return 0
	}
	for _, p := range response.Topics[0].Partitions {
		if i := slices.IndexFunc(response.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }); i >= 0 {
			r.learn(p.Partition, response.Brokers[i].Host, response.Brokers[i].Port, p.LeaderEpoch)
			led++
		}
	}
	return led
}

func (r *routes) takeHint(p kmsg.ProduceResponseTopicPartition, brokers []kmsg.ProduceResponseBroker) {
	for _, b := range brokers {
		if p.ErrorCode != 0 && b.NodeID == p.CurrentLeader.LeaderID {
			r.learn(p.Partition, b.Host, b.Port, p.CurrentLeader.LeaderEpoch)
		}
	}
}

// learn ignores a leader from an earlier epoch than is known, as Java's client does.
func (r *routes) learn(partition int32, host string, port, epoch int32) {
	if partition < 0 || int(partition) >= len(r.leaders) {
		return
	}
	told := &leader{net.JoinHostPort(host, fmt.Sprint(port)), epoch}
	for {
		known := r.leaders[partition].Load()
		if known != nil && known.epoch > epoch || r.leaders[partition].CompareAndSwap(known, told) {
			return
		}
	}
}
