package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"driftlog/internal/bench"
	"driftlog/internal/store"
)

func init() { commands = append(commands, benchCommand) }

const benchHelp = `Put a load on any cluster that speaks Kafka's protocol, time it, and check every event.

It makes a topic of its own and deletes it afterwards. Progress goes to standard error. It exits
with 1 if the cluster gave a wrong answer. docs/benchmarks.md explains the report, and how to write
a workload. These are built in:
`

type benchFlags struct {
	*clientFlags
	workload, storeURL string
	overrides, metrics []string
	pids               []int
	stockClients       bool
	storeOptions       store.OpenOptions
}

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster, and check its answers",
		Long:  benchHelp + describeWorkloads(),
		Example: `  driftlog bench
  driftlog bench --workload baseline --set rate=20000 --set duration=1m --json`,
		Args: needArgs(cobra.NoArgs),
	}
	f := benchFlags{clientFlags: addClientFlags(cmd)}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVarP(&f.workload, "workload", "w", "smoke", "a workload's name, or a file")
	flags.StringArrayVar(&f.overrides, "set", nil, "change a field of the workload, as FIELD=VALUE (repeatable)")
	flags.BoolVar(&f.stockClients, "stock-clients", false, "use franz-go's own timeouts, not the recommended ones")
	flags.StringVar(&f.storeURL, "store", "", "the nodes' store, to measure R with bare puts under bench/")
	flags.StringVar(&f.storeOptions.S3Endpoint, "s3-endpoint", "", "the store's endpoint, if it is not Amazon's")
	flags.StringSliceVar(&f.metrics, "metrics", nil, "the nodes' --http addresses, for their CPU, memory and store requests")
	flags.IntSliceVar(&f.pids, "pids", nil, "other brokers' process ids on this machine, for their CPU and memory")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.run(cmd) }
	return cmd
}

func describeWorkloads() string {
	var text strings.Builder
	for _, name := range bench.WorkloadNames() {
		w, _ := bench.LoadWorkload(name) // a test loads them all
		fmt.Fprintf(&text, "\n  %-13s %s", name, w.About)
	}
	return text.String()
}

func (f *benchFlags) run(cmd *cobra.Command) error {
	ctx := cmd.Context()
	w, err := bench.LoadWorkload(f.workload, f.overrides...)
	if err != nil {
		return err
	}
	w.StockClients = w.StockClients || f.stockClients
	target := bench.Target{Brokers: f.brokers, Meters: f.meters(), Progress: cmd.ErrOrStderr()}
	if target.Security, err = f.security.options(); err != nil {
		return err
	}
	if f.storeURL != "" {
		if target.Store, err = store.Open(ctx, f.storeURL, f.storeOptions); err != nil {
			return err
		}
	}
	client, err := f.connect(ctx)
	if err != nil {
		return err
	}
	client.Close()

	bench.SpareTheCollector()
	report, err := bench.Run(ctx, w, target)
	if err != nil {
		return err
	}
	return cmp.Or(report.Write(cmd.OutOrStdout(), f.json), report.Err())
}

func (f *benchFlags) meters() (meters []bench.Meter) {
	for _, address := range f.metrics {
		meters = append(meters, bench.MetricsMeter(address))
	}
	for _, pid := range f.pids {
		meters = append(meters, bench.ProcessMeter(pid))
	}
	return meters
}
