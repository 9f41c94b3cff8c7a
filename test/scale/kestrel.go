package main

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

// Kestrel at a hundredth has all of its nodes, lanes and partitions, and the faults of test/scale/machine. Its events, and each
// node's link and connections, are a hundredth. A node's processor is not: flushes and pings cost the same at any load.
const (
	kestrelNodes = 96
	// The rate is for each node: a hundredth of 6,250 events a second.
	kestrelRate, kestrelProducers = 62.5, 400
	// Each node fails once in faultPeriod, for 2 to 20 s.
	faultPeriod = 3 * time.Minute
)

// A kestrelModel is what each node is given.
type kestrelModel struct {
	link, slowLink float64
	// With no bound on connections, a node gives clients half of so few files, and needs the rest.
	files, connections int
}

var (
	// strictKestrel has a hundredth of a link of 500 MB/s, and of 7.5 MB/s for the slow one.
	strictKestrel = kestrelModel{link: 5e6, slowLink: 75e3, files: 450}
	// easedKestrel adds what does not shrink with the load: pings and the headers of flushes, and the 2,048 files
	// that a node keeps for peers and the store. See journal/kestrel-model.md.
	easedKestrel = kestrelModel{link: 5e6 + 1.5e6, slowLink: 75e3 + 125e3, files: 200 + 2048, connections: 200}
)

func (m kestrelModel) run(ctx context.Context, r *rig) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := r.sizesOr(kestrelNodes)[0]
	if err := r.startKestrel(ctx, m, nodes); err != nil {
		return err
	}
	// Each group member fetches each lane at each flush, whatever the load. Four to a group leave 32 cores nothing to spare; --set members=1 leaves a few.
	return r.runKestrel(ctx, func(window context.Context) error { return r.failConstantly(ctx, window, m) },
		fmt.Sprint("rate=", kestrelRate*float64(nodes)), fmt.Sprint("producers=", kestrelProducers), fmt.Sprint("light.producers=", kestrelProducers-4), "members=4")
}

// kestrelCrew is the other half of the model: one of the sixteen crews, with TLS, on processors that are as busy as Kestrel's.
func kestrelCrew(ctx context.Context, r *rig) error {
	// Each producer has four connections here, and six while it moves. One process can hold no more.
	const nodes, files, rate, producers, period = 6, 20000, 25000, 3000, time.Minute
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cores := localcluster.AllowedCores()
	if len(cores) < nodes+4 {
		return fmt.Errorf("it takes %d cores", nodes+4)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	if err != nil {
		return err
	}
	certificate, trusting, err := writeCertificate(filepath.Join(r.logDir, "ecdsa.pem"), key)
	r.tls, r.env = trusting, append(r.env, "GOMAXPROCS=1")
	r.unpin = func() { _ = localcluster.PinSelf(cores) } // it has worked once, or the scenario has failed
	if err := cmp.Or(err, localcluster.PinSelf(cores[nodes:])); err != nil {
		return err
	}
	err = r.startOnHosts(ctx, slices.Collect(slices.Chunk(cores[:nodes], 1)), files,
		"--memory", "3GiB", "--lane-load", "1GiB", "--tls-cert", certificate, "--tls-key", certificate)
	if err != nil {
		return err
	}
	return r.runKestrel(ctx, func(window context.Context) error { return r.strike(ctx, window, r.Nodes(), period) },
		fmt.Sprint("rate=", rate), fmt.Sprint("producers=", producers), fmt.Sprint("light.producers=", producers-4),
		"members=1", "partitions=32", "topic_config.retention.ms=60000", "late_groups=[]")
}

func (r *rig) runKestrel(ctx context.Context, faults func(window context.Context) error, changes ...string) (err error) {
	var quietTakeovers int
	target := bench.Target{Brokers: r.Brokers(), Security: []kgo.Opt{kgo.DialTLSConfig(r.tls)}, Disturb: func(window context.Context) error {
		quietTakeovers = r.logged(`msg="lane lost"`) + r.logged(`msg="lane released"`)
		return faults(window)
	}}
	if target.Store, err = r.openStore(ctx); err != nil {
		return err
	}
	if r.verbose {
		target.Progress = os.Stdout
	}
	w, err := bench.LoadWorkload("kestrel", slices.Concat([]string{
		"stock_clients=true", "groups=11", "late_groups=[30s]", "probes=5", "ramp=20s", "warmup=50s", "quiet=20s", "max_drain=30s",
		fmt.Sprint("duration=", faultPeriod),
	}, changes, r.overrides)...)
	if err != nil {
		return err
	}
	bench.SpareTheCollector()
	report, err := bench.Run(ctx, w, target)
	if err != nil {
		return err
	}
	if r.verbose {
		_ = report.Write(os.Stdout, false) // as with any other line
	}
	r.judgeKestrel(report, len(r.Nodes()), quietTakeovers)
	return report.Err()
}

func (r *rig) startKestrel(ctx context.Context, m kestrelModel, nodes int) error {
	if m.connections > 0 {
		r.env = []string{fmt.Sprint("DRIFTLOG_MAX_CONNECTIONS=", m.connections)}
		defer func() { r.env = nil }()
	}
	// This is a hundredth of the largest worth that a lane has had, so that older builds open as many lanes.
	if err := r.startOnHosts(ctx, make([][]int, nodes), m.files, "--memory", "256MiB", "--lane-load", "800KiB"); err != nil {
		return err
	}
	sleep(ctx, startUpTime)
	for _, node := range r.Nodes() {
		if err := narrowHost(ctx, node, m.link); err != nil {
			return err
		}
	}
	return nil
}

// failConstantly strikes every node but the last, which is slow throughout instead.
func (r *rig) failConstantly(ctx, window context.Context, m kestrelModel) error {
	nodes := r.Nodes()
	slow := nodes[len(nodes)-1]
	err := errors.Join(narrowHost(ctx, slow, m.slowLink), r.strike(ctx, window, nodes[:len(nodes)-1], faultPeriod))
	return errors.Join(err, narrowHost(ctx, slow, m.link))
}

// strike fails each node once in each period, at a moment that follows from its place, until the window closes.
func (r *rig) strike(ctx, window context.Context, nodes []*localcluster.Node, every time.Duration) error {
	began := time.Now()
	outages, names := []outage{kill, freeze, cutOffHost}, []string{"killed", "paused", "cut off"}
	faults, window := errgroup.WithContext(window)
	for i, node := range nodes {
		faults.Go(func() (err error) {
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for period := began; err == nil; period = period.Add(every) {
				if !sleep(window, time.Until(period.Add(time.Duration(random.Int64N(int64(every)))))) {
					break
				}
				kind, lasts := random.IntN(len(outages)), time.Duration(2+random.IntN(19))*time.Second
				if r.verbose {
					r.printf("%s %s is %s for %v", time.Now().Format("15:04:05.0"), node.Name, names[kind], lasts)
				}
				err = outages[kind](ctx, node, lasts)
			}
			return err
		})
	}
	return faults.Wait()
}

// judgeKestrel looks for the two collapses first: a lane that goes from owner to owner, and lanes that split until members are full.
func (r *rig) judgeKestrel(report *bench.Report, nodes, quietTakeovers int) {
	fmt.Println(report.Summary()) // which begins with the same name
	r.printf("lanes changed hands %d times before the faults, and were taken %d times in all; nodes were unfit %d times",
		quietTakeovers, r.logged(`msg="lane taken"`), r.logged(`msg="unfit for work"`))
	r.target(report.Owners.Most <= placement.Ceiling(nodes), fmt.Sprint(placement.Ceiling(nodes)), "busy lanes: %v", report.Owners)
	turnedAway := r.logged(`msg="turning clients away`)
	r.target(turnedAway == 0, "never", "nodes said %d times that they were turning clients away", turnedAway)
	if quiet := report.Quiet; quiet != nil && quiet.R != nil {
		r.target(quiet.R.AckP99 <= 1.4, "1.4 R", "quiet: ack p99 %.0f ms, %.2f R", quiet.Ack.P99, quiet.R.AckP99)
		r.target(quiet.R.DueToReadP99 <= 2, "2 R", "quiet: due-to-read p99 %.0f ms, %.2f R", quiet.DueToRead.P99, quiet.R.DueToReadP99)
	}
	r.target(report.AckedWithin1s >= 0.99, "99%", "with faults: %.2f%% were acknowledged within 1 s", 100*report.AckedWithin1s)
	r.target(report.AckedWithin2s >= 0.999, "99.9%", "with faults: %.2f%% within 2 s, and the longest in %.0f ms", 100*report.AckedWithin2s, report.Ack.Max)
	if probes := report.Readable; probes != nil {
		r.target(probes.Late == 0, "none", "%d of %d probes took over 2 s to be readable", probes.Late, probes.Count)
	}
	for _, replay := range report.Replays {
		r.target(!replay.Unfinished, "it catches up", "the late group read for %.0f s", replay.Seconds)
	}
}
