package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

const startTimeout = 2 * time.Minute

// minOtherCores is the least that the bench and the store must have for pinning to make sense.
const minOtherCores = 2

// A corePlan gives each node cores of its own. Empty lists mean that nothing is pinned.
type corePlan struct {
	nodes  [][]int
	others []int
}

// reserveCores gives nodes the last of the cores that this process may use, and moves it to the rest.
func reserveCores(cluster bench.Cluster) (corePlan, error) {
	plan, allowed := corePlan{nodes: make([][]int, cluster.Nodes)}, localcluster.AllowedCores()
	if cluster.Cores == 0 {
		return plan, nil
	}
	others := len(allowed) - cluster.Nodes*cluster.Cores
	if others < minOtherCores {
		fmt.Fprintf(os.Stderr, "%d nodes of %d cores do not fit here, so all share the machine: expect worse figures\n",
			cluster.Nodes, cluster.Cores)
		return plan, nil
	}
	plan.others = allowed[:others]
	for i := range plan.nodes {
		plan.nodes[i] = allowed[others+i*cluster.Cores:][:cluster.Cores]
	}
	return plan, localcluster.PinSelf(plan.others)
}

// A nodeSet is the processes of Driftlog's nodes or of Kafka's brokers.
type nodeSet []*localcluster.Process

// killBusiest waits, kills the node that has used the most CPU, and returns its process id.
func (nodes nodeSet) killBusiest(ctx context.Context, after time.Duration) (int, error) {
	select {
	case <-ctx.Done():
		return 0, nil
	case <-time.After(after):
	}
	busiest, most := nodes[0], 0.0
	for _, node := range nodes {
		usage, err := bench.ProcessMeter(node.Pid()).Read(ctx)
		if err != nil {
			return 0, err
		}
		if usage.CPUSeconds > most {
			busiest, most = node, usage.CPUSeconds
		}
	}
	busiest.Kill()
	fmt.Fprintln(os.Stderr, "killed", busiest.Name)
	return busiest.Pid(), nil
}

// crashed reports a node that has ended, other than the one that was killed.
func (nodes nodeSet) crashed(killedPid int) error {
	for _, node := range nodes {
		if !node.Running() && node.Pid() != killedPid {
			return fmt.Errorf("%s did not last the run: %v", node.Name, node.Wait())
		}
	}
	return nil
}

func (nodes nodeSet) kill() {
	for _, node := range nodes {
		node.Kill()
	}
}

// awaitBrokers waits until every node knows of all the others, so that a new topic spreads over all.
func awaitBrokers(ctx context.Context, addresses []string, nodes nodeSet, security ...kgo.Opt) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, address := range addresses {
		for knownBrokers(ctx, address, security) < len(addresses) {
			if err := cmp.Or(nodes.crashed(0), ctx.Err()); err != nil {
				return fmt.Errorf("waiting for %s to know of %d brokers: %w", address, len(addresses), err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

func knownBrokers(ctx context.Context, address string, security []kgo.Opt) int {
	client, err := kgo.NewClient(append([]kgo.Opt{kgo.SeedBrokers(address)}, security...)...)
	if err != nil {
		return 0
	}
	defer client.Close()
	brokers, _ := kadm.NewClient(client).ListBrokers(ctx) // none, while it is starting
	return len(brokers)
}
