package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

// manyNodes measures what a node costs in the background, and a failover, as the cluster grows.
func manyNodes(ctx context.Context, r *rig) error {
	for _, size := range r.sizesOr(3, 30, 100, 300) {
		err := r.measureSize(ctx, size)
		if r.stop(); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) measureSize(ctx context.Context, nodes int) error {
	// The proportion is 5,120 partitions to 300 nodes.
	partitions, began := nodes*5120/300, time.Now()
	if err := r.start(ctx, nodes, "--memory", "128MiB"); err != nil {
		return err
	}
	formed := time.Now()
	if err := r.createTopic(ctx, partitions); err != nil {
		return err
	}
	r.printf("%d nodes met in %.1f s, and %d partitions took an event %.1f s later",
		nodes, formed.Sub(began).Seconds(), partitions, time.Since(formed).Seconds())

	const eventsPerNodeSecond, settleTime = 2, 30 * time.Second
	loading, stop := context.WithCancel(ctx)
	defer stop()
	client := r.client
	go atRate(loading, eventsPerNodeSecond*nodes, func() {
		client.Produce(loading, &kgo.Record{Partition: rand.Int32N(int32(partitions))}, nil)
	})
	sleep(ctx, settleTime)
	r.printBackground(ctx)
	return r.printFailovers(ctx)
}

// printBackground reads only a few nodes, because reading hundreds would be a load of its own.
func (r *rig) printBackground(ctx context.Context) {
	const sampled, window = 10, 30 * time.Second
	nodes := r.Running()[:min(sampled, len(r.Running()))]
	scrapeAll := func() (all metrics) {
		for _, node := range nodes {
			all += scrape(node)
		}
		return all
	}
	before := scrapeAll()
	sleep(ctx, window)
	after := scrapeAll()
	rate := func(series string) float64 {
		return (after.sum(series) - before.sum(series)) / window.Seconds() / float64(len(nodes))
	}
	const requests, segments = "driftlog_store_requests_total", `driftlog_store_requests_total{class="flush",op="claim"`
	r.printf("  a node: %.2f store requests/s besides %.2f segments, %.0f bytes/s to peers, %.3f cores, %.0f MiB",
		rate(requests)-rate(segments), rate(segments), rate("driftlog_peer_sent_bytes_total"),
		rate("process_cpu_seconds_total"), after.sum(residentSeries)/float64(len(nodes))/mebibyte)
}

// printFailovers times, from each kill, an append to a partition that the node had.
func (r *rig) printFailovers(ctx context.Context) error {
	const kills, recovery = 5, 8 * time.Second
	var stalls []time.Duration
	takeovers := r.logged(takeoverLogged)
	for partition := range int32(kills) {
		leaders, err := r.owners(ctx)
		if err != nil {
			return err
		}
		victim := r.nodeAt(leaders[partition])
		if victim == nil {
			continue
		}
		began := time.Now()
		victim.Kill()
		if err := r.client.ProduceSync(ctx, &kgo.Record{Partition: partition}).FirstErr(); err != nil {
			return err
		}
		stalls = append(stalls, time.Since(began).Round(time.Millisecond))
		if err := victim.Restart(ctx); err != nil {
			return err
		}
		sleep(ctx, recovery)
	}
	r.target(len(stalls) > 0 && slices.Max(stalls) <= 1500*time.Millisecond, "1.5 s",
		"  from a kill to an ack: %v, with %d takeovers and hand-overs", stalls, r.logged(takeoverLogged)-takeovers)
	return nil
}

func (r *rig) nodeAt(address string) *localcluster.Node {
	for _, node := range r.Running() {
		if node.KafkaAddr == address {
			return node
		}
	}
	return nil
}
