package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/known"
)

// These scenarios have what a user has: default settings, stock timeouts, no ramp and no warm-up.

const suddenNodes, suddenRate = 6, 200_000

// shortTimeouts are what a scenario's clients have unless it says otherwise: see bench.RecommendedOptions.
var shortTimeouts = []string{"stock_clients=false"}

// stockClients keep their events for as long as it takes, as a client does whose application waits for room.
var stockClients = []string{"stock_clients=true", "max_buffered_mib=32768"}

// An ordeal is what a load met.
type ordeal struct {
	*bench.Report
	bench.Workload
	seconds []bench.Second
}

// try runs a load of stock clients on the running cluster. Its error is for a run that could not be measured.
func (r *rig) try(ctx context.Context, target bench.Target, changes ...string) (t ordeal, err error) {
	bench.SpareTheCollector()
	usual := []string{"warmup=0s", "duration=60s", "max_drain=2m", "topic_config.retention.ms=600000"}
	if t.Workload, err = loadWorkload("baseline", slices.Concat(stockClients, usual, changes, r.overrides)...); err != nil {
		return t, err
	}
	target.Brokers, target.EachSecond = r.Seeds(), func(s bench.Second) { t.seconds = append(t.seconds, s) }
	if r.nodeBinary != "" && r.nodeBinary == r.oldBinary {
		// A node of 0.1 hangs up on clients until it is ready, and stock franz-go then drops its events. That would flatter 0.1.
		target.Security = append(target.Security, kgo.AlwaysRetryEOF())
	}
	if r.verbose {
		target.Progress = os.Stdout
	}
	t.Report, err = bench.Run(ctx, t.Workload, target)
	return t, err
}

// startPinned gives each node cores of its own, if that leaves as many again for the store and the load.
func (r *rig) startPinned(ctx context.Context, nodes, coresEach int, flags ...string) error {
	allowed, taken := localcluster.AllowedCores(), nodes*coresEach
	options := localcluster.Options{Flags: flags, Env: []string{fmt.Sprint("GOMAXPROCS=", coresEach)}}
	if len(allowed) < 2*taken {
		r.printf("there are too few cores to pin %d nodes, so they share all with the load", nodes)
		return r.startOn(ctx, nil, make([][]int, nodes), options)
	}
	if err := r.startOn(ctx, allowed[taken:], slices.Collect(slices.Chunk(allowed[:taken], coresEach)), options); err != nil {
		return err
	}
	procs := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), len(allowed)-taken))
	r.unpin = func() {
		runtime.GOMAXPROCS(procs)
		_ = localcluster.PinSelf(allowed) // it has worked once, or the scenario has failed
	}
	return localcluster.PinSelf(allowed[taken:])
}

// againstOld measures a figure with the nodes of --old-binary and then with ours, and judges ours by the ratio.
// The old release's own misses fail nothing. But if its run has an error there is nothing to compare with, which is a miss.
func (r *rig) againstOld(what string, most float64, measure func(*rig) (figure float64, err error)) error {
	if r.oldBinary == "" {
		_, err := measure(r)
		r.printf("%s is not judged: that takes --old-binary", what)
		return err
	}
	old := *r
	old.scenario, old.nodeBinary, old.misses = r.scenario+"-old", r.oldBinary, new(misses)
	theirs, err := measure(&old)
	if old.stop(); err != nil {
		old.printf("%v", err)
		theirs = math.NaN()
	}
	ours, err := measure(r)
	if r.stop(); !math.IsNaN(ours) {
		r.target(ours <= most*theirs && !math.IsInf(ours, 1), fmt.Sprint(most, " times"), "%s is %.0f against the old release's %.0f: %.2f times", what, ours, theirs, ours/theirs)
	}
	return err
}

// suddenLoad meets a new cluster, all of whose nodes may be killed and started again in its first minute.
func suddenLoad(restart bool) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) error {
		return r.againstOld("ack p99 in ms", 1.5, func(r *rig) (float64, error) {
			if err := r.startPinned(ctx, suddenNodes, 2); err != nil {
				return math.NaN(), err
			}
			var target bench.Target
			if restart {
				target.Disturb = func(window context.Context) error {
					sleep(window, 20*time.Second)
					r.KillNodes()
					return localcluster.StartNodes(ctx, r.Nodes()...)
				}
			}
			t, err := r.try(ctx, target, fmt.Sprint("rate=", suddenRate))
			if err != nil {
				return math.NaN(), err
			}
			r.printOrdeal(t)
			return float64(t.Ack.P99), t.Err()
		})
	}
}

func (r *rig) printOrdeal(t ordeal) {
	r.printf("%s; the longest ack took %.0f ms; busy lanes %v; %d spells of being unfit", t.Summary(), t.Ack.Max, t.Owners, r.logged(spellLogged))
	if t.Failed > 0 {
		r.printf("clients' errors were %v", t.ClientErrors)
	}
}

// suddenLoadAfterQuiet waits, under a trickle, for as long as lanes may take to merge.
func suddenLoadAfterQuiet(ctx context.Context, r *rig) error {
	if err := r.startPinned(ctx, suddenNodes, 2); err != nil {
		return err
	}
	t, err := r.try(ctx, bench.Target{}, "rate=500", "warmup=5m", fmt.Sprintf("burst={rate: %d, at: 0s, for: 60s}", suddenRate))
	if err != nil {
		return err
	}
	r.printOrdeal(t)
	short := secondsToFullThroughput(t.seconds, t.Burst.Rate)
	r.target(short <= 5, "5 s", "it took %d s to keep up for good", short)
	r.target(t.Ack.Max <= 3000, "3 s", "the longest ack took %.0f ms", t.Ack.Max)
	return t.Err()
}

// secondsToFullThroughput is how many pass before one that has nearly all the rate acknowledged, as has every span from then on.
func secondsToFullThroughput(seconds []bench.Second, rate float64) int {
	const fullShare = 0.95
	passed := 0
	for end := spanSeconds; end <= len(seconds); end++ {
		if meanAcked(seconds[end-spanSeconds:end]) < fullShare*rate {
			passed = end - spanSeconds + 1
		}
	}
	for passed < len(seconds) && seconds[passed].AckedPerSecond < fullShare*rate {
		passed++
	}
	return passed
}

// storeAway has all nodes killed and started again halfway through a minute without the store, while the load goes on.
func storeAway(ctx context.Context, r *rig) (err error) {
	for _, memoryMiB := range r.sizesOr(1024, 2048) {
		sized := *r
		sized.scenario = fmt.Sprintf("%s-%dMiB", r.scenario, memoryMiB)
		err = errors.Join(err, sized.againstOld("the time to clear the backlog, in s,", sameWithin, func(r *rig) (float64, error) {
			return r.outlastStore(ctx, memoryMiB)
		}))
		sized.stop()
	}
	return err
}

func (r *rig) outlastStore(ctx context.Context, memoryMiB int) (clearedAfter float64, err error) {
	const calm, away, after = 10 * time.Second, time.Minute, 90 * time.Second
	if err := r.startPinned(ctx, suddenNodes, 2, "--memory", fmt.Sprint(memoryMiB, "MiB")); err != nil {
		return math.NaN(), err
	}
	var residentMiB float64
	outage := func(window context.Context) error {
		sleep(window, calm)
		err := r.Admin.SetFaults(ctx, "", localstore.Faults{Outage: localstore.Hang})
		sleep(window, away/2)
		residentMiB = r.mostResidentMiB()
		r.KillNodes()
		for _, node := range r.Nodes() {
			err = errors.Join(err, node.Start()) // none can be ready without the store
		}
		sleep(window, away/2)
		return errors.Join(err, r.Admin.Heal(ctx))
	}
	t, err := r.try(ctx, bench.Target{Disturb: outage}, "rate=100000", fmt.Sprint("duration=", calm+away+after))
	if err != nil {
		return math.NaN(), err
	}
	r.printOrdeal(t)
	residentMiB = max(residentMiB, r.mostResidentMiB())
	clearedAfter = secondsToClear(t.seconds[min(len(t.seconds), int((calm+away).Seconds())):], t.Rate)
	took, within := fmt.Sprintf("a node took %.0f MiB at most", residentMiB), residentMiB <= float64(memoryMiB)
	if !within && memoryMiB <= 256 {
		took = known.Beside(took, "memory-after-an-outage")
	}
	r.target(within, fmt.Sprint(memoryMiB), "the backlog had cleared %.0f s after the store was back; %s", clearedAfter, took)
	if exited := len(r.Nodes()) - len(r.Running()); exited > 0 {
		err = fmt.Errorf("%d nodes exited", exited)
	}
	return clearedAfter, errors.Join(err, t.Err())
}

// secondsToClear is how many pass until less than a second of the load is waiting, for good. It is infinite if that never comes.
func secondsToClear(seconds []bench.Second, rate float64) float64 {
	cleared := math.Inf(1)
	for i := len(seconds) - 1; i >= 0 && float64(seconds[i].Waiting) <= rate; i-- {
		cleared = float64(i + 1)
	}
	return cleared
}
