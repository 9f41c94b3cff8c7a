package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"driftlog/internal/localcluster"
	"driftlog/internal/localstore"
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
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true})
	sick := cluster.Nodes()[0]
	traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 16), cluster.Brokers())
	waitForLeaders(ctx, t, cluster.Brokers(), "payments", 2)

	must(t, cluster.Admin.SetFaults(ctx, sick.Name, localstore.Faults{BodyOver: 1400, Outage: localstore.Hang}))
	waitToSay(ctx, t, sick, "/readyz", "segments undecided")
	waitToSay(ctx, t, sick, "/metrics", `driftlog_unfit{why="stuck"} 1`)
	traffic.waitForProgress(ctx)

	must(t, cluster.Admin.SetFaults(ctx, sick.Name, localstore.Faults{}))
	must(t, sick.WaitReady(ctx))
	waitForLeaders(ctx, t, cluster.Brokers(), "payments", 2)
	traffic.waitForProgress(ctx)
	traffic.stop()
	traffic.audit(ctx, cluster.Brokers())
}

func TestANodeThatOnlyClientsCannotReachGivesUpItsLaneAndComesBack(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	seeds := cluster.Brokers()
	victim, err := cluster.NewNode()
	must(t, err)
	address, err := cluster.FreeAddress()
	must(t, err)
	var links network.Network
	proxy, err := links.Listen(t.Context(), network.Proxy{
		Party: victim.Name, Address: address,
		Target: func() string { return victim.KafkaAddr }, Caller: func(net.Conn) string { return network.Clients },
	})
	must(t, err)
	defer proxy.Close()
	victim.Flags = append(victim.Flags, "--advertise", address)
	must(t, localcluster.StartNodes(ctx, victim))
	waitToSay(ctx, t, cluster.Nodes()[0], "/metrics", "driftlog_members 2")
	traffic := startLoad(ctx, createTopic(ctx, t, seeds, "payments", 16), seeds)
	waitForLeaders(ctx, t, seeds, "payments", 2)
	traffic.waitForProgress(ctx)
	waitToSay(ctx, t, victim, "/metrics", "driftlog_advertised_address_answers 1")

	way := network.Path{From: network.Clients, To: victim.Name}
	links.Cut(network.Reset, way)
	waitToSay(ctx, t, victim, "/metrics", `driftlog_unfit{why="deserted"} 1`)
	traffic.waitForProgress(ctx)

	links.Heal(way)
	waitForLeaders(ctx, t, seeds, "payments", 2)
	traffic.waitForProgress(ctx)
	traffic.stop()
	traffic.audit(ctx, seeds)
}
