package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/network"
)

// waitToSay returns once a node's page has some text in it.
func waitToSay(ctx context.Context, t *testing.T, node *localcluster.Node, path, text string) {
	t.Helper()
	eventually(ctx, t, func() error {
		response, err := http.Get("http://" + node.HTTPAddr + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if page, _ := io.ReadAll(response.Body); !strings.Contains(string(page), text) {
			return fmt.Errorf("%s's %s does not say %q", node.Name, path, text)
		}
		return nil
	})
}

func TestANodeWhoseSegmentsNeverLandGivesUpItsLaneAndComesBack(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: s.Options})
		traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 16), cluster.Brokers())
		waitForLeaders(ctx, t, cluster.Brokers(), "payments", s.owners(2))
		sick := ownerOf(ctx, t, cluster, "payments")

		must(t, cluster.Admin.SetFaults(ctx, sick.Name, localstore.Faults{BodyOver: 1400, Outage: localstore.Hang}))
		waitToSay(ctx, t, sick, "/readyz", "segments undecided")
		waitToSay(ctx, t, sick, "/metrics", `driftlog_unfit{why="stuck"} 1`)
		traffic.waitForProgress(ctx)

		must(t, cluster.Admin.SetFaults(ctx, sick.Name, localstore.Faults{}))
		must(t, sick.WaitReady(ctx))
		waitForLeaders(ctx, t, cluster.Brokers(), "payments", s.owners(2))
		waitToLead(ctx, t, cluster.Brokers(), "payments", sick.KafkaAddr)
		traffic.waitForProgress(ctx)
		traffic.stop()
		traffic.audit(ctx, cluster.Brokers())
	})
}

// The sick node owns the lane and has none of the events in memory, so its reader can have them only from another.
func TestAReaderIsSentAwayFromANodeThatAloneCannotGetOldEvents(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 4)
	payments.produce(ctx, cluster.Brokers(), 40)
	replaceNodes(ctx, t, cluster, 1) // as in leaveOnlyPacks
	eventually(ctx, t, func() error {
		listing, err := get(ctx, cluster.StoreEndpoint+"/"+localstore.DefaultBucket+"?list-type=2&prefix=log/segments/00000/0000000000/")
		if !strings.Contains(listing, "</ListBucketResult>") || strings.Count(listing, "<Key>") > 1 {
			return fmt.Errorf("more than the closing seal is left: %.200s, %v", listing, err)
		}
		return nil
	})
	replaceNodes(ctx, t, cluster, 1)
	sick := ownerOf(ctx, t, cluster, payments.name)
	noPacks := localstore.Faults{Kinds: []localstore.Kind{localstore.Get}, KeyContains: "packs/", ErrorBeforeShare: 1}
	must(t, cluster.Admin.SetFaults(ctx, sick.Name, noPacks))
	_, err := cluster.AddNodes(ctx, 1)
	must(t, err)

	// A stock client's map might lead past the sick node by luck, so this one insists.
	insistent := connect(t, []string{sick.KafkaAddr}, kgo.MaxVersions(kversion.V3_0_0())).SeedBrokers()[0]
	eventually(ctx, t, func() error {
		request := kmsg.NewPtrFetchRequest()
		request.MinBytes, request.MaxWaitMillis = 1, 100
		request.Topics = []kmsg.FetchRequestTopic{{Topic: payments.name, Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1, PartitionMaxBytes: 1 << 20}}}}
		_, err := request.RequestWith(ctx, insistent)
		if metrics, _ := get(ctx, "http://"+sick.HTTPAddr+"/metrics"); !strings.Contains(metrics, `driftlog_unfit{why="stuck"} 1`) {
			return fmt.Errorf("%s is not stuck: %v", sick.Name, err)
		}
		return nil
	})
	waitToSay(ctx, t, sick, "/readyz", "check its path to the store")
	if held := payments.audit(ctx, []string{sick.KafkaAddr}); held != 40 {
		t.Fatalf("the topic holds %d events, not 40", held)
	}

	must(t, cluster.Admin.SetFaults(ctx, sick.Name, localstore.Faults{}))
	must(t, sick.WaitReady(ctx))
}

// waitToLead returns once a client's map sends it to an address.
func waitToLead(ctx context.Context, t *testing.T, brokers []string, topic, address string) {
	t.Helper()
	client := admin(t, brokers)
	eventually(ctx, t, func() error {
		view, err := client.Metadata(ctx, topic)
		i := slices.IndexFunc(view.Brokers, func(b kadm.BrokerDetail) bool { return fmt.Sprintf("%s:%d", b.Host, b.Port) == address })
		for _, p := range view.Topics[topic].Partitions {
			if i >= 0 && p.Leader == view.Brokers[i].NodeID {
				return nil
			}
		}
		return fmt.Errorf("%s leads nothing: %v", address, err)
	})
}

// waitToCoordinate returns once groups are sent to an address.
func waitToCoordinate(ctx context.Context, t *testing.T, brokers []string, address string) {
	t.Helper()
	eventually(ctx, t, func() error {
		found := admin(t, brokers).FindGroupCoordinators(ctx, "ledger")["ledger"]
		if named := fmt.Sprintf("%s:%d", found.Host, found.Port); named != address {
			return fmt.Errorf("groups are sent to %s: %v", named, found.Err)
		}
		return nil
	})
}

// startBehindProxy adds a node whose advertised address is part of a network that can be cut.
func startBehindProxy(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, links *network.Network) (node *localcluster.Node, address string) {
	node, err := cluster.NewNode()
	must(t, err)
	address, err = cluster.FreeAddress()
	must(t, err)
	proxy, err := links.Listen(t.Context(), network.Proxy{
		Party: node.Name, Address: address,
		Target: func() string { return node.KafkaAddr }, Caller: func(net.Conn) string { return network.Clients },
	})
	must(t, err)
	t.Cleanup(func() { proxy.Close() })
	node.Flags = append(slices.Clone(node.Flags), "--advertise", address)
	must(t, localcluster.StartNodes(ctx, node))
	return node, address
}

func TestANodeThatOnlyClientsCannotReachGivesUpItsWorkAndComesBack(t *testing.T) {
	t.Parallel()
	// The victim starts after so many nodes and before so many more. The first to start owns a crew's lane.
	for name, c := range map[string]struct {
		shape
		before, after int
	}{
		"one of several owners":      {aLaneEach, 1, 0},
		"a crew's member":            {oneCrew, 1, 0},
		"a crew's owner":             {oneCrew, 0, 1},
		"an owner with groups alone": {oneCrew, 0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: c.before, InMemory: true, Node: c.Options})
			if c.before > 0 && len(c.Flags) == 0 {
				createTopic(ctx, t, cluster.Brokers(), "first", 1)
				waitForLeaders(ctx, t, cluster.Brokers(), "first", 1)
			}
			var links network.Network
			victim, address := startBehindProxy(ctx, t, cluster, &links)
			if c.before == 0 {
				createTopic(ctx, t, cluster.Brokers(), "first", 1) // for an empty cluster has no lane
				waitToSay(ctx, t, victim, "/metrics", "driftlog_lanes_owned 1")
			}
			_, err := cluster.AddNodes(ctx, c.after)
			must(t, err)
			nodes := c.before + 1 + c.after
			waitToMeet(ctx, t, cluster)
			seeds := []string{otherThan(victim, cluster).KafkaAddr}
			traffic := startLoad(ctx, createTopic(ctx, t, seeds, "payments", 16), seeds)
			waitForLeaders(ctx, t, seeds, "payments", c.owners(nodes))
			traffic.waitForProgress(ctx)
			waitToSay(ctx, t, victim, "/metrics", "driftlog_advertised_address_answers 1")

			way := network.Path{From: network.Clients, To: victim.Name}
			links.Cut(network.Reset, way)
			waitToSay(ctx, t, victim, "/metrics", `driftlog_unfit{why="deserted"} 1`)
			if traffic.waitForProgress(ctx); c.before == 0 {
				waitToSay(ctx, t, victim, "/metrics", "driftlog_lanes_owned 1")
			}

			links.Heal(way)
			waitForLeaders(ctx, t, seeds, "payments", c.owners(nodes))
			if waitToSay(ctx, t, victim, "/metrics", "driftlog_unvisited 0"); c.after < 3 {
				waitToLead(ctx, t, seeds, "payments", address)
			} else { // it has kept its lane, and its members take all of that lane's clients
				waitToCoordinate(ctx, t, seeds, address)
			}
			traffic.waitForProgress(ctx)
			traffic.stop()
			traffic.audit(ctx, seeds)
		})
	}
}
