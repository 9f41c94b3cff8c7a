package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// readableBound is how soon Driftlog promises that an acknowledged event can be read.
	readableBound = 2 * time.Second
	// probePatience is well past the bound, to show by how much that was missed.
	probePatience = 6 * time.Second
	// A probe's requests name the topic, and need no ApiVersions.
	probeMetadataVersion, probeFetchVersion = 9, 12
)

// Readable is how long sampled events took from their ack until a new reader had them.
type Readable struct {
	Percentiles
	Late int64 `json:"over_2s"`
}

func (l *latencies) readability() *Readable {
	all := l.readable.percentiles()
	if all.Count == 0 {
		return nil
	}
	return &Readable{all, all.Count - l.readable.countWithin(readableBound)}
}

// sampleAcks lets one ack be probed, as often as this share's part of the workload's probes.
func (r *run) sampleAcks(window context.Context) {
	interval := time.Duration(float64(r.sharesThatProduce()) / r.Probes * float64(time.Second))
	for sleep(window, rand.N(2*interval)) {
		r.probeNext.Store(true)
	}
}

// A probe is an acknowledged event, and a client that has never read anything.
type probe struct {
	run       *run
	partition int32
	offset    int64
	event     fingerprint
	format    *kmsg.RequestFormatter
}

func (r *run) startProbe(record *kgo.Record, event fingerprint) {
	clientID := fmt.Sprintf("probe-%d-%d", record.Partition, record.Offset)
	p, acked := probe{r, record.Partition, record.Offset, event, kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID))}, time.Now()
	r.probing.Go(func() { r.readable.record(0, p.timeSince(acked)) })
}

// timeSince tries again every 100 ms, through any node. No try waits for the one before it, which
// may have gone to a frozen node. All have one client id, and so one map.
func (p probe) timeSince(acked time.Time) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), probePatience)
	defer cancel()
	var tries sync.WaitGroup
	var served sync.Once
	took := forever
	for more := true; more; more = sleep(ctx, pollInterval) {
		tries.Go(func() {
			if p.read(ctx) == nil {
				served.Do(func() { took = time.Since(acked) })
				cancel()
			}
		})
	}
	tries.Wait()
	if took > readableBound {
		p.run.logf("partition %d: offset %d, acknowledged at %s, was not readable for %v", p.partition, p.offset, acked.Format(time.StampMilli), min(took, probePatience))
	}
	return took
}

func (p probe) read(ctx context.Context) error {
	r := p.run
	metadata, err := ask[*kmsg.MetadataResponse](ctx, p, r.ProbeBrokers[rand.IntN(len(r.ProbeBrokers))],
		&kmsg.MetadataRequest{Version: probeMetadataVersion, Topics: []kmsg.MetadataRequestTopic{{Topic: &r.topic}}})
	if err != nil {
		return err
	}
	routes := newRoutes(ByMap, "", r.Partitions)
	routes.learn(metadata, func(int32) {})
	route := routes.partitions[p.partition]
	named := slices.IndexFunc(metadata.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == route.broker })
	if !route.known || named < 0 {
		return errors.New("no node is named")
	}
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = p.partition, p.offset, 1
	fetch := kmsg.NewPtrFetchRequest()
	fetch.Version, fetch.MinBytes, fetch.MaxWaitMillis = probeFetchVersion, 1, int32(pollInterval.Milliseconds())
	fetch.Topics = []kmsg.FetchRequestTopic{{Topic: r.topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	answer, err := ask[*kmsg.FetchResponse](ctx, p, addressOf(metadata.Brokers[named].Host, metadata.Brokers[named].Port), fetch)
	if err != nil {
		return err
	}
	return p.check(answer)
}

func (p probe) check(answer *kmsg.FetchResponse) error {
	if len(answer.Topics) != 1 || len(answer.Topics[0].Partitions) != 1 {
		return errors.New("the answer left out the partition")
	}
	options := kgo.ProcessFetchPartitionOpts{Offset: p.offset, Topic: p.run.topic, Partition: p.partition}
	fetched, _ := kgo.ProcessFetchPartition(options, &answer.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	if len(fetched.Records) == 0 {
		return errors.New("it was not served")
	}
	if first := fetched.Records[0]; first.Offset != p.offset || fingerprintOf(first) != p.event {
		p.run.checker.wrongf(mismatch, "partition %d: a new reader got another event at offset %d than was acknowledged there", p.partition, p.offset)
	}
	return nil
}

// ask makes one request on a connection of its own.
func ask[Answer kmsg.Response](ctx context.Context, p probe, address string, request kmsg.Request) (none Answer, _ error) {
	conn, err := p.run.dialer(ctx, "tcp", address)
	if err != nil {
		return none, err
	}
	conn = plainClosing{conn}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return exchange[Answer](conn, p.format, request)
}
