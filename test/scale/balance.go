package main

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localstore"
)

// sampleTime is how long a rate is measured over.
const sampleTime = 4 * time.Second

// What nodes log when a lane or some partitions change hands, and when they give up their work.
const takeoverLogged, moveLogged, spellLogged = "lane taken", "partitions released", "unfit for work"

// laneOpened is in those lines of takeoverLogged that are no takeovers.
const laneOpened = " epoch=0 as="

// growAndShrink goes from 3 nodes to 12 and back, under load.
func growAndShrink(ctx context.Context, r *rig) error {
	const few, many, maxStallMillis = 3, 12, 1000
	if err := r.start(ctx, few, "--memory", "1GiB"); err != nil {
		return err
	}
	var putsBefore float64
	grow := func(window context.Context) error {
		putsBefore = r.putRate(window)
		r.printf("%.0f puts/s on %d nodes", putsBefore, few)
		if _, err := r.AddNodes(window, many-few); err != nil {
			return err
		}
		r.watchSkew(window)
		return nil
	}
	shrink := func(window context.Context) error {
		r.printf("%.0f puts/s on %d nodes", r.putRate(window), many)
		for _, node := range r.Nodes()[few:] {
			if err := node.Terminate(); err != nil {
				return err
			}
		}
		r.watchPutsFall(window, putsBefore)
		return nil
	}
	for _, step := range []struct {
		change   func(context.Context) error
		duration string
	}{{grow, "duration=85s"}, {shrink, "duration=3m"}} {
		report, err := r.bench(ctx, step.change, "rate=30000", step.duration)
		if err != nil {
			return err
		}
		r.target(report.LongestAckGapMillis <= maxStallMillis, "1 s", "the longest stall was %.0f ms", report.LongestAckGapMillis)
	}
	return nil
}

func (r *rig) watchSkew(window context.Context) {
	const maxSkew, within, watchFor = 1.3, 60 * time.Second, 70 * time.Second
	least := math.Inf(1)
	for began := time.Now(); time.Since(began) < watchFor && window.Err() == nil; {
		skew := r.busiestOverMean(window)
		if time.Since(began) <= within && skew < least {
			least = skew
		}
		r.printf("%3.0f s after growing, the busiest has %.2f times the mean; %d moves", time.Since(began).Seconds(), skew, r.logged(moveLogged))
	}
	r.target(least <= maxSkew, "1.3", "within %v the busiest was down to %.2f times the mean", within, least)
}

func (r *rig) watchPutsFall(window context.Context, before float64) {
	last := math.Inf(1)
	for began := time.Now(); sleep(window, 15*time.Second-sampleTime); {
		if rate := r.putRate(window); window.Err() == nil {
			last = rate
			r.printf("%3.0f s after shrinking, %.0f puts/s", time.Since(began).Seconds(), rate)
		}
	}
	r.target(last <= sameWithin*before, "as before, in 300 s", "puts went from %.0f/s back to %.0f/s", before, last)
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

// busiestOverMean compares nodes by the events that their partitions take, as a client sees them. Where
// only a few own partitions, it compares them by the bytes that clients send to each.
func (r *rig) busiestOverMean(ctx context.Context) float64 {
	if !r.laneEach {
		return r.mostReceivedOverMean(ctx)
	}
	before, _ := r.admin.ListEndOffsets(ctx)
	sleep(ctx, sampleTime)
	after, _ := r.admin.ListEndOffsets(ctx)
	leaders, _ := r.owners(ctx)
	events, total, most := map[string]int64{}, int64(0), int64(0)
	after.Each(func(end kadm.ListedOffset) {
		if start, known := before.Lookup(end.Topic, end.Partition); known && start.Err == nil && end.Err == nil {
			events[leaders[end.Partition]] += end.Offset - start.Offset
			total, most = total+end.Offset-start.Offset, max(most, events[leaders[end.Partition]])
		}
	})
	return float64(most) * float64(len(r.Running())) / float64(total)
}

func (r *rig) mostReceivedOverMean(ctx context.Context) float64 {
	const series = "driftlog_kafka_received_bytes_total"
	nodes, before := r.Running(), []float64{}
	for _, node := range nodes {
		before = append(before, scrape(node).sum(series))
	}
	sleep(ctx, sampleTime)
	var most, total float64
	for i, node := range nodes {
		received := scrape(node).sum(series) - before[i]
		most, total = max(most, received), total+received
	}
	return most * float64(len(nodes)) / total
}

// hotPartitions gives 40% of the traffic to four partitions of one lane. With a lane a node they must be parted.
// With default settings one lane may carry them all, and only what their producer sees is judged.
func hotPartitions(ctx context.Context, r *rig) error {
	const nodes, partitions, hotCount, hotShare, rate = 8, 512, 4, 0.4, 20_000
	if err := r.start(ctx, nodes, "--memory", "1GiB"); err != nil {
		return err
	}
	if err := r.createTopic(ctx, partitions); err != nil {
		return err
	}
	leaders, err := r.owners(ctx)
	if err != nil {
		return err
	}
	hot := slices.DeleteFunc(slices.Sorted(maps.Keys(leaders)), func(p int32) bool { return leaders[p] != leaders[0] })[:hotCount]
	loading, stop := context.WithCancel(ctx)
	defer stop()
	value := make([]byte, 1000)
	var acks acks
	client := r.client
	go atRate(loading, rate, func() {
		record := &kgo.Record{Partition: rand.Int32N(partitions), Value: value}
		if rand.Float64() < hotShare {
			record.Partition = hot[rand.IntN(hotCount)]
		}
		client.Produce(loading, record, acks.await())
	})
	if r.laneEach {
		if err := r.awaitApart(ctx, hot); err != nil {
			return err
		}
	}
	for range 3 {
		sleep(ctx, 20*time.Second-sampleTime)
		r.printf("20 s later the busiest has %.2f times the mean, after %d moves", r.busiestOverMean(ctx), r.logged(moveLogged))
	}
	longest, err := acks.longest()
	if !r.laneEach {
		r.target(longest <= time.Second, "1 s", "on %.0f lanes, the longest ack took %v", r.sum("driftlog_lanes_owned"), longest)
	}
	return err
}

func (r *rig) awaitApart(ctx context.Context, partitions []int32) error {
	took, err := await(ctx, patience, func() bool {
		leaders, _ := r.owners(ctx)
		owners := map[string]bool{"": true}
		for _, partition := range partitions {
			owners[leaders[partition]] = true
		}
		return len(owners) == len(partitions)+1
	})
	if err == nil {
		r.target(took <= 30*time.Second, "30 s", "they were apart after %v", took)
	}
	return err
}

// constantChurn kills or pauses a node every ten seconds, of eight that have a lane each and then of eight that have a few.
// A fault should cost an owner one takeover and one hand-over at most, and a member none. Nothing should move between lanes.
func constantChurn(ctx context.Context, r *rig) error {
	if err := r.churn(ctx, aLaneEach); err != nil {
		return err
	}
	r.stop()
	return r.churn(ctx, "--lane-load=14MiB")
}

func (r *rig) churn(ctx context.Context, laneLoad string) error {
	const nodes, interval, outage = 8, 10 * time.Second, 4 * time.Second
	if err := r.start(ctx, nodes, "--memory", "1GiB", laneLoad); err != nil {
		return err
	}
	_, err := r.bench(ctx, func(window context.Context) error {
		faults, atOwners, takeovers, moves := 0, 0, r.logged(takeoverLogged), r.logged(moveLogged)
		for ; sleep(window, interval-outage); faults++ {
			node := r.Nodes()[rand.IntN(nodes)]
			if scrape(node).sum("driftlog_lanes_owned") > 0 {
				atOwners++
			}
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
		takeovers, moves = r.logged(takeoverLogged)-takeovers, r.logged(moveLogged)-moves
		r.target(takeovers <= 2*atOwners && moves == 0, "two for an owner's fault, and no move",
			"%d faults, %d of them at owners: %d takeovers and hand-overs, %d moves, %.0f lanes on %d nodes",
			faults, atOwners, takeovers, moves, r.sum("driftlog_lanes_owned"), nodes)
		return nil
	}, "rate=20000", "warmup=40s", "duration=3m", "topic_config.retention.ms=60000")
	return err
}
