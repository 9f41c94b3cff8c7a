package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

// awaitSpill keeps the lane's clock going, with another producer, until all that came before are in the store alone.
func awaitSpill(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, name string) {
	other := connect(t, cluster.Brokers(), kgo.DefaultProduceTopic(name), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	eventually(ctx, t, func() error {
		must(t, other.ProduceSync(ctx, &kgo.Record{Partition: 1}).FirstErr())
		if page, err := get(ctx, "http://"+cluster.Running()[0].HTTPAddr+"/metrics"); !strings.Contains(page, "\ndriftlog_producer_entries 1\n") {
			return fmt.Errorf("the node has other entries in memory: %v", err)
		}
		return nil
	})
}

var quickToSpill = localcluster.Config{Nodes: 1, InMemory: true, Node: localcluster.Options{Flags: []string{"--producer-expiry=100ms"}}}

func TestAnyRetryOfAnIdleProducerGetsItsOffsetAfterAnyNumberOfOwners(t *testing.T) {
	const batches = 12
	ctx := begin(t)
	cluster := startCluster(ctx, t, quickToSpill)
	createTopic(ctx, t, cluster.Brokers(), "payments", 2)
	id, _, err := connect(t, cluster.Brokers()).ProducerID(ctx)
	must(t, err)
	sendAll := func() {
		client := connect(t, cluster.Brokers())
		for sequence := range int32(batches) {
			eventually(ctx, t, func() error {
				offset, _, err := sendBatch(ctx, cluster, client, "payments", numberedBatch(id, sequence))
				if refusal, isKafkas := err.(*kerr.Error); isKafkas && !refusal.Retriable || err == nil && offset != int64(sequence) {
					t.Fatalf("sequence %d got offset %d, %v", sequence, offset, err)
				}
				return err
			})
		}
	}
	sendAll()
	awaitSpill(ctx, t, cluster, "payments")
	for range 3 {
		sendAll()
		replaceNodes(ctx, t, cluster, 1)
	}
}

// A breakingConn breaks as the first event is sent on it, once the client has the second ready too.
type breakingConn struct {
	net.Conn
	breaks  *atomic.Int32
	sending func()
}

func (c breakingConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("<first>")) && c.breaks.Add(-1) >= 0 {
		c.sending()
		c.Close()
		return 0, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
	}
	return c.Conn.Write(p)
}

func TestAnIdleProducerKeepsItsOrderOverALinkThatKeepsBreaking(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, quickToSpill)
	createTopic(ctx, t, cluster.Brokers(), "payments", 2)
	var breaks atomic.Int32
	var producer *kgo.Client
	sendSecond := sync.OnceFunc(func() { producer.Produce(ctx, kgo.StringRecord("<second>"), nil) })
	producer = connect(t, cluster.Brokers(), kgo.DefaultProduceTopic("payments"), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()),
		kgo.Dialer(func(ctx context.Context, network, host string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, host)
			return breakingConn{conn, &breaks, func() { sendSecond(); time.Sleep(5 * poll) }}, err
		}))
	want := []string{"old", "old", "<first>", "<second>"}
	for _, value := range want[:2] {
		must(t, producer.ProduceSync(ctx, kgo.StringRecord(value)).FirstErr())
	}
	awaitSpill(ctx, t, cluster, "payments")
	breaks.Store(5)
	must(t, producer.ProduceSync(ctx, kgo.StringRecord("<first>")).FirstErr())
	must(t, producer.Flush(ctx))

	var got []string
	reader := connect(t, cluster.Brokers(), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"payments": {0: kgo.NewOffset().AtStart()}}))
	for len(got) < len(want) && ctx.Err() == nil {
		reader.PollFetches(ctx).EachRecord(func(r *kgo.Record) { got = append(got, string(r.Value)) })
	}
	if !slices.Equal(got, want) {
		t.Errorf("the partition holds %q", got)
	}
}
