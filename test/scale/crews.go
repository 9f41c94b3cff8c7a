package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

// quietBill is a cluster with far more nodes than its load needs, once the lanes that it began with have merged.
func quietBill(ctx context.Context, r *rig) error {
	if err := r.start(ctx, 8, "--memory", "1GiB"); err != nil {
		return err
	}
	report, err := r.bench(ctx, nil, "rate=3000", "warmup=3m", "duration=45s")
	if err != nil {
		return err
	}
	r.target(report.Cost.PutsPerSecond <= 55, "55", "%.1f puts and lists a second in all, $%.0f a month", report.Cost.PutsPerSecond, report.Cost.DollarsPerMonth)
	r.target(report.R.AckP99 <= 1.25, "1.25 R", "ack p99 is %.0f ms, %.2f R", report.Ack.P99, report.R.AckP99)
	return nil
}

// hundredfold multiplies the load at one instant, and later takes that away again.
func hundredfold(ctx context.Context, r *rig) error {
	const rate, rises, lasts, after = 3000, 5 * time.Second, 50 * time.Second, 4 * time.Minute
	bench.SpareTheCollector() // or collecting a backlog would make the clients time out
	if err := r.start(ctx, 8, "--memory", "2GiB", "--first-lanes", "1"); err != nil {
		return err
	}
	report, err := r.bench(ctx, func(window context.Context) error {
		sleep(window, rises)
		lanes, took := r.watchLanes(window, lasts)
		r.target(lanes > 1 && took <= 30*time.Second, "30 s", "the load rose, and there were %d busy lanes after %v", lanes, took)
		lanes, took = r.watchLanes(window, after)
		r.target(lanes == 1, "one, in 5 min", "it fell, and there were %d after %v", lanes, took)
		return nil
	}, fmt.Sprint("rate=", rate), fmt.Sprint("duration=", rises+lasts+after), "topic_config.retention.ms=30000",
		fmt.Sprintf("burst={rate: %d, at: %v, for: %v}", 100*rate, rises, lasts))
	if err != nil {
		return err
	}
	r.target(report.LongestAckGapMillis <= 1000, "1 s", "the longest stall was %.0f ms, and the longest ack %.0f ms", report.LongestAckGapMillis, report.Ack.Max)
	return nil
}

// watchLanes returns how many lanes are busy after some time, and since when that has been so.
func (r *rig) watchLanes(ctx context.Context, watchFor time.Duration) (lanes int, since time.Duration) {
	for began := time.Now(); time.Since(began) < watchFor && sleep(ctx, time.Second/2); {
		if owners, _ := r.ownersAndMembers(ctx); len(owners) > 0 && len(owners) != lanes {
			lanes, since = len(owners), time.Since(began).Round(time.Second)
		}
	}
	return lanes, since
}

// ownersAndMembers parts the running nodes into those that own partitions and the rest.
func (r *rig) ownersAndMembers(ctx context.Context) (owners, members []*localcluster.Node) {
	addresses, _ := r.owners(ctx) // none, if no node answers
	owns := map[string]bool{}
	for _, address := range addresses {
		owns[address] = true
	}
	for _, node := range r.Running() {
		if owns[node.KafkaAddr] {
			owners = append(owners, node)
		} else {
			members = append(members, node)
		}
	}
	return owners, members
}

// A victim is a kind of node to fail.
type victim bool

const anOwner, aMember victim = true, false

func (r *rig) find(ctx context.Context, kind victim) (*localcluster.Node, error) {
	owners, members := r.ownersAndMembers(ctx)
	if kind == aMember && len(members) > 0 {
		return members[0], nil
	} else if len(owners) > 0 {
		return owners[0], nil
	}
	return nil, errors.New("no node owns a partition")
}

// An outage takes a node away for some time, and brings it back.
type outage func(context.Context, *localcluster.Node, time.Duration) error

func kill(ctx context.Context, node *localcluster.Node, lasts time.Duration) error {
	node.Kill()
	sleep(ctx, lasts)
	return node.Restart(ctx)
}

func freeze(ctx context.Context, node *localcluster.Node, lasts time.Duration) error {
	node.Pause()
	sleep(ctx, lasts)
	node.Resume()
	return nil
}

func ownerKilled(ctx context.Context, r *rig) error { return r.failOwners(ctx, kill, 1200) }
func ownerFrozen(ctx context.Context, r *rig) error { return r.failOwners(ctx, freeze, 1800) }

// failOwners has one lane with seven members, so no map names the owner. The clients have stock
// timeouts: what they see is the cluster's doing, and not their own impatience.
func (r *rig) failOwners(ctx context.Context, fail outage, maxAckMillis bench.Figure) error {
	const trials, seatingTime = 4, 4 * time.Second
	if err := r.start(ctx, 8, "--memory", "1GiB"); err != nil {
		return err
	}
	if err := r.createTopic(ctx, 16); err != nil { // so that the lane has its crew before the clients come
		return err
	}
	for range trials {
		sleep(ctx, seatingTime)
		report, err := r.bench(ctx, func(window context.Context) error {
			owner, err := r.find(window, anOwner)
			if err != nil {
				return err
			}
			sleep(window, time.Second)
			return fail(ctx, owner, 4*time.Second)
		}, "rate=6000", "producers=400", "light.producers=380", "stock_clients=true", "probes=20", "warmup=3s", "duration=8s")
		if err != nil {
			return err
		}
		met := report.Setbacks
		r.target(report.Ack.Max <= maxAckMillis && met.Refusals+met.BrokenConnections == 0, fmt.Sprintf("%.0f ms, and none", maxAckMillis),
			"longest ack %.0f ms, %d refusals, %d broken connections", report.Ack.Max, met.Refusals, met.BrokenConnections)
		r.target(report.Readable.Late == 0, "2 s", "  readable after %.0f ms at most", report.Readable.Max)
	}
	return nil
}

// joinReturnStop changes the nodes of a cluster that has one lane, and of one whose load wants a lane on every node.
func joinReturnStop(ctx context.Context, r *rig) error {
	for _, shape := range []struct{ nodes, rate int }{{8, 20_000}, {4, 150_000}} {
		err := r.changeNodes(ctx, shape.nodes, shape.rate)
		if r.stop(); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) changeNodes(ctx context.Context, nodes, rate int) error {
	const interval = 10 * time.Second
	if err := r.start(ctx, nodes, "--memory", "2GiB"); err != nil {
		return err
	}
	absent := r.Nodes()[nodes-1]
	absent.Kill()
	stop := func(kind victim) error {
		node, err := r.find(ctx, kind)
		if err != nil {
			return err
		}
		return node.Terminate()
	}
	steps := []func() error{
		func() error { return absent.Restart(ctx) },
		func() error { _, err := r.AddNodes(ctx, 1); return err },
		func() error { return stop(aMember) },
		func() error { return stop(anOwner) },
	}
	report, err := r.bench(ctx, func(window context.Context) error {
		for _, step := range steps {
			next := time.Now().Add(interval)
			if err := step(); err != nil {
				return err
			}
			sleep(window, time.Until(next))
		}
		return nil
	}, fmt.Sprint("rate=", rate), "ramp=10s", "warmup=25s", fmt.Sprint("duration=", time.Duration(len(steps))*interval), "topic_config.retention.ms=30000")
	if err != nil {
		return err
	}
	r.target(report.LongestAckGapMillis <= 500, "500 ms", "%d nodes, busy lanes %v: one returned, one joined and two were stopped, and the longest stall was %.0f ms",
		nodes, report.Owners, report.LongestAckGapMillis)
	return nil
}

// compareRoutes gives the same work to clients that go to owners, by their maps, and to two gateways. It is
// Kestrel at a sixteenth of its producers, with lanes a quarter of the size: four of them, on twelve nodes.
func compareRoutes(ctx context.Context, r *rig) error {
	for _, route := range []bench.Route{bench.ByOwner, bench.ByMap, bench.ByGateways} {
		err := r.measureRoute(ctx, route)
		if r.stop(); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) measureRoute(ctx context.Context, route bench.Route) error {
	const lasts, interval = 3 * time.Second, 10 * time.Second
	if err := r.start(ctx, 12, "--memory", "1GiB", "--lane-load", "22MiB"); err != nil {
		return err
	}
	report, err := r.bench(ctx, func(window context.Context) error {
		for _, fail := range []outage{kill, freeze} {
			for _, kind := range []victim{anOwner, aMember} {
				next := time.Now().Add(interval)
				sleep(window, time.Second)
				node, err := r.find(window, kind)
				if err == nil {
					err = fail(ctx, node, lasts)
				}
				if err != nil {
					return err
				}
				sleep(window, time.Until(next))
			}
		}
		return nil
	}, "rate=37500", "producers=2500", "light.producers=2500", "light.route="+string(route), "light.metadata_age=10s",
		"warmup=40s", "quiet=15s", fmt.Sprint("duration=", 4*interval), "topic_config.retention.ms=60000")
	if err != nil {
		return err
	}
	r.printf("%-8s quiet ack p99 %.0f ms; with an owner and a member each killed and frozen, %.2f%% took over 0.5 s, %.2f%% over 1 s and %.2f%% over 2 s",
		route, report.Quiet.Ack.P99, 100*(1-report.AckedWithin500ms), 100*(1-report.AckedWithin1s), 100*(1-report.AckedWithin2s))
	r.printf("%-8s %.2f cores, $%.0f a month in requests and $%.0f in all; busy lanes %v; %v",
		route, report.Cost.Cores, report.Cost.DollarsPerMonth, report.Cost.BillPerMonth, report.Owners, report.Setbacks)
	return nil
}
