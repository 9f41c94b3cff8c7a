package e2e

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
)

// The classic members in chaos runs have a second refusal in a row hidden from them. This one has franz-go's own dialer.
func TestAPlainMemberOutlivesItsCoordinatorWithoutARebalance(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		const group, partitions, events = "ledger", 6, 60
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: s.Options})
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", partitions)
		var assignments atomic.Int32
		member := connect(t, cluster.Brokers(), kgo.ConsumerGroup(group), kgo.ConsumeTopics(payments.name),
			kgo.HeartbeatInterval(500*time.Millisecond),
			kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { assignments.Add(1) }))
		readMore := func() {
			payments.produce(ctx, cluster.Brokers(), events)
			for read := 0; read < events; {
				read += len(receive(ctx, t, member))
			}
			must(t, member.CommitUncommittedOffsets(ctx))
		}

		readMore()
		coordinator := admin(t, cluster.Brokers()).FindGroupCoordinators(ctx, group)[group]
		must(t, coordinator.Err)
		for _, node := range cluster.Running() {
			if node.KafkaAddr == net.JoinHostPort(coordinator.Host, strconv.Itoa(int(coordinator.Port))) {
				node.Kill()
			}
		}
		readMore()
		if len(cluster.Running()) != 2 || assignments.Load() != 1 {
			t.Errorf("%d nodes are left, and the member was assigned its partitions %d times", len(cluster.Running()), assignments.Load())
		}
	})
}

// heartbeatHook counts the consumer protocol's heartbeats that were answered, by broker id.
type heartbeatHook struct{ answeredBy sync.Map }

func (h *heartbeatHook) OnBrokerE2E(broker kgo.BrokerMetadata, key int16, e kgo.BrokerE2E) {
	if key == kmsg.ConsumerGroupHeartbeat.Int16() && e.Err() == nil {
		h.answeredBy.Store(broker.NodeID, true)
	}
}

func (h *heartbeatHook) await(ctx context.Context, t *testing.T, brokers int) {
	for answered := 0; answered < brokers; time.Sleep(50 * time.Millisecond) {
		must(t, ctx.Err())
		answered = 0
		for range h.answeredBy.Range {
			answered++
		}
	}
}

// It commits nothing and reads from another node, so only its heartbeats fail, and franz-go does not look again for those.
func TestAnIdleMemberFindsItsNextCoordinator(t *testing.T) {
	for name, stop := range map[string]func(*localcluster.Node){
		"killed":     (*localcluster.Node).Kill,
		"terminated": func(node *localcluster.Node) { node.Terminate() },
	} {
		t.Run(name, func(t *testing.T) {
			inEachShape(t, func(t *testing.T, s shape) {
				ctx := begin(t)
				cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: s.Options})
				payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
				makeRoomForMembers(ctx, t, cluster)
				payments.produce(ctx, cluster.Brokers(), 1)
				var clientID string
				var coordinator kadm.FindCoordinatorResponse
				for i, apart := 0, false; !apart; i++ {
					clientID = "member-" + strconv.Itoa(i) // which decides its leader
					client := connect(t, cluster.Brokers(), kgo.ClientID(clientID))
					ask := kadm.NewClient(client)
					metadata, err := ask.Metadata(ctx, payments.name)
					must(t, err)
					group := "ledger-" + strconv.Itoa(i)
					coordinator = ask.FindGroupCoordinators(ctx, group)[group]
					must(t, coordinator.Err)
					apart = coordinator.NodeID != metadata.Topics[payments.name].Partitions[0].Leader
					client.Close()
				}
				var heartbeats heartbeatHook
				var assignments atomic.Int32
				member := connect(t, cluster.Brokers(), kgo.ConsumerGroup(coordinator.Name), kgo.ConsumeTopics(payments.name),
					kgo.ClientID(clientID), kgo.ServerSideBalancer(), kgo.DisableAutoCommit(), kgo.WithHooks(&heartbeats),
					kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, got map[string][]int32) { assignments.Add(int32(len(got))) }))
				receive(ctx, t, member)
				go func() {
					for ctx.Err() == nil && !member.PollFetches(ctx).IsClientClosed() {
						continue
					}
				}()

				heartbeats.answeredBy.Clear()
				heartbeats.answeredBy.Store(coordinator.NodeID, true)
				for _, node := range cluster.Running() {
					if node.KafkaAddr == net.JoinHostPort(coordinator.Host, strconv.Itoa(int(coordinator.Port))) {
						stop(node)
					}
				}
				// Past its session the member would be dropped, though it is alive.
				session, cancel := context.WithTimeout(ctx, 45*time.Second)
				defer cancel()
				heartbeats.await(session, t, 2)
				if assignments.Load() != 1 {
					t.Errorf("the member was assigned its partition %d times", assignments.Load())
				}
			})
		})
	}
}

// A stock consumer would wait there for 30 s of its session.
func TestNoClientIsSentToACoordinatorThatHasJustFrozen(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		const group = "ledger"
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: s.Options})
		createTopic(ctx, t, cluster.Brokers(), "payments", 6)
		namedBy := func(node *localcluster.Node) string {
			request := kmsg.NewPtrFindCoordinatorRequest()
			request.CoordinatorKeys = []string{group}
			response, err := request.RequestWith(ctx, connect(t, []string{node.KafkaAddr}).SeedBrokers()[0])
			must(t, err)
			return net.JoinHostPort(response.Coordinators[0].Host, strconv.Itoa(int(response.Coordinators[0].Port)))
		}
		nodes, frozen := cluster.Running(), -1
		for frozen < 0 && ctx.Err() == nil { // a node that knows of no coordinator names itself
			if named := namedBy(nodes[0]); named == namedBy(nodes[1]) && named == namedBy(nodes[2]) {
				frozen = slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.KafkaAddr == named })
			}
		}
		must(t, ctx.Err())

		nodes[frozen].Pause()
		defer nodes[frozen].Kill()
		for answers := true; answers; {
			briefly, cancel := context.WithTimeout(ctx, 150*time.Millisecond)
			answers = nodes[frozen].Ready(briefly)
			cancel()
		}
		if namedBy(nodes[(frozen+1)%len(nodes)]) == nodes[frozen].KafkaAddr {
			t.Error("the frozen node was named")
		}
	})
}
