package e2e

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/console"
	"driftlog/internal/tools/localcluster"
)

// A partition's leader differs from client to client. Its lane's owner is its first in-sync replica.

// ownerID is -1 if the partition has no leader.
func ownerID(p kadm.PartitionDetail) int32 {
	if p.Leader < 0 || len(p.ISR) == 0 {
		return -1
	}
	return p.ISR[0]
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

// A shape is how a lightly loaded cluster shares its work.
type shape struct{ localcluster.Options }

var (
	// oneCrew is what TestMain sets: one lane, with every node in its crew.
	oneCrew = shape{}
	// aLaneEach is what a heavy load leads to.
	aLaneEach = shape{localcluster.Options{Flags: []string{"--lane-load=0"}}}
)

// owners is how many of so many nodes come to own partitions.
func (s shape) owners(nodes int) int {
	if len(s.Flags) == 0 {
		return 1
	}
	return nodes
}

// waitToMeet returns once every node knows that all are ready. A topic that is made sooner may be
// put on fewer lanes than there are nodes, and a light load never moves it.
func waitToMeet(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Running() {
		comesToShow(ctx, t, "http://"+node.HTTPAddr+"/api/overview", func(o console.Overview) bool {
			return len(slices.DeleteFunc(o.Nodes, func(n console.Node) bool { return n.Condition != "ready" })) == len(cluster.Running())
		})
	}
}

// makeRoomForMembers adds a topic, since a quiet lane takes no more nodes than it has partitions.
func makeRoomForMembers(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) (topic string) {
	t.Helper()
	return createTopic(ctx, t, cluster.Brokers(), "padding", int32(len(cluster.Running()))).name
}

func inEachShape(t *testing.T, test func(*testing.T, shape)) {
	t.Parallel()
	t.Run("one crew", func(t *testing.T) { test(t, oneCrew) })
	t.Run("a lane each", func(t *testing.T) { test(t, aLaneEach) })
}

// A role finds the node that a fault is to strike, by a topic's first partition.
type role func(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, topic string) *localcluster.Node

func inEachRole(t *testing.T, test func(*testing.T, shape, role)) {
	t.Parallel()
	t.Run("a crew's owner", func(t *testing.T) { test(t, oneCrew, ownerOf) })
	t.Run("a crew's member", func(t *testing.T) { test(t, oneCrew, memberOf) })
	t.Run("one of several owners", func(t *testing.T) { test(t, aLaneEach, ownerOf) })
}

// memberOf waits until a node that does not own the topic's first partition leads it. It is the
// leader for clients with franz-go's own id if any member is, so that a fault strikes their connections.
func memberOf(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, topic string) (member *localcluster.Node) {
	t.Helper()
	_, member = clientOfMember(ctx, t, cluster, topic)
	return member
}

// clientOfMember returns a client id whose leader for the topic's first partition is a member, and that member.
func clientOfMember(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, topic string) (id string, member *localcluster.Node) {
	t.Helper()
	ids := []string{"kgo"}
	for i := range 15 {
		ids = append(ids, fmt.Sprint("client-", i))
	}
	eventually(ctx, t, func() error {
		for _, id = range ids {
			client := connect(t, cluster.Brokers(), kgo.ClientID(id))
			view, _ := kadm.NewClient(client).Metadata(ctx, topic)
			client.Close()
			if p := view.Topics[topic].Partitions[0]; p.Leader != ownerID(p) {
				if member = runningNode(cluster, view.Brokers, p.Leader); member != nil {
					return nil
				}
			}
		}
		return fmt.Errorf("no member leads %s for any client", topic)
	})
	return id, member
}

func otherThan(node *localcluster.Node, cluster *localcluster.Cluster) *localcluster.Node {
	return slices.DeleteFunc(cluster.Running(), func(n *localcluster.Node) bool { return n == node })[0]
}
