package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

// A strike is one failure of a lane's owner, or several with a gap between them.
type strike struct {
	name   string
	fail   outage
	owners int
	// target is for the time from the last failure until the backlog is acknowledged.
	target time.Duration
}

var strikes = []strike{{"killed", kill, 1, 500 * time.Millisecond}, {"frozen", freeze, 1, 700 * time.Millisecond}, {"two killed in a row", kill, 2, 500 * time.Millisecond}}

// lateAcks has the moments at which acks came that had waited for more than the store.
type lateAcks struct {
	sync.Mutex
	came []time.Time
}

func (l *lateAcks) acked(_ int32, took time.Duration) {
	if took > lateLimits[0] {
		l.Lock()
		defer l.Unlock()
		l.came = append(l.came, time.Now())
	}
}

// backlog is how long after a fault the late acks ended that began to come once the lane was taken. A later spell is not counted.
func (l *lateAcks) backlog(fault, taken time.Time) time.Duration {
	l.Lock()
	defer l.Unlock()
	end := taken
	for _, at := range l.came {
		if at.After(end) && (end == taken || at.Sub(end) < lateLimits[0]) {
			end = at
		}
	}
	return end.Sub(fault).Round(time.Millisecond)
}

// heirs has one of Kestrel's lanes at its full size, behind a door. Its state has 40,000 producers in each of 36 partitions, and takes seconds to load.
func heirs(ctx context.Context, r *rig) error {
	const apart, gap, away = 15 * time.Second, 1500 * time.Millisecond, 4 * time.Second
	defer func(was bool) { r.door = was }(r.door)
	r.door = true
	err := r.startOn(ctx, nil, make([][]int, 7), localcluster.Options{
		Flags: []string{"--memory", "3GiB", "--first-lanes", "1", "--lane-load", "1GiB"}, Env: []string{"GOMAXPROCS=4"},
	})
	if err != nil {
		return err
	}
	w, err := loadWorkload("kestrel", slices.Concat([]string{
		"rate=43000", "light.producers=39990", "light.per_connection=40", "partitions=36", "groups=2", "members=1", "probes=5", "late_groups=[]",
		"topic_config.retention.ms=20000", "topic_config.compression.type=zstd", "ramp=5s", "warmup=40s", "max_drain=30s",
		fmt.Sprint("duration=", time.Duration(len(strikes)-1)*apart+2*away),
	}, r.overrides)...)
	if err != nil {
		return err
	}
	var late lateAcks
	target := bench.Target{Brokers: r.Seeds(), EachAck: late.acked, Disturb: func(window context.Context) error {
		var faults errgroup.Group
		for _, s := range strikes {
			began, struck := time.Now(), time.Time{}
			for range s.owners {
				sleep(window, time.Until(struck.Add(gap)))
				owner := r.awaitOwner(window)
				if struck = time.Now(); owner == nil {
					return faults.Wait()
				}
				faults.Go(func() error { return s.fail(ctx, owner, away) })
			}
			sleep(window, away)
			_, taken, steps := r.lastTaking()
			backlog := late.backlog(struck, taken)
			r.target(backlog <= s.target, s.target.String(), "%s: the backlog was acknowledged after %v; the lane was taken after %v (%s)",
				s.name, backlog, taken.Sub(struck).Round(time.Millisecond), steps)
			sleep(window, time.Until(began.Add(apart)))
		}
		return faults.Wait()
	}}
	if r.verbose {
		target.Progress = os.Stdout
	}
	bench.SpareTheCollector()
	report, err := bench.Run(ctx, w, target)
	if err != nil {
		return err
	}
	r.printf("ack p50 / p99 / p99.9 / longest: %.0f / %.0f / %.0f / %.0f ms", report.Ack.P50, report.Ack.P99, report.Ack.P999, report.Ack.Max)
	return report.Err()
}

// awaitOwner goes by the nodes' logs, which name a new one at once. It returns nil if the context ends first.
func (r *rig) awaitOwner(ctx context.Context) *localcluster.Node {
	for ; ctx.Err() == nil; sleep(ctx, 10*time.Millisecond) {
		if node, _, _ := r.lastTaking(); slices.Contains(r.Running(), node) {
			return node
		}
	}
	return nil
}

var takingLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="lane taken" .* (warm=.*)`)

func (r *rig) lastTaking() (by *localcluster.Node, at time.Time, steps string) {
	for _, node := range r.Nodes() {
		log, _ := os.ReadFile(node.LogPath)
		for _, match := range takingLine.FindAllStringSubmatch(string(log), -1) {
			if when, _ := time.Parse(time.RFC3339, match[1]); when.After(at) {
				by, at, steps = node, when, match[2]
			}
		}
	}
	return by, at, steps
}
