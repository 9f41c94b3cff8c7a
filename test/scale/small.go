package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/timing"
	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// A small Kestrel has the full-size cluster's shape on ten cores: four lanes with their crews, a door, stock producers that send
// one event a request, a partition with a quarter of the load, and twelve groups. Each lane's load is about a twentieth of
// a real one's, and so are the nodes' sizes in bytes. Flushes and pings do not shrink, so links model it better than processors do.
const (
	smallLanes, smallRate, smallStockProducers = 4, 4200, 280
	smallLink                                  = timing.UsualLink / 20
	// An owner is starved once in each starvePeriod, from starveAfter on. Its processor is taken away for a part of each starveBeat.
	starvePeriod, starveAfter, starveBeat = 40 * time.Second, 10 * time.Second, 100 * time.Millisecond
)

type smallKestrel struct {
	nodes, producers int
	// link is each node's, in bytes a second each way.
	link float64
	// A starved owner keeps a share of its link, and is stopped for so much of each beat. starvedFor is 0 if none is starved.
	starvedLink         float64
	stopped, starvedFor time.Duration
	// These are the targets for acks, in ms.
	p99, p999, longest bench.Figure
}

var (
	smallFailures = smallKestrel{nodes: 22, producers: smallStockProducers, link: 15e6, p99: 250, p999: 600, longest: 1200}
	smallStarved  = smallKestrel{
		nodes: 22, producers: smallStockProducers, link: 15e6,
		starvedLink: 0.5, stopped: 25 * time.Millisecond, starvedFor: 20 * time.Second, p99: 300, p999: 700, longest: 1500,
	}
	// smallNarrow has room for more lanes, so a cluster that takes strain for load opens them.
	smallNarrow = smallKestrel{
		nodes: 28, producers: 5 * smallStockProducers, link: 12.5e6,
		starvedLink: 0.4, stopped: 35 * time.Millisecond, starvedFor: 30 * time.Second, p99: 500, p999: 1000, longest: 2000,
	}
)

// A smallRun is one run's cluster, and the record of its troubles.
type smallRun struct {
	smallKestrel
	*rig
	causes causes
	// troubled has the nodes that are failing or starved.
	troubled sync.Map
}

func (k smallKestrel) run(ctx context.Context, r *rig) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func(was bool) { r.door = was }(r.door)
	r.door = true
	w, err := loadWorkload("kestrel", slices.Concat([]string{
		fmt.Sprint("rate=", smallRate), fmt.Sprint("producers=", k.producers), fmt.Sprint("light.producers=", k.producers-smallStockProducers),
		"partitions=128", "zipf_exponent=1.3", "members=1", "probes=5", "ramp=5s", "warmup=40s", "max_drain=30s", fmt.Sprint("duration=", faultPeriod),
	}, r.overrides)...)
	if err != nil {
		return err
	}
	const files = 20_000
	err = r.startOnHosts(ctx, make([][]int, r.sizesOr(k.nodes)[0]), files,
		"--memory", "512MiB", "--first-lanes", fmt.Sprint(smallLanes), "--link-rate", fmt.Sprint(int64(smallLink)))
	for i := 0; err == nil && i < len(r.Nodes()); i++ {
		err = narrowHost(ctx, r.Nodes()[i], k.link)
	}
	if err != nil {
		return err
	}
	s := &smallRun{smallKestrel: k, rig: r}
	go s.watchOwners(ctx)
	var before, after localstore.Stats
	var crossed crossing
	target := bench.Target{Brokers: r.Seeds(), EachAck: s.causes.acked, Disturb: func(window context.Context) (err error) {
		if before, err = r.Admin.Stats(ctx); err != nil {
			return err
		}
		if err := r.countCrossing(ctx); err != nil {
			return err
		}
		faults, window := errgroup.WithContext(window)
		faults.Go(func() error { return s.starve(ctx, window) })
		if r.zones.loseOne {
			s.loseZone(ctx, window, faults)
		} else {
			s.fail(ctx, window, faults, w.Duration)
		}
		<-window.Done()
		if crossed, err = r.crossed(ctx); err != nil {
			return err
		}
		after, err = r.Admin.Stats(ctx)
		return errors.Join(err, faults.Wait())
	}}
	if target.ReaderDoors = r.zoneDoors(); r.zones.producersInside {
		target.ProducerDoors = target.ReaderDoors
	}
	if r.verbose {
		target.Progress = os.Stdout
	}
	bench.SpareTheCollector()
	report, err := bench.Run(ctx, w, target)
	if err != nil {
		return err
	}
	s.judge(report)
	r.judgeCrossing(crossed, w)
	perSecond := func(kind localstore.Kind) float64 {
		return float64(after.Sum(localstore.Class{Kind: kind}).Requests-before.Sum(localstore.Class{Kind: kind}).Requests) / w.Duration.Seconds()
	}
	r.printf("the store had %.0f puts, %.0f gets and %.0f listings a second", perSecond(localstore.Put), perSecond(localstore.Get), perSecond(localstore.List))
	return report.Err()
}

func (s *smallRun) judge(report *bench.Report) {
	if s.verbose {
		_ = report.Write(os.Stdout, false) // as with any other line
	}
	const readableMillis = 2000
	ack := report.Ack
	s.printf("seed %d: ack p50 %.0f ms; the generator was %.0f ms late at p99; lanes were taken %d times", s.seed, ack.P50, report.Lateness.P99, s.logged(`msg="lane taken"`))
	s.target(ack.P99 <= s.p99 && ack.P999 <= s.p999 && ack.Max <= s.longest, fmt.Sprintf("%.0f / %.0f / %.0f", s.p99, s.p999, s.longest),
		"ack p99 / p99.9 / longest: %.0f / %.0f / %.0f ms", ack.P99, ack.P999, ack.Max)
	s.target(report.DueToRead.Max <= readableMillis, "2 s", "due to read: p99 %.0f ms, and the latest %.0f ms", report.DueToRead.P99, report.DueToRead.Max)
	for _, line := range s.causes.table() {
		s.printf("%s", line)
	}
}

// watchOwners asks each time through a new client, since an old one may be waiting for a node that has failed.
func (s *smallRun) watchOwners(ctx context.Context) {
	for turn := 0; sleep(ctx, timing.Brief); turn++ {
		node := s.Nodes()[turn%len(s.Nodes())]
		if _, out := s.troubled.Load(node); !out {
			asking, cancel := context.WithTimeout(ctx, timing.Brief)
			if owners, err := ownersBy(asking, node); err == nil {
				s.causes.sawOwners(time.Now(), owners)
			}
			cancel()
		}
	}
}

// claim picks a node in no trouble that is an owner, or is none, and marks it. It may find none.
func (s *smallRun) claim(owner bool, pick int) *localcluster.Node {
	nodes := slices.DeleteFunc(s.Nodes(), func(n *localcluster.Node) bool { return s.causes.isOwner(n.KafkaAddr) != owner })
	slices.SortStableFunc(nodes, func(a, b *localcluster.Node) int {
		return cmp.Compare(s.causes.firstOwned(a.KafkaAddr), s.causes.firstOwned(b.KafkaAddr))
	})
	for i := range nodes {
		node := nodes[(pick+i)%len(nodes)]
		if _, taken := s.troubled.LoadOrStore(node, true); !taken {
			return node
		}
	}
	return nil
}

func stop(ctx context.Context, node *localcluster.Node, lasts time.Duration) error {
	if err := node.Terminate(); err != nil {
		return err
	}
	sleep(ctx, lasts)
	return node.Restart(ctx)
}

// fail strikes as many nodes in each faultPeriod as there are. A short run has few faults, so owners
// get exactly their share, and each kind of fault in turn. Runs with one seed can then be compared.
func (s *smallRun) fail(ctx, window context.Context, faults *errgroup.Group, length time.Duration) {
	kinds := []struct {
		name string
		outage
	}{{"killed", kill}, {"frozen", freeze}, {"stopped", stop}, {"cut off", cutOffHost}}
	began, nodes, random := time.Now(), len(s.Nodes()), rand.New(rand.NewPCG(s.seed, 0))
	moments := make([]time.Duration, time.Duration(nodes)*length/faultPeriod)
	for i := range moments {
		moments[i] = time.Duration(random.Float64() * float64(length-afterFault))
	}
	slices.Sort(moments)
	turns, stride := map[bool]int{true: int(s.seed)}, max(nodes/smallLanes, 1)
	for i, moment := range moments {
		atOwner, pick, lasts := i%stride == stride/2, random.IntN(nodes), time.Duration(2+random.IntN(19))*time.Second
		if !sleep(window, time.Until(began.Add(moment))) {
			return
		}
		kind, victim := kinds[turns[atOwner]%len(kinds)], s.claim(atOwner, pick)
		if turns[atOwner]++; victim == nil {
			continue
		}
		s.causes.failed(time.Now(), victim.KafkaAddr, kind.name)
		if s.verbose {
			s.printf("%s is %s for %v", victim.Name, kind.name, lasts)
		}
		faults.Go(func() error {
			defer s.troubled.Delete(victim)
			return kind.outage(ctx, victim, lasts)
		})
	}
}

// starve does to each owner in turn what a crowded host does.
func (s *smallRun) starve(ctx, window context.Context) error {
	for turn, next := 0, time.Now().Add(starveAfter); s.starvedFor > 0 && sleep(window, time.Until(next)); turn, next = turn+1, next.Add(starvePeriod) {
		victim := s.claim(true, turn)
		if victim == nil {
			continue
		}
		s.causes.starved(time.Now(), victim.KafkaAddr, s.starvedFor)
		if err := narrowHost(ctx, victim, s.link*s.starvedLink); err != nil {
			return err
		}
		for end := time.Now().Add(s.starvedFor); time.Now().Before(end) && sleep(window, starveBeat-s.stopped); victim.Resume() {
			victim.Pause()
			time.Sleep(s.stopped)
		}
		if err := narrowHost(ctx, victim, s.link); err != nil {
			return err
		}
		s.troubled.Delete(victim)
	}
	return nil
}
