// Scale measures, with many processes on one machine, how a cluster follows its size and its load,
// and what producers, connections and nodes cost. It is what "make scale" runs: see docs/benchmarks.md.
//
// It prints figures beside their targets, and fails if one is missed that is no known miss, once all scenarios have run.
// A wrong answer, a failed append, a crash or a leak fails it at once.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

var scenarios = map[string]func(context.Context, *rig) error{
	"grow":             bothWays(growAndShrink),
	"hot":              bothWays(hotPartitions),
	"churn":            fromOneCrew(constantChurn),
	"pairs":            bothWays(twentyMillionPairs),
	"newcomers":        producersComeAndGo,
	"turnover":         producersAreReplaced,
	"connections":      manyConnections,
	"nodes":            bothWays(manyNodes),
	"linear":           linearThroughput,
	"slow-link":        fromOneCrew(slowNode(narrowLink)),
	"slow-cpu":         fromOneCrew(slowNode(tenthOfTheCPU)),
	"slow-store":       fromOneCrew(slowNode(farFromTheStore)),
	"slow-for-all":     bothWays(storeSlowForAll),
	"overload":         overload(hastyClients, nil, 2),
	"overload-stock":   overload(stockClients, nil, 2, 5),
	"overload-tenfold": overload(stockClients, nil, 10),
	"overload-kill":    overload(stockClients, killAnOwner, 2),
	"overload-outage":  afterAnOutage,
	"reconnect":        reconnect(hastyClients),
	"reconnect-stock":  reconnect(stockClients),
	"sudden":           suddenLoad(false),
	"sudden-restart":   suddenLoad(true),
	"sudden-quiet":     suddenLoadAfterQuiet,
	"store-away":       storeAway,
	"kestrel":          strictKestrel.run,
	"kestrel-eased":    easedKestrel.run,
	"kestrel-crew":     fromOneCrew(kestrelCrew),
	"kestrel-small":    smallFailures.run,
	"kestrel-starved":  smallStarved.run,
	"kestrel-narrow":   smallNarrow.run,
	"logins":           manyLogins,
	"noisy-neighbour":  noisyNeighbour,
	"compaction":       compactedTable,
	"soak":             soak,
	"quiet-bill":       quietBill,
	"hundredfold":      hundredfold,
	"heirs":            heirs,
	"owner-kill":       fromOneCrew(ownerKilled),
	"owner-freeze":     fromOneCrew(ownerFrozen),
	"join-return-stop": fromOneCrew(joinReturnStop),
	"routes":           fromOneCrew(compareRoutes),
	"wide":             bothWays(wideTopic),
}

// bothWays runs a scenario with the settings that users get, and then with a lane for each node.
func bothWays(scenario func(context.Context, *rig) error) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) (err error) {
		for _, lanes := range []string{"default", "each"} {
			if r.onlyLanes != "" && r.onlyLanes != lanes {
				continue
			}
			way := *r
			way.scenario, way.laneEach = r.scenario+"-"+lanes, lanes == "each"
			if failure := scenario(ctx, &way); failure != nil {
				err = errors.Join(err, fmt.Errorf("--lanes %s: %w", lanes, failure))
			}
			way.stop()
		}
		return err
	}
}

// fromOneCrew is for a scenario that is about members, which a small cluster has only while it is quiet.
// Its clusters begin with one lane, and open another for each 80 MiB/s unless it gives --lane-load.
func fromOneCrew(scenario func(context.Context, *rig) error) func(context.Context, *rig) error {
	return func(ctx context.Context, r *rig) error {
		r.env = []string{"DRIFTLOG_FIRST_LANES=1", "DRIFTLOG_LANE_LOAD=80MiB"}
		defer func() { r.env = nil }()
		return scenario(ctx, r)
	}
}

func needsHosts(scenario string) bool { return strings.HasPrefix(scenario, "kestrel") }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "scale:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	r := rig{misses: new(misses)}
	pflag.StringVar(&r.binary, "binary", "./driftlog", "the program that runs the store and the nodes")
	pflag.StringVar(&r.nodeBinary, "node-binary", "", "another program for the nodes alone, such as an older release")
	pflag.StringVar(&r.oldBinary, "old-binary", "", `release 0.1, which "sudden", "sudden-restart" and "store-away" run first and are judged against`)
	pflag.Float64SliceVar(&r.floods, "times", nil, `how many times its capacity the "overload" scenarios offer a cluster, in place of their own`)
	pflag.Float64Var(&r.best, "best", 0, `that capacity in events a second, in place of a search for it; give --role too`)
	pflag.StringVar(&r.logDir, "log-dir", ".cache/scale", "where each cluster leaves a folder with its processes' output")
	pflag.IntSliceVar(&r.sizes, "sizes", nil, `the clusters that "nodes", "linear" and "kestrel" try, the MiB of a node in "store-away", the clients of "logins" or the partitions of "compaction", in place of their own`)
	pflag.DurationVar(&r.soakTime, "soak-time", time.Hour, `how long "soak" lasts; it runs only when it is named`)
	pflag.Uint64Var(&r.seed, "seed", 1, `the times and victims of the faults in "kestrel-small", "kestrel-starved" and "kestrel-narrow"`)
	pflag.IntVar(&r.zones.count, "zones", 0, `deal the nodes and readers of those three into so many zones, and count the bytes between them`)
	pflag.BoolVar(&r.zones.producersInside, "producers-inside", false, `deal the producers into the zones too`)
	pflag.BoolVar(&r.zones.loseOne, "lose-zone", false, `in place of their failures, cut off all nodes of the zone that the seed picks`)
	pflag.BoolVar(&r.door, "door", false, `send the clients of "overload", "reconnect", "sudden", "store-away" and "logins" through a door`)
	pflag.BoolVar(&r.verbose, "verbose", false, "show each second of a load, and its whole report")
	pflag.StringArrayVar(&r.overrides, "set", nil, "change a field of a scenario's workload, as FIELD=VALUE")
	pflag.StringVar(&r.role, "role", "", `the only node that the "slow" scenarios strike: owner, member or one-of-five; the only limit that "overload" meets: requests, bytes or links; or the only trouble of "slow-for-all"`)
	pflag.StringVar(&r.onlyLanes, "lanes", "", `for the scenarios that run with default settings and then with a lane a node, only one of those: default or each`)
	pflag.Parse()
	if !slices.Contains([]string{"", "default", "each"}, r.onlyLanes) {
		return errors.New("--lanes is default or each")
	}
	if (r.zones.loseOne || r.zones.producersInside) && r.zones.count <= 0 {
		return errors.New("--lose-zone and --producers-inside need --zones")
	}
	names, all := pflag.Args(), slices.Sorted(maps.Keys(scenarios))
	if len(names) == 0 {
		names = slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == "soak" || needsHosts(name) })
	}
	if slices.ContainsFunc(names, needsHosts) {
		if err := enterOwnNetwork(ctx); err != nil {
			return fmt.Errorf("kestrel needs Linux's network namespaces: %w", err)
		}
	}
	for _, name := range names {
		if scenarios[name] == nil {
			return fmt.Errorf("no scenario %q; there are %v", name, all)
		}
		r.scenario = name
		err := scenarios[name](ctx, &r)
		if r.stop(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return r.verdict()
}
