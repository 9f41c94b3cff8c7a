package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	// A failure lasts until every client is over it, within these bounds. The longer is beyond
	// Java's stock request timeout.
	leastFailure, mostFailure = 3 * time.Second, 40 * time.Second
	// settle is the quiet before each trial, in which a node that came back gets its lane again.
	settle = 4 * time.Second
	// A disturbance lasts several times as long as any takeover waits.
	disturbance = 6 * time.Second
	hogsPerCore = 8
)

// A Benchmark says what Failover measures.
type Benchmark struct {
	Repeats int
	// Only names the failures and disturbances to try. Empty means all.
	Only []string
	// Stock adds each client with its stock settings, which makes pauses take most of a minute.
	Stock bool
}

// memberSuffix ends the name of a failure that strikes a member of a crew. The others take an owner's lanes from it.
const memberSuffix = "-member"

type failure struct {
	name   string
	target time.Duration // for the longest gap, with the recommended settings
	strike func(*rig, *member) (end func())
}

var failures = []failure{
	{"sigterm", 750 * time.Millisecond, (*rig).sigterm},
	{"sigkill", 1500 * time.Millisecond, (*rig).sigkill},
	{"pause", 2500 * time.Millisecond, (*rig).sigstop},
	{"store-cut", 2500 * time.Millisecond, func(r *rig, m *member) func() {
		return r.spoilStore("cut from the store", m, localstore.Faults{Outage: localstore.Hang})
	}},
	{"isolation", 0, func(r *rig, m *member) func() { return r.isolate(m, network.Blackhole) }},
	{"sigterm" + memberSuffix, 750 * time.Millisecond, (*rig).sigterm},
	{"sigkill" + memberSuffix, 1500 * time.Millisecond, (*rig).sigkill},
	{"pause" + memberSuffix, 2500 * time.Millisecond, (*rig).sigstop},
}

// A nuisance should take no lane from anyone, but from a node that it leaves alone.
type nuisance struct {
	name  string
	begin func(*rig, *rand.Rand) (end func(), alone *member)
}

var nuisances = []nuisance{
	{"full-cut", cutBy(fullCut)},
	{"one-way-cut", cutBy(oneWayCut)},
	{"partial-cut", cutBy(partialCut)},
	{"slow-store", func(r *rig, _ *rand.Rand) (func(), *member) {
		return r.spoilStore(slowStore.name, nil, slowStore.faults), nil
	}},
	{"busy-cpu", func(r *rig, _ *rand.Rand) (func(), *member) { return r.hogCores(), nil }},
}

func cutBy(shape peerCut) func(*rig, *rand.Rand) (func(), *member) {
	return func(r *rig, random *rand.Rand) (func(), *member) { return r.cutPeersApart(shape, random) }
}

// hogCores crowds the cores that this process may use with processes that spin until it ends.
func (r *rig) hogCores() (end func()) {
	ctx, cancel := context.WithCancel(r.life)
	for range hogsPerCore * runtime.NumCPU() {
		hog := exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done")
		if r.must(hog.Start()) {
			go hog.Wait()
		}
	}
	return cancel
}

// TrialNames lists what Benchmark.Only may name.
func TrialNames() (names []string) {
	for _, f := range failures {
		names = append(names, f.name)
	}
	for _, n := range nuisances {
		names = append(names, n.name)
	}
	return names
}

func (b Benchmark) includes(name string) bool {
	return len(b.Only) == 0 || slices.Contains(b.Only, name)
}

// trials is a cluster under a steady load from clients that time their acks.
type trials struct {
	*rig
	Benchmark
	ctx      context.Context
	random   *rand.Rand
	meters   []*meter // the first is franz-go with the recommended settings
	progress io.Writer
	// quietGaps are the gaps before each failure.
	quietGaps [][]time.Duration
}

// Failover measures how long appends stall when a node fails, and counts takeovers when none does.
// If ctx ends, it reports on the trials so far.
func Failover(ctx context.Context, load Load, cluster Cluster, b Benchmark, progress io.Writer) (report FailoverReport, err error) {
	for _, name := range b.Only {
		if !slices.Contains(TrialNames(), name) {
			return report, fmt.Errorf("there is no trial %q; choose from %v", name, TrialNames())
		}
	}
	cluster.forSpeed = true
	err = withRig(ctx, load, cluster, func(r *rig) (err error) {
		t := &trials{rig: r, Benchmark: b, ctx: ctx, random: r.random(scheduleStream), progress: progress}
		life, end := context.WithCancel(r.life)
		defer end()
		if err = r.createTopics(ctx, load.Compression); err != nil {
			return err
		}
		if t.meters, err = r.startMeters(life, load, b.Stock); err != nil {
			return err
		}
		if t.awaitRecovery(t.Now(), patience); !t.recovered(0) {
			return errors.New("some client gets no acks, even without faults")
		}
		report = t.run()
		return nil
	})
	return report, err
}

func (t *trials) run() (report FailoverReport) {
	for _, m := range t.meters {
		report.Clients = append(report.Clients, m.name)
	}
	for _, f := range failures {
		if hasVictim := !strings.HasSuffix(f.name, memberSuffix) || t.config.LaneLoadBytes > 0; hasVictim && t.includes(f.name) {
			report.Failures = append(report.Failures, t.measure(f))
		}
	}
	report.QuietGaps = t.quietGaps
	for _, n := range nuisances {
		if t.includes(n.name) {
			report.Nuisances = append(report.Nuisances, t.count(n))
		}
	}
	return report
}

func (t *trials) measure(f failure) Stalls {
	stalls := Stalls{Name: f.name, Target: f.target}
	var quiet, others []time.Duration
	for len(stalls.Gaps) < t.Repeats && t.life.Err() == nil {
		t.takeGaps()
		if !sleep(t.ctx, settle+between(t.random, 0, time.Second)) {
			break
		}
		victim := t.awaitOwner(history.Main, t.random.Int32N(mainPartitions))
		if strings.HasSuffix(f.name, memberSuffix) {
			_, victim = (&turn{&schedule{rig: t.rig}, t.ctx, t.random}).crew()
		}
		routes, err := t.routes(t.life, franzClientID, victim.KafkaAddr, history.Main)
		if !t.must(err) {
			break
		}
		spared := func(partition int32) bool {
			return routes[partition].owner != victim.kafkaProxy.Address && routes[partition].leader != victim.kafkaProxy.Address
		}
		began := t.Now()
		quiet = append(quiet, t.meters[0].latencies(began-leastFailure, began-time.Second, spared)...)
		t.quietGaps = append(t.quietGaps, t.takeGaps())
		t.starved.Store(0)

		end := f.strike(t.rig, victim)
		t.awaitRecovery(t.Now(), mostFailure)
		others = append(others, t.meters[0].latencies(began, began+leastFailure-time.Second, spared)...)
		stalls.Gaps, stalls.Starved = append(stalls.Gaps, t.takeGaps()), append(stalls.Starved, time.Duration(t.starved.Load()))
		end()
		t.awaitRecovery(t.Now(), patience)
		stalls.ReturnGap = max(stalls.ReturnGap, t.takeGaps()[0])
		fmt.Fprintln(t.progress, time.Now().Format(time.TimeOnly), f.name, victim.Name, stalls.Gaps[len(stalls.Gaps)-1], "starved", stalls.Starved[len(stalls.Gaps)-1])
	}
	stalls.QuietP99, stalls.OthersP99 = quantile(quiet, 0.99), quantile(others, 0.99)
	return stalls
}

// awaitRecovery waits until each client has, in each partition, the ack of an event sent after a time.
func (t *trials) awaitRecovery(after, most time.Duration) {
	sleep(t.ctx, leastFailure)
	for !t.recovered(after) && t.Now() < after+most && sleep(t.ctx, retryPause) {
	}
}

func (t *trials) recovered(after time.Duration) bool {
	return !slices.ContainsFunc(t.meters, func(m *meter) bool { return !m.hasAcksSince(after) })
}

func (t *trials) takeGaps() (gaps []time.Duration) {
	for _, m := range t.meters {
		gaps = append(gaps, m.takeGap().Round(time.Millisecond))
	}
	return gaps
}

func (t *trials) lanesOwned() map[*member]int64 {
	owned := map[*member]int64{}
	for _, m := range t.running() {
		for _, metric := range t.metricsOf(t.life, m.target())["driftlog_lanes_owned"].GetMetric() {
			owned[m] += int64(metric.GetGauge().GetValue())
		}
	}
	return owned
}

// count tries a nuisance on busy lanes and on idle ones in turn.
func (t *trials) count(n nuisance) Takeovers {
	counts := Takeovers{Name: n.name}
	defer t.idle.Store(false)
	for i := 0; i < t.Repeats && t.life.Err() == nil; i++ {
		t.idle.Store(i%2 == 1)
		if !sleep(t.ctx, settle) {
			break
		}
		before, owned := t.takeovers.Load(), t.lanesOwned()
		end, alone := n.begin(t.rig, t.random)
		counts.Allowed = append(counts.Allowed, owned[alone])
		sleep(t.ctx, disturbance)
		during := t.takeovers.Load() - before
		end()
		sleep(t.ctx, leastFailure)
		counts.During, counts.After = append(counts.During, during), append(counts.After, t.takeovers.Load()-before-during)
		fmt.Fprintln(t.progress, time.Now().Format(time.TimeOnly), n.name, "takeovers", during, "and then", counts.After[i])
	}
	return counts
}
