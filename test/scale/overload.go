package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"driftlog/internal/door"
	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/network"
)

// These scenarios first find what a small cluster can carry, by raising the load until it falls behind.
// Then they try a new one.

const (
	// Throughput is judged over spanSeconds at a time. It must be keptShare of the best, unless less was wanted.
	spanSeconds, keptShare = 5, 0.8
	// recoverySeconds after the backlog has cleared, every second's ack p99 must be within recoveredRise of the quiet one.
	// The run must go on for watchedSeconds after the backlog.
	recoverySeconds, watchedSeconds, recoveredRise = 5, 10, 1.5
	// Readers may be readSeconds behind the acks.
	readSeconds = 2
	// calmSeconds come before the trouble.
	calmSeconds = 8
	// takeoverSeconds after a kill or an outage are the fault's, and are not judged.
	takeoverSeconds = 3
	// climbTime is how long the load would take to reach a limit's ceiling.
	climbTime = 60 * time.Second
	// linkBytesPerSecond is each way, for all of a node's connections.
	linkBytesPerSecond = 30e6
	overloadedMiB      = 512
)

// A limit is what a cluster runs out of first.
type limit struct {
	name  string
	start func(context.Context, *rig) (brokers []string, err error)
	// ceiling is a rate that it cannot carry.
	ceiling float64
	// throughDoor changes the load to what one door can carry with 20,000 open files.
	load, throughDoor []string
}

var limits = []limit{
	{"requests", onOneCore, 120_000, []string{"producers=4000", "light.producers=3980", "linger=0s", "event_bytes=100", "partitions=16", "groups=1"},
		[]string{"producers=2000", "light.producers=1990"}},
	{"bytes", onOneCore, 300_000, []string{"producers=32", "partitions=64", "groups=4"}, nil},
	{"links", onNarrowLinks, 100_000, []string{"producers=32", "partitions=64", "groups=1"}, nil},
}

// onOneCore has three nodes share one, so that the generator can offer twice what they take.
func onOneCore(ctx context.Context, r *rig) (brokers []string, err error) {
	const nodes, generatorCores = 3, 5
	allowed := localcluster.AllowedCores()
	if len(allowed) < generatorCores+2 {
		return nil, fmt.Errorf("this needs %d cores", generatorCores+2)
	}
	options := localcluster.Options{Flags: []string{"--memory", fmt.Sprint(overloadedMiB, "MiB"), "--pprof"}, Env: []string{"GOMAXPROCS=1"}}
	if err := r.startOn(ctx, allowed[1:2], slices.Repeat([][]int{allowed[:1]}, nodes), options); err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(generatorCores)
	return r.Seeds(), localcluster.PinSelf(allowed[2:])
}

func onNarrowLinks(ctx context.Context, r *rig) (brokers []string, err error) {
	links := new(network.Network)
	brokers, err = r.startBehindProxies(ctx, links, []string{"--memory", fmt.Sprint(overloadedMiB, "MiB"), "--pprof"})
	for _, node := range r.Running() {
		links.Narrow(node.Name, linkBytesPerSecond)
	}
	return brokers, err
}

// hastyClients keep the scenarios' usual settings, and so time out after about a second. Like stockClients, they keep their whole backlog.
var hastyClients = []string{"max_buffered_mib=32768"}

// overload offers so many times what the cluster can carry for 20 s, and a quarter of it before and after. strike may be nil.
func overload(clients []string, strike func(context.Context, *rig) error, floods ...float64) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) (err error) {
		times := floods
		if len(r.floods) > 0 {
			times = r.floods
		}
		for _, l := range limits {
			// A door would get round the proxies that make links narrow.
			if (r.role == "" || r.role == l.name) && !(r.door && l.name == "links") {
				l.load = slices.Concat(l.load, clients)
				err = errors.Join(err, r.flood(ctx, l, times, strike))
			}
		}
		return err
	}
}

func (r *rig) flood(ctx context.Context, l limit, floods []float64, strike func(context.Context, *rig) error) error {
	const floodSeconds, calmShare = 20, 0.25
	best, err := r.bestThroughput(ctx, l)
	if err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	for _, times := range floods {
		l := l
		l.name = fmt.Sprint(l.name, " x", times)
		// At keptShare, the backlog of twice the capacity takes 44 s to clear.
		clearSeconds := int(math.Ceil(floodSeconds * (times - keptShare) / (keptShare - calmShare)))
		failure := r.tryTrouble(ctx, l, best, strike, fmt.Sprint("rate=", calmShare*best),
			fmt.Sprintf("burst={rate: %f, at: %ds, for: %ds}", times*best, calmSeconds, floodSeconds),
			fmt.Sprintf("duration=%ds", calmSeconds+floodSeconds+clearSeconds+watchedSeconds+3))
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", l.name, failure))
		}
	}
	return err
}

// A trouble is what a cluster has gone through, until some second of its load.
type trouble struct{ takeovers, spells, until int }

func (r *rig) troubles() trouble {
	return trouble{takeovers: r.logged(takeoverLogged) - r.logged(laneOpened), spells: r.logged(spellLogged)}
}

// killAnOwner strikes five seconds into a flood, and starts the node again.
func killAnOwner(window context.Context, r *rig) error {
	sleep(window, (calmSeconds+spanSeconds)*time.Second)
	for _, node := range r.Running() {
		if lanes := scrape(node).sum("driftlog_lanes_owned"); lanes > 0 {
			node.Kill()
			// Its lanes change hands once for that, and may once more when it is back.
			r.struck = trouble{takeovers: 2 * int(lanes), until: calmSeconds + spanSeconds + takeoverSeconds}
			return node.Restart(window)
		}
	}
	return errors.New("no node owns a lane")
}

// afterAnOutage has the store hang under half of what the cluster can carry. The rush that follows is judged.
func afterAnOutage(ctx context.Context, r *rig) error {
	const busy, awaySeconds = 0.5, 15
	l := limits[0]
	l.load = slices.Concat(l.load, stockClients)
	best, err := r.bestThroughput(ctx, l)
	if err != nil {
		return err
	}
	hang := func(window context.Context, r *rig) error {
		sleep(window, calmSeconds*time.Second)
		err := r.Admin.SetFaults(ctx, "", localstore.Faults{Outage: localstore.Hang})
		sleep(window, awaySeconds*time.Second)
		err = errors.Join(err, r.Admin.Heal(ctx))
		sleep(window, takeoverSeconds*time.Second)
		r.struck = r.troubles()
		r.struck.until = calmSeconds + awaySeconds + takeoverSeconds
		return err
	}
	return r.tryTrouble(ctx, l, best, hang, fmt.Sprint("rate=", busy*best), fmt.Sprintf("duration=%ds", calmSeconds+3*awaySeconds+watchedSeconds))
}

// reconnect breaks every client's connections at once, in a cluster that has little to spare.
func reconnect(clients []string) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) error {
		const busy = 0.7
		l := limits[0]
		l.load = slices.Concat(l.load, clients)
		best, err := r.bestThroughput(ctx, l)
		if err != nil {
			return err
		}
		cut := func(window context.Context, r *rig) error {
			sleep(window, calmSeconds*time.Second)
			broken, err := breakConnections(r.clientAddresses())
			r.printf("broke %d connections", broken)
			return err
		}
		return r.tryTrouble(ctx, l, best, cut, fmt.Sprint("rate=", busy*best), fmt.Sprintf("duration=%ds", calmSeconds+30))
	}
}

// clientAddresses are all that a client may dial.
func (r *rig) clientAddresses() []string {
	addresses := r.Brokers()
	for _, d := range r.Doors() {
		first := netip.MustParseAddrPort(d.KafkaAddr)
		for port := range uint16(door.Ports) {
			addresses = append(addresses, netip.AddrPortFrom(first.Addr(), first.Port()+port).String())
		}
	}
	return addresses
}

// breakConnections shuts down this process's sockets that lead to some addresses.
func breakConnections(addresses []string) (broken int, err error) {
	files, err := os.ReadDir("/proc/self/fd")
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		peer, _ := syscall.Getpeername(fd) // most are not sockets, or have closed since
		if p, ok := peer.(*syscall.SockaddrInet4); ok && slices.Contains(addresses, (&net.TCPAddr{IP: p.Addr[:], Port: p.Port}).String()) {
			if syscall.Shutdown(fd, syscall.SHUT_RDWR) == nil {
				broken++
			}
		}
	}
	return broken, err
}

// onCluster runs a load against a new cluster, and calls ended before that is stopped.
func (r *rig) onCluster(ctx context.Context, l limit, target bench.Target, ended func(), changes ...string) (*bench.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer r.stop()
	defer localcluster.PinSelf(localcluster.AllowedCores())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	bench.SpareTheCollector()
	if r.door {
		l.load = slices.Concat(l.load, l.throughDoor)
	}
	w, err := loadWorkload("baseline", slices.Concat(shortTimeouts, l.load, []string{"topic_config.retention.ms=600000"}, changes, r.overrides)...)
	if err != nil {
		return nil, err
	}
	if target.Brokers, err = l.start(ctx, r); err != nil {
		return nil, err
	}
	// Nodes take their seats, or in release 0.1 their lanes, so that the first maps name them all.
	if err := r.createTopic(ctx, len(target.Brokers)); err != nil {
		return nil, err
	}
	if _, err := await(ctx, patience, func() bool {
		return r.sum("driftlog_current_copies")+r.sum("driftlog_lanes_owned") >= float64(len(target.Brokers))
	}); err != nil {
		return nil, err
	}
	if r.verbose {
		target.Progress = os.Stdout
	}
	defer ended()
	return bench.Run(ctx, w, target)
}

// bestThroughput is the most that was acknowledged in a span, while the load climbed.
func (r *rig) bestThroughput(ctx context.Context, l limit) (best float64, err error) {
	const behindSeconds = 2
	if r.best > 0 {
		return r.best, nil
	}
	climbing, behind := context.WithCancel(ctx)
	defer behind()
	var seconds []bench.Second
	target := bench.Target{EachSecond: func(s bench.Second) {
		if seconds = append(seconds, s); len(seconds) >= spanSeconds {
			best = max(best, meanAcked(seconds[len(seconds)-spanSeconds:]))
			if float64(s.Waiting) > behindSeconds*best {
				behind()
			}
		}
	}}
	_, err = r.onCluster(climbing, l, target, func() {}, fmt.Sprint("rate=", l.ceiling), "warmup=0s", fmt.Sprint("ramp=", climbTime), fmt.Sprint("duration=", climbTime))
	if climbing.Err() == nil {
		return 0, errors.Join(err, fmt.Errorf("the cluster never fell behind, at up to %.0f events/s", l.ceiling))
	}
	r.printf("%s: at best %.0f events/s", l.name, best)
	return math.Round(best), ctx.Err()
}

func meanAcked(span []bench.Second) (mean float64) {
	for _, s := range span {
		mean += s.AckedPerSecond / float64(len(span))
	}
	return mean
}

// tryTrouble takes a load whose trouble begins after calmSeconds.
func (r *rig) tryTrouble(ctx context.Context, l limit, best float64, strike func(context.Context, *rig) error, changes ...string) error {
	var seconds []bench.Second
	target := bench.Target{EachSecond: func(s bench.Second) { seconds = append(seconds, s) }}
	if r.struck = (trouble{}); strike != nil {
		target.Disturb = func(window context.Context) error { return strike(window, r) }
	}
	report, err := r.onCluster(ctx, l, target, func() {
		residentMiB := r.mostResidentMiB()
		met := r.troubles()
		r.target(met.takeovers <= r.struck.takeovers && met.spells <= r.struck.spells && residentMiB <= overloadedMiB, fmt.Sprint("none for the load, within ", overloadedMiB),
			"%s: %d takeovers and %d spells of being unfit; a node took %.0f MiB at most", l.name, met.takeovers, met.spells, residentMiB)
	}, changes...)
	if err != nil {
		return err
	}
	r.judgeThroughput(l.name, best, seconds)
	behind := secondsBehind(seconds, r.struck.until)
	r.target(behind <= readSeconds, "2 s", "%s: readers were up to %.1f s behind the acks", l.name, behind)
	r.judgeRecovery(l.name, seconds)
	r.printf("%s: producers met %v", l.name, report.Setbacks)
	return report.Err()
}

// mostResidentMiB is the highest peak among the nodes that are running.
func (r *rig) mostResidentMiB() (most float64) {
	for _, node := range r.Running() {
		process, _ := procfs.NewProc(node.Pid())
		status, _ := process.NewStatus() // a node that has gone fails the run anyway
		most = max(most, float64(status.VmHWM)/mebibyte)
	}
	return most
}

func (r *rig) judgeThroughput(name string, best float64, seconds []bench.Second) {
	kept := 1.0
	for end := max(calmSeconds, r.struck.until) + spanSeconds; end <= len(seconds); end++ {
		acked := meanAcked(seconds[end-spanSeconds : end])
		wanted := acked + float64(seconds[end-1].Waiting)/spanSeconds
		kept = min(kept, acked/min(best, wanted))
	}
	r.target(kept >= keptShare, "80%", "%s: in its worst %d s it kept %.0f%% of its best throughput, or of what was wanted", name, spanSeconds, 100*kept)
}

// secondsBehind is the longest that the mean group took to have read as many events as had been acknowledged, counting from some second.
// The calm shows how many groups there are.
func secondsBehind(seconds []bench.Second, from int) (most float64) {
	var acked, read, unread float64
	for _, s := range seconds[:calmSeconds] {
		acked, read = acked+s.AckedPerSecond, read+s.ReadPerSecond
	}
	groups := max(math.Round(read/acked), 1)
	for i, s := range seconds {
		unread += s.AckedPerSecond - s.ReadPerSecond/groups
		behind := 0.0
		for back, left := i, unread; back >= from && left > 0; back-- {
			behind, left = behind+min(left/seconds[back].AckedPerSecond, 1), left-seconds[back].AckedPerSecond
		}
		most = max(most, behind)
	}
	return most
}

// judgeRecovery takes the backlog as cleared once less than a second of it is left for good.
func (r *rig) judgeRecovery(name string, seconds []bench.Second) {
	var p99s []float64
	for _, s := range seconds[:calmSeconds] {
		p99s = append(p99s, float64(s.Ack.P99))
	}
	quiet, rate := slices.Sorted(slices.Values(p99s))[calmSeconds/2], meanAcked(seconds[:calmSeconds])
	var cleared, recovered int
	for i, s := range seconds[calmSeconds:] {
		if float64(s.Waiting) > rate {
			cleared = i + 1
		}
		if s.Ack.P99 == 0 || float64(s.Ack.P99) > recoveredRise*quiet {
			recovered = i + 1
		}
	}
	r.target(recovered <= cleared+recoverySeconds && cleared+watchedSeconds < len(seconds)-calmSeconds, "within 5 s of that",
		"%s: the backlog had cleared after %d s, and ack p99 was back within 1.5 times %.0f ms after %d s", name, cleared, quiet, recovered)
}
