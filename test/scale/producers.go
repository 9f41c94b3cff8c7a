package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

const (
	mebibyte                      = 1 << 20
	residentSeries, entriesSeries = "process_resident_memory_bytes", "driftlog_producer_entries"
)

// twentyMillionPairs measures the baseline and a takeover, before and after 40,000 producers have
// each appended to 512 partitions.
func twentyMillionPairs(ctx context.Context, r *rig) error {
	const nodes, producers, partitions, atOnce = 4, 40_000, 512, 128
	if err := r.start(ctx, nodes, "--memory", "2GiB"); err != nil {
		return err
	}
	if err := r.createTopic(ctx, partitions); err != nil {
		return err
	}
	without, err := r.benchQuietAndWithAKill(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	filling, fillCtx := errgroup.WithContext(ctx)
	filling.SetLimit(atOnce)
	for range producers {
		filling.Go(func() error { return r.produceAndExit(fillCtx, onePerPartition(partitions)) })
	}
	if err := filling.Wait(); err != nil {
		return err
	}
	r.printf("%.0f entries after %.0f s", r.sum(entriesSeries), time.Since(began).Seconds())
	with, err := r.benchQuietAndWithAKill(ctx)
	if err != nil {
		return err
	}
	quiet, killed := with[0].Ack.P99, with[1].LongestAckGapMillis
	r.target(quiet <= sameWithin*without[0].Ack.P99, "no slower", "ack p99 is %.0f ms with the entries, and %.0f without", quiet, without[0].Ack.P99)
	r.target(killed <= 1500, "1.5 s", "a kill stalls acks for %.0f ms with the entries, and %.0f without", killed, without[1].LongestAckGapMillis)
	return nil
}

func (r *rig) benchQuietAndWithAKill(ctx context.Context) (reports []*bench.Report, err error) {
	var victim *localcluster.Node
	for _, disturb := range []func(context.Context) error{nil, func(window context.Context) (err error) {
		sleep(window, 5*time.Second)
		if victim, err = r.find(window, anOwner); err != nil {
			return err
		}
		victim.Kill()
		r.printf("killed an owner")
		return nil
	}} {
		report, err := r.bench(ctx, disturb, "rate=30000", "warmup=20s", "duration=30s", "topic_config.retention.ms=60000")
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
		for i, node := range report.Cost.Nodes {
			r.printf("  node %d: %.2f cores, peak %.0f MiB", i, node.Cores, node.PeakResidentMiB)
		}
	}
	if err := victim.Restart(ctx); err != nil {
		return nil, err
	}
	took, err := await(ctx, patience, func() bool {
		figures := scrape(victim)
		return figures.sum("driftlog_lanes_owned") > 0 || !r.laneEach && figures.sum("driftlog_current_copies") > 0
	})
	r.printf("its replacement had loaded a lane and was at work after %v", took)
	return reports, err
}

func (r *rig) produceAndExit(ctx context.Context, records []*kgo.Record) error {
	client, err := r.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	return client.ProduceSync(ctx, records...).FirstErr()
}

// producersComeAndGo has 200 new producers a second each append three events. Entries expire after
// a minute and not an hour, and nodes are small, so that the level is soon reached.
func producersComeAndGo(ctx context.Context, r *rig) error {
	const nodes, partitions, perSecond, eventsEach, duration = 3, 64, 200, 3, 5 * time.Minute
	if err := r.start(ctx, nodes, "--memory", "256MiB", "--producer-expiry", "1m"); err != nil {
		return err
	}
	if err := r.createTopic(ctx, partitions); err != nil {
		return err
	}
	loading, stop := context.WithTimeout(ctx, duration)
	defer stop()
	var producers sync.WaitGroup
	var done, failed atomic.Int64
	value := make([]byte, 4000)
	produce := func() {
		var records []*kgo.Record
		for range eventsEach {
			records = append(records, &kgo.Record{Partition: rand.Int32N(partitions), Value: value})
		}
		if done.Add(1); r.produceAndExit(ctx, records) != nil {
			failed.Add(1)
		}
	}
	producers.Go(func() { atRate(loading, perSecond, func() { producers.Go(produce) }) })
	var resident []float64
	for sleep(loading, 29*time.Second) {
		resident = append(resident, r.sum(residentSeries)/nodes/mebibyte)
		r.printf("%6d producers, %d failed: %6.0f entries; a node has %.0f MiB resident and %.0f heap objects", done.Load(), failed.Load(),
			r.sum(entriesSeries), resident[len(resident)-1], r.sum("go_memstats_heap_objects")/nodes)
	}
	if producers.Wait(); ctx.Err() != nil {
		return ctx.Err()
	}
	midway, last := resident[len(resident)/2], resident[len(resident)-1]
	r.target(failed.Load() == 0, "none", "%d producers failed", failed.Load())
	r.target(last <= sameWithin*midway, "it levels off", "a node had %.0f MiB midway, and %.0f at the end", midway, last)
	return nil
}

// producersAreReplaced is a tenth of Kestrel's producers, at their own rate, each replaced every ten
// minutes. It lasts until the tables have levelled off, and a node is killed and started every three minutes.
func producersAreReplaced(ctx context.Context, r *rig) error {
	const nodes, written = 3, "driftlog_chore_written_bytes_total"
	if err := r.start(ctx, nodes, "--memory", "1GiB"); err != nil {
		return err
	}
	bytes := map[string]float64{}
	count := func(node *localcluster.Node) {
		figures := scrape(node)
		for _, prefix := range []string{"checkpoints", "checkpoint-parts", "producers"} {
			bytes[prefix] += figures.sum(written + `{prefix="` + prefix + `"}`)
		}
		bytes["events"] += figures.sum("driftlog_kafka_received_bytes_total")
	}
	report, err := r.bench(ctx, func(window context.Context) error {
		for turn := 0; sleep(window, 3*time.Minute); turn++ {
			r.printf("%.0f entries in memory; %.0f appends have waited for the store", r.sum(entriesSeries), r.sum("driftlog_producer_recalls_total"))
			node := r.Nodes()[turn%nodes]
			count(node)
			node.Kill()
			if err := node.Restart(ctx); err != nil {
				return err
			}
		}
		return nil
	}, "rate=60000", "producers=4000", "linger=0s", "light={producers: 4000, per_connection: 4, lifetime: 10m}",
		"groups=1", "duration=25m", "topic_config.retention.ms=60000")
	if err != nil {
		return err
	}
	for i, node := range r.Running() {
		count(node)
		r.printf("  node %d: peak %.0f MiB", i, report.Cost.Nodes[i].PeakResidentMiB)
	}
	percent := func(prefix string) float64 { return 100 * bytes[prefix] / bytes["events"] }
	r.target(percent("checkpoints")+percent("checkpoint-parts")+percent("producers") < 5, "under 5% in all",
		"of the events' bytes, checkpoints' roots are %.2f%%, their parts %.2f%% and spills %.2f%%", percent("checkpoints"), percent("checkpoint-parts"), percent("producers"))
	return nil
}
