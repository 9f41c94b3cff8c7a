package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/tools/localcluster"
	"driftlog/test/chaos/network"
)

// startBehindPeerProxies starts nodes whose paths to each other can be cut, by their names.
func startBehindPeerProxies(ctx context.Context, t *testing.T, links *network.Network, count int) *localcluster.Cluster {
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true, Door: true, Node: aLaneEach.Options}) // which starts none
	caller := func(conn net.Conn) string {
		for _, node := range cluster.Running() {
			if pid, _ := network.DialledBy(conn, []int{node.Pid()}); pid != 0 {
				return node.Name
			}
		}
		return network.Clients
	}
	for range count {
		node, err := cluster.NewNode()
		must(t, err)
		front, err := cluster.FreeAddress()
		must(t, err)
		proxy, err := links.Listen(t.Context(), network.Proxy{Party: node.Name, Address: front, Target: func() string { return node.PeerAddr }, Caller: caller})
		must(t, err)
		t.Cleanup(func() { proxy.Close() })
		node.Flags = append(slices.Clone(node.Flags), "--peer-advertise", front)
	}
	must(t, localcluster.StartNodes(ctx, cluster.Nodes()...))
	waitToMeet(ctx, t, cluster)
	return cluster
}

// wantTransactionsToEnd has ids all over the shards write to partitions all over the lanes. One is left to time out.
func wantTransactionsToEnd(ctx context.Context, t *testing.T, brokers []string) {
	p := protocol{kgo.MaxVersions(kversion.V3_6_0())}
	abandoned := p.writer(ctx, t, brokers, kgo.TransactionTimeout(time.Second))
	context.AfterFunc(ctx, abandoned.Close)
	must(t, abandoned.BeginTransaction())
	_ = abandoned.write("abandoned") // it may time out first
	var want []string
	for i := range 8 {
		w := p.writer(ctx, t, brokers, kgo.TransactionalID(fmt.Sprint("id-", i)))
		context.AfterFunc(ctx, w.Close) // or a batch that is in doubt would be retried for ever
		w.begin(fmt.Sprint(i))
		w.end(kgo.TryCommit)
		want = append(want, fmt.Sprint(i))
	}
	wantCommitted(ctx, t, brokers, want...)
}

// No lane changes hands for either fault, so it may last for ever.
func TestTransactionsEndThoughSomeNodesCannotCallEachOther(t *testing.T) {
	t.Parallel()
	t.Run("two have lost each other", func(t *testing.T) {
		ctx, links := begin(t), new(network.Network)
		cluster := startBehindPeerProxies(ctx, t, links, 3)
		createTopic(ctx, t, cluster.Brokers(), "payments", ledgerPartitions)
		waitForLeaders(ctx, t, cluster.Brokers(), "payments", 3)
		a, b := cluster.Nodes()[0].Name, cluster.Nodes()[1].Name
		links.Cut(network.Blackhole, network.Path{From: a, To: b}, network.Path{From: b, To: a})
		wantTransactionsToEnd(ctx, t, cluster.Brokers())
	})
	t.Run("one advertises the wrong peer port", func(t *testing.T) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{InMemory: true, Nodes: 2, Node: aLaneEach.Options})
		node, err := cluster.NewNode()
		must(t, err)
		nowhere, err := cluster.FreeAddress()
		must(t, err)
		node.Flags = append(slices.Clone(node.Flags), "--peer-advertise", nowhere)
		must(t, localcluster.StartNodes(ctx, node))
		createTopic(ctx, t, cluster.Brokers(), "payments", ledgerPartitions)
		waitForLeaders(ctx, t, cluster.Brokers(), "payments", 3)
		wantTransactionsToEnd(ctx, t, cluster.Brokers())
	})
}
