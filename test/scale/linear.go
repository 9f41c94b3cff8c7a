package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

const (
	// Nodes are this small because an event costs the generator more than it costs a node.
	nodesPerCore      = 8
	partitionsPerNode = 8
	// A rate holds if no append fails, and the p99s of acks and of reads are within maxP99Millis.
	maxP99Millis = 500
	// The search begins at firstRate events a second a node, moves by rateStep, and ends once a
	// rate that holds is within rateResolution of one that does not.
	firstRate, leastRate     = 1000, 250
	rateStep, rateResolution = 1.5, 1.06
	// startUpTime is how long nodes that start together take to close the links that they don't need.
	startUpTime = 12 * time.Second
)

// linearThroughput finds the most that a cluster of each size carries.
//
// A core is slower on a busy machine, which shares out hyper-threads, caches and memory. So every
// size fills the machine alike: if the largest is 64 nodes, clusters of 4 run sixteen at a time.
func linearThroughput(ctx context.Context, r *rig) error {
	sizes, allowed := r.sizesOr(4, 8, 16, 32, 64), localcluster.AllowedCores()
	m, err := planMachine(r, allowed, max(slices.Max(sizes), nodesPerCore))
	if err != nil {
		return err
	}
	if err := localcluster.PinSelf(m.generatorCores); err != nil {
		return err
	}
	defer localcluster.PinSelf(allowed)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(m.generatorCores)))
	bench.SpareTheCollector()

	var smallest float64
	for _, size := range sizes {
		rate, err := m.capacity(ctx, size)
		if err != nil {
			return fmt.Errorf("%d nodes: %w", size, err)
		}
		smallest = cmp.Or(smallest, rate)
		r.target(rate >= 0.85*smallest, "85%", "%d nodes carry %.0f events/s: %.0f%% of linear", size, rate*float64(size), 100*rate/smallest)
	}
	return nil
}

// highestRate steps up or down until it has a rate on each side, and then bisects. A rate gets two
// tries, or one hiccup of the machine would rule out all above it.
func highestRate(holds func(rate float64) (bool, error)) (float64, error) {
	good, bad := 0.0, math.Inf(1)
	for rate := float64(firstRate); bad > good*rateResolution; {
		held, err := holds(rate)
		if err == nil && !held {
			held, err = holds(rate)
		}
		switch {
		case err != nil:
			return 0, err
		case held:
			good, rate = rate, min(rate*rateStep, math.Sqrt(rate*bad))
		case rate <= leastRate:
			return 0, fmt.Errorf("not even %.0f events/s a node hold; is the machine busy?", rate)
		default:
			bad, rate = rate, max(rate/rateStep, math.Sqrt(rate*good))
		}
	}
	return good, nil
}

// A machine keeps the nodes, their stores and the generator on separate cores.
type machine struct {
	blank                                 rig
	nodeCores, storeCores, generatorCores []int
}

func planMachine(r *rig, cores []int, nodes int) (machine, error) {
	forNodes := nodes / nodesPerCore
	forStores := (forNodes + 1) / 2
	forGenerator := len(cores) - forNodes - forStores
	if forGenerator < 2*forNodes {
		return machine{}, fmt.Errorf("%d nodes need Linux and %d cores; try smaller --sizes", nodes, 3*forNodes+forStores)
	}
	return machine{*r, cores[forGenerator+forStores:], cores[forGenerator:][:forStores], cores[:forGenerator]}, nil
}

// capacity fills the machine with clusters of one size, and returns the events a second that a node carries.
func (m machine) capacity(ctx context.Context, size int) (float64, error) {
	clusters := slices.Repeat([]rig{m.blank}, len(m.nodeCores)*nodesPerCore/size)
	defer together(clusters, func(_ int, c *rig) error { c.stop(); return nil })
	options := localcluster.Options{Flags: []string{"--memory", "512MiB", aLaneEach}, Env: []string{"GOMAXPROCS=1"}}
	if err := together(clusters, func(i int, c *rig) error {
		return c.startOn(ctx, m.storeCores, m.place(i*size, size), options)
	}); err != nil {
		return 0, err
	}
	sleep(ctx, startUpTime)
	return highestRate(func(rate float64) (bool, error) {
		trials := make([]trial, len(clusters))
		err := together(clusters, func(i int, c *rig) (err error) {
			trials[i], err = c.offer(ctx, rate)
			return err
		})
		return err == nil && m.judge(size, rate, trials), err
	})
}

// place deals some of the machine's nodes out over the cores.
func (m machine) place(first, count int) (cores [][]int) {
	for node := first; node < first+count; node++ {
		cores = append(cores, []int{m.nodeCores[node%len(m.nodeCores)]})
	}
	return cores
}

func together(clusters []rig, do func(int, *rig) error) error {
	var all errgroup.Group
	for i := range clusters {
		all.Go(func() error { return do(i, &clusters[i]) })
	}
	return all.Wait()
}

// A trial is one cluster's part.
type trial struct {
	*bench.Report
	storeCores float64
}

func (t trial) p99() bench.Figure { return max(t.Ack.P99, t.DueToRead.P99) }

// offer puts so many events a second a node on a new topic. It reads CPU from /proc, because
// serving metrics would take a share of nodes so small.
func (r *rig) offer(ctx context.Context, rate float64) (t trial, err error) {
	size := len(r.Nodes())
	w, err := loadWorkload("linear", shortTimeouts[0], fmt.Sprint("rate=", rate*float64(size)), fmt.Sprint("partitions=", partitionsPerNode*size))
	if err != nil {
		return t, err
	}
	target := bench.Target{Brokers: r.Brokers(), Disturb: func(window context.Context) (err error) {
		t.storeCores, err = coresUsed(window, bench.ProcessMeter(r.Store.Pid()))
		return err
	}}
	for _, node := range r.Nodes() {
		target.Meters = append(target.Meters, bench.ProcessMeter(node.Pid()))
	}
	if t.Report, err = bench.Run(ctx, w, target); err != nil {
		return t, err
	}
	return t, t.Wrong.Err() // the search goes past what a cluster carries, and there a failed append rules out only that rate
}

// coresUsed returns when the context ends.
func coresUsed(ctx context.Context, process bench.ProcessMeter) (float64, error) {
	began := time.Now()
	before, err := process.Read(ctx)
	<-ctx.Done()
	after, errAfter := process.Read(ctx)
	return (after.CPUSeconds - before.CPUSeconds) / time.Since(began).Seconds(), cmp.Or(err, errAfter)
}

// judge goes by the median cluster. The worst of many would make small sizes look weak, and so large ones good.
func (m machine) judge(size int, rate float64, trials []trial) (held bool) {
	var failed int64
	var nodeCores, storeCores float64
	for _, t := range trials {
		failed, nodeCores, storeCores = failed+t.Failed, nodeCores+t.Cost.Cores, storeCores+t.storeCores
	}
	slices.SortFunc(trials, func(a, b trial) int { return cmp.Compare(a.p99(), b.p99()) })
	median := trials[(len(trials)-1)/2]
	percent := func(used float64, cores []int) float64 { return 100 * used / float64(len(cores)) }
	m.blank.printf("  %d x %d nodes at %.0f/s a node: ack p99 %.0f ms, read p99 %.0f, %d failed; busy: nodes %.0f%%, stores %.0f%%, generator %.0f%% (p99 %.0f ms late)",
		len(trials), size, rate, median.Ack.P99, median.DueToRead.P99, failed, percent(nodeCores, m.nodeCores),
		percent(storeCores, m.storeCores), percent(median.BenchCores, m.generatorCores), median.Lateness.P99)
	return failed == 0 && median.p99() <= maxP99Millis
}
