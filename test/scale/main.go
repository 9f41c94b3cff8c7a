// Scale measures, with many processes on one machine, how a cluster follows its size and its load,
// and what producers, connections and nodes cost. It is what "make scale" runs: see docs/scaling.md.
//
// It prints figures beside their targets, and fails if one is missed, once all scenarios have run.
// A wrong answer, a failed append, a crash or a leak fails it at once.
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

var scenarios = map[string]func(context.Context, *rig) error{
	"grow":             growAndShrink,
	"hot":              hotPartitions,
	"churn":            constantChurn,
	"pairs":            twentyMillionPairs,
	"newcomers":        producersComeAndGo,
	"turnover":         producersAreReplaced,
	"connections":      manyConnections,
	"nodes":            manyNodes,
	"linear":           linearThroughput,
	"slow-link":        slowNode(narrowLink),
	"slow-cpu":         slowNode(tenthOfTheCPU),
	"slow-store":       slowNode(farFromTheStore),
	"overload":         overload,
	"reconnect":        reconnect,
	"soak":             soak,
	"quiet-bill":       quietBill,
	"hundredfold":      hundredfold,
	"owner-kill":       ownerKilled,
	"owner-freeze":     ownerFrozen,
	"join-return-stop": joinReturnStop,
	"routes":           compareRoutes,
	"wide":             wideTopic,
}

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
	r := rig{missed: new([]string)}
	pflag.StringVar(&r.binary, "binary", "./driftlog", "the program that runs the store and the nodes")
	pflag.StringVar(&r.logDir, "log-dir", ".cache/scale", "where each cluster leaves a folder with its processes' output")
	pflag.IntSliceVar(&r.sizes, "sizes", nil, `the clusters that "nodes" and "linear" try, in place of their own`)
	pflag.DurationVar(&r.soakTime, "soak-time", time.Hour, `how long "soak" lasts; it runs only when it is named`)
	pflag.BoolVar(&r.verbose, "verbose", false, "show each second of a load, and its whole report")
	pflag.StringArrayVar(&r.overrides, "set", nil, "change a field of a scenario's workload, as FIELD=VALUE")
	pflag.StringVar(&r.role, "role", "", `the only node that the "slow" scenarios strike: owner, member or one-of-five; or the only limit that "overload" meets: requests, bytes or links`)
	pflag.Parse()
	names, all := pflag.Args(), slices.Sorted(maps.Keys(scenarios))
	if len(names) == 0 {
		names = slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == "soak" })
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
