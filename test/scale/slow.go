package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/network"
)

const (
	slowNodes = 5
	// A node is slow for slowFor, which spans several of its tries at coming back, and then sound for soundFor.
	slowAfter, slowFor, soundFor = 15 * time.Second, 60 * time.Second, 45 * time.Second
	// The ack p99 of every second must be within slowRise of the quiet one, from slowRecovery on.
	slowRecovery, slowRise = 15 * time.Second, 1.5
	handOverMillis         = 500
	// narrowBytesPerSecond is 60 Mbit/s, a tenth of what the machines of the first run at full size had.
	narrowBytesPerSecond = 7_500_000
	// A node with a tenth of its CPU runs for crawlRun, and is then stopped nine times as long.
	crawlRun = 10 * time.Millisecond
)

// A slowness lasts until its context ends.
type slowness func(ctx context.Context, r *rig, links *network.Network, victim *localcluster.Node) error

func narrowLink(ctx context.Context, _ *rig, links *network.Network, victim *localcluster.Node) error {
	defer links.Narrow(victim.Name, narrowBytesPerSecond)()
	<-ctx.Done()
	return nil
}

func tenthOfTheCPU(ctx context.Context, _ *rig, _ *network.Network, victim *localcluster.Node) error {
	for sleep(ctx, crawlRun) {
		victim.Pause()
		time.Sleep(9 * crawlRun)
		victim.Resume()
	}
	return nil
}

func farFromTheStore(ctx context.Context, r *rig, _ *network.Network, victim *localcluster.Node) error {
	err := r.Admin.SetFaults(ctx, victim.Name, localstore.Faults{Delay: localstore.Span{Min: time.Second, Max: time.Second}})
	<-ctx.Done()
	return errors.Join(err, r.Admin.SetFaults(context.WithoutCancel(ctx), victim.Name, localstore.Faults{}))
}

// slowNode strikes each kind of node that a cluster has, in a cluster of its own.
func slowNode(strike slowness) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) error {
		for _, role := range []slowRole{{"owner", 1, nil}, {"member", 0, nil}, {"one-of-five", 1, []string{"--lane-load=0"}}} {
			if r.role != "" && r.role != role.name {
				continue
			}
			err := r.slowOne(ctx, role, strike)
			if r.stop(); err != nil {
				return fmt.Errorf("%s: %w", role.name, err)
			}
		}
		return nil
	}
}

// A slowRole is a node that owns so many lanes, in a cluster with some flags.
type slowRole struct {
	name  string
	lanes float64
	flags []string
}

func (r *rig) slowOne(ctx context.Context, role slowRole, strike slowness) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var links network.Network
	brokers, err := r.startBehindProxies(ctx, &links, role.flags)
	if err != nil {
		return err
	}
	w, err := loadWorkload("baseline", shortTimeouts[0], "rate=10000", "producers=16", "partitions=128", fmt.Sprint("duration=", slowAfter+slowFor+soundFor))
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var p99s []float64 // of each second of the measured window
	target := bench.Target{Brokers: brokers, EachSecond: func(s bench.Second) {
		mu.Lock()
		defer mu.Unlock()
		p99s = append(p99s, float64(s.Ack.P99))
	}}
	if r.verbose {
		target.Progress = os.Stdout
	}
	var victim *localcluster.Node
	target.Disturb = func(window context.Context) error {
		sleep(window, slowAfter)
		i := slices.IndexFunc(r.Nodes(), func(n *localcluster.Node) bool { return scrape(n).sum("driftlog_lanes_owned") == role.lanes })
		if i < 0 {
			return errors.New("no node has that role")
		}
		victim = r.Nodes()[i]
		slow, cancel := context.WithTimeout(window, slowFor)
		defer cancel()
		if r.verbose {
			go r.showDelays(slow, victim)
		}
		return strike(slow, r, &links, victim)
	}
	report, err := bench.Run(ctx, w, target)
	if err != nil {
		return err
	}
	r.judgeSlowness(role.name, p99s)
	unfit := r.sum("driftlog_unfit")
	r.target(unfit == 0, "none", "%s: %v after %s was sound again, %.0f nodes were unfit", role.name, soundFor, victim.Name, unfit)
	return report.Err()
}

func (r *rig) showDelays(ctx context.Context, victim *localcluster.Node) {
	for nodes := r.Nodes(); sleep(ctx, time.Second); {
		line, sound := "delays in ms, beside a sound node's:", nodes[(slices.Index(nodes, victim)+1)%len(nodes)]
		own, other := scrape(victim), scrape(sound)
		for _, of := range []string{"stalled", "link", "put", "append"} {
			series := fmt.Sprintf("driftlog_delay_seconds{of=%q}", of)
			line += fmt.Sprintf("  %s %.0f (%.0f)", of, 1000*own.sum(series), 1000*other.sum(series))
		}
		r.printf("%s", line)
	}
}

// judgeSlowness takes the median second before the fault as quiet. A second with no ack is late. Once the node is
// sound it may be handed a lane, for which its partitions are allowed a stall.
func (r *rig) judgeSlowness(role string, p99s []float64) {
	before := int(slowAfter / time.Second)
	end := before + int(slowFor/time.Second)
	quiet, since, sound := slices.Sorted(slices.Values(p99s[:before]))[before/2], p99s[before:end], slices.Max(p99s[end:])
	var late []int
	for second, p99 := range since {
		if p99 == 0 || p99 > slowRise*quiet {
			late = append(late, second+1)
		}
	}
	after := since[slowRecovery/time.Second:]
	r.target(len(late) == 0 || late[len(late)-1] <= int(slowRecovery/time.Second), "none after 15 s",
		"%s: ack p99 was %.0f ms, at worst %.0f, and from 15 s on at most %.0f; the seconds over 1.5 times were %v",
		role, quiet, slices.Max(since), slices.Max(after), late)
	r.target(sound <= quiet+handOverMillis, "0.5 s more", "%s: as it came back, at most %.0f ms", role, sound)
}

// startBehindProxies makes all that a node sends or gets, to clients, peers and the store, pass one place where it can be narrowed.
func (r *rig) startBehindProxies(ctx context.Context, links *network.Network, flags []string) (brokers []string, err error) {
	if err := r.startStore(ctx, nil, localcluster.Options{Flags: append([]string{"--memory", "1GiB"}, flags...), Env: []string{"GOMAXPROCS=2"}}); err != nil {
		return nil, err
	}
	listen := func(party, target string, caller func(net.Conn) string) (address string) {
		address, failure := r.FreeAddress()
		if err = errors.Join(err, failure); err != nil {
			return ""
		}
		var proxy net.Listener
		if proxy, err = links.Listen(ctx, network.Proxy{Party: party, Address: address, Target: func() string { return target }, Caller: caller}); err == nil {
			context.AfterFunc(ctx, func() { proxy.Close() })
		}
		return address
	}
	cluster := r.Cluster
	callingNode := func(conn net.Conn) string {
		for _, node := range cluster.Running() {
			if pid, _ := network.DialledBy(conn, []int{node.Pid()}); pid != 0 {
				return node.Name
			}
		}
		return ""
	}
	for range slowNodes {
		node, failure := r.NewNode()
		if failure != nil {
			return nil, failure
		}
		kafka := listen(node.Name, node.KafkaAddr, func(net.Conn) string { return network.Clients })
		store := listen("store", strings.TrimPrefix(r.StoreEndpoint, "http://"), func(net.Conn) string { return node.Name })
		node.Flags = append(slices.Clone(node.Flags),
			"--advertise", kafka, "--peer-advertise", listen(node.Name, node.PeerAddr, callingNode), "--s3-endpoint", "http://"+store)
		brokers = append(brokers, kafka)
	}
	if err != nil {
		return nil, err
	}
	return brokers, r.startNodes(ctx)
}
