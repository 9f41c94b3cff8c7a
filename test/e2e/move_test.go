package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/tools/localcluster"
)

func TestPartitionsMoveToNewNodesUnderLoad(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: aLaneEach.Options})
	traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 128), cluster.Brokers())
	traffic.waitForProgress(ctx)
	_, err := cluster.AddNodes(ctx, 1)
	must(t, err)

	waitForLeaders(ctx, t, cluster.Brokers(), "payments", 2)
	traffic.waitForProgress(ctx)
	cluster.KillNodes()
	traffic.stop()
	replaceNodes(ctx, t, cluster, 2)
	traffic.audit(ctx, cluster.Brokers())
}

// It takes over two minutes, most of them waiting for the peak to be forgotten.
func TestLanesOpenUnderLoadAndRetireWithoutIt(t *testing.T) {
	const nodes, retireBound = 3, 5 * time.Minute
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), retireBound+2*patience)
	t.Cleanup(cancel)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: nodes, InMemory: true, Node: localcluster.Options{Flags: []string{"--lane-load=128KiB"}}})
	payments, client := createTopic(ctx, t, cluster.Brokers(), "payments", 12), admin(t, cluster.Brokers())
	ownedByOne := func(topic string) error {
		topics, err := client.ListTopics(ctx, topic)
		owners := map[int32]bool{}
		topics.EachPartition(func(p kadm.PartitionDetail) { owners[ownerID(p)] = true })
		if err != nil || len(owners) != 1 || owners[-1] {
			return fmt.Errorf("the owners of %s are %v: %v", topic, owners, err)
		}
		return nil
	}
	must(t, ownedByOne(payments.name))

	reader, traffic := payments.follow(ctx, cluster.Brokers()), startLoad(ctx, payments, cluster.Brokers())
	waitForLeaders(ctx, t, cluster.Brokers(), payments.name, nodes)
	traffic.waitForProgress(ctx)
	traffic.stop()

	slow := payments.producer(cluster.Brokers())
	eventually(ctx, t, func() error {
		slow.send(ctx)
		time.Sleep(100 * time.Millisecond)
		return ownedByOne(payments.name)
	})
	must(t, slow.Flush(ctx))
	must(t, ownedByOne(createTopic(ctx, t, cluster.Brokers(), "refunds", nodes).name))
	reader.audit(ctx)
	cluster.KillNodes()
	replaceNodes(ctx, t, cluster, nodes)
	traffic.audit(ctx, cluster.Brokers())
}

func TestANewClusterBeginsWithALaneANodeAndAQuietOneSplitsBackOntoThem(t *testing.T) {
	const nodes = 4
	ctx := begin(t)
	flags := []string{"--first-lanes=0", "--lane-load=64KiB", "--retire-after=5s"}
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: nodes, InMemory: true, Node: localcluster.Options{Flags: flags}})
	waitToMeet(ctx, t, cluster)
	payments, client := createTopic(ctx, t, cluster.Brokers(), "payments", 16), admin(t, cluster.Brokers())
	ownedBy := func(want int) func() error {
		return func() error {
			topics, err := client.ListTopics(ctx, payments.name)
			owners := map[int32]bool{}
			topics.EachPartition(func(p kadm.PartitionDetail) { owners[ownerID(p)] = true })
			if err != nil || len(owners) != want || owners[-1] {
				return fmt.Errorf("the owners are %v, want %d: %v", owners, want, err)
			}
			return nil
		}
	}
	eventually(ctx, t, ownedBy(nodes)) // with no load at all
	eventually(ctx, t, ownedBy(1))

	reader, traffic := payments.follow(ctx, cluster.Brokers()), startLoad(ctx, payments, cluster.Brokers())
	eventually(ctx, t, ownedBy(nodes))
	traffic.waitForProgress(ctx)
	traffic.stop()
	reader.audit(ctx)
	replaceNodes(ctx, t, cluster, nodes)
	traffic.audit(ctx, cluster.Brokers())
}
