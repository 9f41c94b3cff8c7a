package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/bench"
	"driftlog/internal/localcluster"
)

const (
	crowdNodes = 6
	// crowdShares keeps each process of the bench under 20,000 open files.
	crowdShares = 6
	// After the warm-up's quiet end, one node fails as the measured window opens.
	crowdSetUp, crowdWarmup, crowdQuiet, crowdWindow = 12 * time.Second, 14 * time.Second, 8 * time.Second, 10 * time.Second
)

// crowd is many light producers, which connect to every owner or else each to one node that forwards.
func crowd(forwarded bool, fail func(*localcluster.Process)) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) error {
		gateways, err := r.startGateways(ctx)
		if err != nil {
			return err
		}
		changes := []string{
			fmt.Sprint("producers=", r.producers), fmt.Sprint("light.producers=", r.producers), fmt.Sprint("rate=", 15*r.producers),
			fmt.Sprint("warmup=", crowdWarmup), fmt.Sprint("quiet=", crowdQuiet), fmt.Sprint("duration=", crowdWindow),
			"groups=1", fmt.Sprint("members=", crowdShares),
		}
		if forwarded {
			changes = append(changes, "light.gateways=['"+strings.Join(gateways, "','")+"']")
		}
		start := time.Now().Add(crowdSetUp).Truncate(time.Second)
		go r.measureThenFail(ctx, start.Add(crowdWarmup), fail)
		report, err := r.runShares(ctx, start, changes)
		if err != nil {
			return err
		}
		r.printf("quiet ack %v", report.Quiet.Ack)
		r.printf("failing ack %v; %.2f%% within 1 s, %.2f%% within 2 s", report.Ack, 100*report.AckedWithin1s, 100*report.AckedWithin2s)
		r.printf("%s; bench %.1f cores; errors %v", report.Summary(), report.BenchCores, report.ClientErrors)
		return report.Err()
	}
}

func (r *rig) startGateways(ctx context.Context) (gateways []string, err error) {
	if err := r.startStore(ctx, nil, localcluster.Options{}); err != nil {
		return nil, err
	}
	for range crowdNodes {
		node, err := r.NewNode()
		if err != nil {
			return nil, err
		}
		gateway, err := r.FreeAddress()
		if err != nil {
			return nil, err
		}
		node.Flags, node.Env, gateways = []string{"--forward-listen", gateway}, []string{"GOMAXPROCS=3"}, append(gateways, gateway)
	}
	if err := localcluster.StartNodes(ctx, r.Nodes()...); err != nil {
		return nil, err
	}
	_, err = await(ctx, patience, func() bool { return r.sum("driftlog_members") == crowdNodes*crowdNodes })
	return gateways, err
}

func (r *rig) measureThenFail(ctx context.Context, at time.Time, fail func(*localcluster.Process)) {
	const cpuSeries = "process_cpu_seconds_total"
	sleep(ctx, time.Until(at)-crowdQuiet)
	began, cpu := time.Now(), r.sum(cpuSeries)
	sleep(ctx, time.Until(at))
	cores := (r.sum(cpuSeries) - cpu) / time.Since(began).Seconds()
	fail(&r.Nodes()[0].Process)
	var files, resident, stacks float64
	for _, node := range r.Nodes()[1:] {
		m := scrape(node)
		files, resident, stacks = files+m.sum("process_open_fds"), resident+m.sum(residentSeries), stacks+m.sum("go_goroutines")
	}
	const others = crowdNodes - 1
	r.printf("a node has %.0f open files, %.0f goroutines and %.0f MiB; all use %.2f cores, %.1f µs an event",
		files/others, stacks/others, resident/others/(1<<20), cores, cores*1e6/float64(15*r.producers))
}

func (r *rig) runShares(ctx context.Context, start time.Time, changes []string) (*bench.Report, error) {
	shares, ctx := errgroup.WithContext(ctx)
	path := func(share int) string { return filepath.Join(r.LogDir(), fmt.Sprint("share-", share)) }
	for share := range crowdShares {
		cmd := exec.CommandContext(ctx, r.binary, "bench", "--brokers", strings.Join(r.Brokers()[1:], ","), "--workload", "baseline",
			"--share", fmt.Sprintf("%d/%d", share, crowdShares), "--start", start.Format(time.RFC3339), "--outcome", path(share))
		for _, change := range changes {
			cmd.Args = append(cmd.Args, "--set", change)
		}
		cmd.Env = append(os.Environ(), "GOMAXPROCS=3")
		shares.Go(func() error {
			if said, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, said)
			}
			return nil
		})
	}
	if err := shares.Wait(); err != nil {
		return nil, err
	}
	var outcomes []io.Reader
	for share := range crowdShares {
		file, err := os.Open(path(share))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		outcomes = append(outcomes, file)
	}
	return bench.Merge(outcomes)
}
