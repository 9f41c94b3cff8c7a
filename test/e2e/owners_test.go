package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/localcluster"
)

// A partition's leader differs from client to client. Its lane's owner is its first replica.

// ownerID is -1 if the partition has no leader.
func ownerID(p kadm.PartitionDetail) int32 {
	if p.Leader < 0 || len(p.Replicas) == 0 {
		return -1
	}
	return p.Replicas[0]
}

// runningNode returns nil if no running node is that broker.
func runningNode(cluster *localcluster.Cluster, brokers kadm.BrokerDetails, id int32) *localcluster.Node {
	for _, broker := range brokers {
		for _, node := range cluster.Running() {
			if broker.NodeID == id && node.KafkaAddr == net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))) {
				return node
			}
		}
	}
	return nil
}

// ownerOf waits until a running node owns the topic's first partition.
func ownerOf(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, topic string) (owner *localcluster.Node) {
	t.Helper()
	waitForLeaders(ctx, t, cluster.Brokers(), topic, 1)
	client := admin(t, cluster.Brokers())
	eventually(ctx, t, func() error {
		view, err := client.Metadata(ctx, topic)
		if owner = runningNode(cluster, view.Brokers, ownerID(view.Topics[topic].Partitions[0])); owner == nil {
			return fmt.Errorf("no running node owns %s: %v", topic, err)
		}
		return nil
	})
	return owner
}

// waitForLeaders returns once a topic is spread over so many owners.
func waitForLeaders(ctx context.Context, t *testing.T, brokers []string, topic string, count int) {
	t.Helper()
	client := admin(t, brokers)
	eventually(ctx, t, func() error {
		topics, err := client.ListTopics(ctx, topic)
		owners := map[int32]bool{}
		for _, p := range topics[topic].Partitions {
			owners[ownerID(p)] = true
		}
		if err != nil || len(owners) < count || owners[-1] {
			return fmt.Errorf("the owners are %v: %v", owners, err)
		}
		// A lane without an owner may have a node that serves its readers. Only an owner deletes, even nothing.
		nothing := kadm.Offsets{}
		topics.EachPartition(func(p kadm.PartitionDetail) { nothing.AddOffset(topic, p.Partition, 0, -1) })
		deleted, err := client.DeleteRecords(ctx, nothing)
		return cmp.Or(err, deleted.Error())
	})
}
