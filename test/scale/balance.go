package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/localstore"
)

// sampleTime is how long a rate is measured over.
const sampleTime = 4 * time.Second

// What nodes log when a lane or some partitions change hands.
const takeoverLogged, moveLogged = "lane taken", "partitions released"

// growAndShrink goes from 3 nodes to 12 and back, under load.
func growAndShrink(ctx context.Context, r *rig) error {
	const few, many = 3, 12
	if err := r.start(ctx, few, "--memory", "1GiB"); err != nil {
		return err
	}
	_, err := r.bench(ctx, func(window context.Context) error {
		r.printf("%.0f puts/s on %d nodes", r.putRate(window), few)
		_, err := r.AddNodes(window, many-few)
		for began := time.Now(); err == nil && time.Since(began) < 70*time.Second && window.Err() == nil; {
			skew := r.busiestOverMean(window)
			r.printf("%3.0f s after growing, the busiest has %.2f times the mean (target: 1.3 in 60 s); %d moves",
				time.Since(began).Seconds(), skew, r.logged(moveLogged))
		}
		return err
	}, "rate=30000", "duration=85s")
	if err != nil {
		return err
	}
	_, err = r.bench(ctx, func(window context.Context) error {
		r.printf("%.0f puts/s on %d nodes", r.putRate(window), many)
		for _, node := range r.Nodes()[few:] {
			if err := node.Terminate(); err != nil {
				return err
			}
		}
		for began := time.Now(); sleep(window, 15*time.Second-sampleTime); {
			if rate := r.putRate(window); window.Err() == nil {
				r.printf("%3.0f s after shrinking, %.0f puts/s (target: as before in 300 s)", time.Since(began).Seconds(), rate)
			}
		}
		return nil
	}, "rate=30000", "duration=3m")
	return err
}

func (r *rig) putRate(ctx context.Context) float64 {
	puts := func() int64 {
		stats, _ := r.Admin.Stats(ctx) // fails only once the run is over
		return stats.Sum(localstore.Class{Kind: localstore.Put}).Requests
	}
	before := puts()
	sleep(ctx, sampleTime)
	return float64(puts()-before) / sampleTime.Seconds()
}

// busiestOverMean compares nodes by the events that their partitions take, as a client sees them.
func (r *rig) busiestOverMean(ctx context.Context) float64 {
	before, _ := r.admin.ListEndOffsets(ctx)
	sleep(ctx, sampleTime)
	after, _ := r.admin.ListEndOffsets(ctx)
	leaders, _ := r.leaders(ctx)
	events, total, most := map[string]int64{}, int64(0), int64(0)
	after.Each(func(end kadm.ListedOffset) {
		if start, known := before.Lookup(end.Topic, end.Partition); known && start.Err == nil && end.Err == nil {
			events[leaders[end.Partition]] += end.Offset - start.Offset
			total, most = total+end.Offset-start.Offset, max(most, events[leaders[end.Partition]])
		}
	})
	return float64(most) * float64(len(r.Running())) / float64(total)
}

// hotPartitions gives 40% of the traffic to four partitions of one lane.
func hotPartitions(ctx context.Context, r *rig) error {
	const nodes, partitions, hotCount, hotShare, rate = 8, 512, 4, 0.4, 20_000
	if err := r.start(ctx, nodes, "--memory", "1GiB"); err != nil {
		return err
	}
	if err := r.createTopic(ctx, partitions); err != nil {
		return err
	}
	leaders, err := r.leaders(ctx)
	if err != nil {
		return err
	}
	hot := slices.DeleteFunc(slices.Sorted(maps.Keys(leaders)), func(p int32) bool { return leaders[p] != leaders[0] })[:hotCount]
	loading, stop := context.WithCancel(ctx)
	defer stop()
	value := make([]byte, 1000)
	go atRate(loading, rate, func() {
		record := &kgo.Record{Partition: rand.Int32N(partitions), Value: value}
		if rand.Float64() < hotShare {
			record.Partition = hot[rand.IntN(hotCount)]
		}
		r.client.Produce(loading, record, nil)
	})
	took, err := await(ctx, patience, func() bool {
		leaders, _ := r.leaders(ctx)
		owners := map[string]bool{"": true}
		for _, partition := range hot {
			owners[leaders[partition]] = true
		}
		return len(owners) == hotCount+1
	})
	r.printf("they were apart after %v (target: 30 s)", took)
	for range 3 {
		sleep(ctx, 20*time.Second-sampleTime)
		r.printf("20 s later the busiest has %.2f times the mean, after %d moves", r.busiestOverMean(ctx), r.logged(moveLogged))
	}
	return err
}

// constantChurn kills or pauses a node every ten seconds. Each fault should cost one takeover, and
// one hand-over when the node is back. Nothing should move between lanes.
func constantChurn(ctx context.Context, r *rig) error {
	const nodes, interval, outage = 8, 10 * time.Second, 4 * time.Second
	if err := r.start(ctx, nodes, "--memory", "1GiB"); err != nil {
		return err
	}
	_, err := r.bench(ctx, func(window context.Context) error {
		faults, takeovers, moves := 0, r.logged(takeoverLogged), r.logged(moveLogged)
		for ; sleep(window, interval-outage); faults++ {
			node := r.Nodes()[rand.IntN(nodes)]
			if faults%2 == 0 {
				node.Pause()
				sleep(ctx, outage)
				node.Resume()
				continue
			}
			node.Kill()
			sleep(ctx, outage)
			if err := node.Restart(ctx); err != nil {
				return err
			}
		}
		r.printf("%d faults: %d takeovers and hand-overs, %d moves, %.0f lanes on %d nodes", faults,
			r.logged(takeoverLogged)-takeovers, r.logged(moveLogged)-moves, r.sum("driftlog_lanes_owned"), nodes)
		return nil
	}, "rate=20000", "warmup=40s", "duration=3m", "topic_config.retention.ms=60000")
	return err
}
