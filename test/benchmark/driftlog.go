package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

func (r *rig) runDriftlog(ctx context.Context, w bench.Workload) (*bench.Report, error) {
	dir, err := r.newLogDir(w.Name)
	if err != nil {
		return nil, err
	}
	shape := w.Cluster
	node := localcluster.Options{
		Binary: r.nodeBinary,
		Flags:  strings.Fields(fmt.Sprint("--memory ", shape.Memory, " ", shape.NodeFlags, " ", r.nodeFlags)),
	}
	if shape.Cores > 0 {
		node.Env = []string{fmt.Sprint("GOMAXPROCS=", shape.Cores)} // also where they cannot be pinned
	}
	if shape.TLS {
		if r.security, err = newSecurity(dir); err != nil {
			return nil, err
		}
	}
	node.Flags, node.Env = append(node.Flags, r.security.nodeFlags...), append(node.Env, r.security.nodeEnv...)
	storeFlags := append(strings.Fields(fmt.Sprint("--rate-limit ", shape.Throttle, " ", shape.StoreFlags)), r.security.storeFlags...)
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: r.binary, Dir: dir, Node: node, Door: shape.Door,
		InMemory: true, Latency: localstore.DefaultLatency,
		Store: localcluster.Options{Flags: storeFlags, CPUs: r.cores.others},
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Stop() // how a cluster stops is no part of the measurement

	target := bench.Target{Security: r.security.client}
	var nodes nodeSet
	for _, cores := range r.cores.nodes {
		node, err := cluster.NewNode()
		if err != nil {
			return nil, err
		}
		if node.CPUs = cores; shape.Zones > 0 {
			node.Flags = slices.Concat(node.Flags, []string{fmt.Sprint("--zone=zone-", len(nodes)%shape.Zones)})
		}
		nodes = append(nodes, &node.Process)
		target.Brokers = append(target.Brokers, node.KafkaAddr)
		target.Meters = append(target.Meters, bench.MetricsMeter(node.HTTPAddr))
		fmt.Fprintf(os.Stderr, "%s: Kafka on %s, http://%s\n", node.Name, node.KafkaAddr, node.HTTPAddr)
	}
	if err := localcluster.StartNodes(ctx, cluster.Nodes()...); err != nil {
		return nil, err
	}
	if err := awaitBrokers(ctx, target.Brokers, nodes, target.Security...); err != nil {
		return nil, err
	}
	if shape.Door {
		if target.Brokers, err = r.openDoor(ctx, cluster); err != nil {
			return nil, err
		}
	}
	if target.Store, err = openStore(ctx, cluster); err != nil {
		return nil, err
	}
	return r.measure(ctx, w, target, nodes)
}

func (r *rig) openDoor(ctx context.Context, cluster *localcluster.Cluster) (seeds []string, _ error) {
	door, err := cluster.NewDoor(0)
	if err != nil {
		return nil, err
	}
	door.CPUs = r.cores.others
	return cluster.Seeds(), door.Restart(ctx)
}

func openStore(ctx context.Context, cluster *localcluster.Cluster) (store.Bucket, error) {
	for _, entry := range cluster.Environment("bench") {
		if name, value, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			os.Setenv(name, value) // the S3 client takes credentials from nowhere else
		}
	}
	return driver.Open(ctx, cluster.StoreURL, driver.OpenOptions{S3Endpoint: cluster.StoreEndpoint})
}
