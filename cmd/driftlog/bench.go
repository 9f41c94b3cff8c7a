package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/cli"
)

const benchHelp = `Put a load on any cluster that speaks Kafka's protocol, time it, and check every event.

It makes a topic of its own and deletes it afterwards. Progress goes to standard error. It exits
with 1 if the cluster gave a wrong answer or an append failed. docs/benchmarks.md explains the
report, and how to write a workload. These are built in:
`

type benchFlags struct {
	*clientFlags
	workload              string
	overrides, metrics    []string
	probeBrokers          []string
	pids                  []int
	share, start, outcome string
	bucket                bucketFlags
}

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster, and check its answers",
		Long:  benchHelp + describeWorkloads(),
		Example: `  driftlog bench
  driftlog bench --workload baseline --set rate=20000 --set duration=1m --json`,
		Args: cobra.NoArgs,
	}
	f := benchFlags{clientFlags: addClientFlags(cmd)}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVarP(&f.workload, "workload", "w", "smoke", "a workload's name, or a file")
	flags.StringArrayVar(&f.overrides, "set", nil, "change a field of the workload, as FIELD=VALUE (repeatable)")
	f.bucket.add(flags, "the nodes' store, to measure R with bare puts under bench/")
	flags.StringSliceVar(&f.metrics, "metrics", nil, "the nodes' --http addresses, for their CPU, memory and store requests")
	flags.IntSliceVar(&f.pids, "pids", nil, "other brokers' process ids on this machine, for their CPU and memory")
	flags.StringSliceVar(&f.probeBrokers, "probe-brokers", nil, "where a workload's probes read, if --brokers is a door for producers alone")
	flags.StringVar(&f.share, "share", "", "be one of many processes, as INDEX/COUNT from 0; needs --start and --outcome")
	flags.StringVar(&f.start, "start", "", "when all shares start the load, such as 2030-01-02T15:04:05Z")
	flags.StringVar(&f.outcome, "outcome", "", "the file for what this share saw, for \"driftlog bench merge\"")
	cmd.AddCommand(benchMergeCommand(f.Printer))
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
	target := bench.Target{Brokers: f.brokers, ProbeBrokers: f.probeBrokers, Meters: f.meters(), Progress: cmd.ErrOrStderr()}
	if target.Security, err = f.security.options(); err != nil {
		return err
	}
	if f.share != "" {
		var outcome *os.File
		if target.Share, outcome, err = f.openShare(); err != nil {
			return err
		}
		defer outcome.Close()
	}
	if f.bucket.given() {
		if target.Store, err = f.bucket.open(ctx); err != nil {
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
	return cmp.Or(report.Write(cmd.OutOrStdout(), f.JSON), report.Err())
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

func (f *benchFlags) openShare() (share bench.Share, outcome *os.File, err error) {
	if _, err := fmt.Sscanf(f.share, "%d/%d", &share.Index, &share.Of); err != nil || share.Index < 0 || share.Index >= share.Of {
		return share, nil, fmt.Errorf("--share %s: want INDEX/COUNT, such as 0/4 to 3/4", f.share)
	}
	if share.Start, err = time.Parse(time.RFC3339, f.start); err != nil {
		return share, nil, fmt.Errorf("--start: want a time that leaves all shares room to connect: %w", err)
	}
	if outcome, err = os.Create(f.outcome); err != nil {
		return share, nil, fmt.Errorf("--outcome: %w", err)
	}
	share.Outcome = outcome
	return share, outcome, nil
}

func benchMergeCommand(out *cli.Printer) *cobra.Command {
	return &cobra.Command{
		Use:   "merge OUTCOME...",
		Short: "Join the shares of a run from many machines, and check every group's reads against all acks",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var files []io.Reader
			for _, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				files = append(files, file)
			}
			report, err := bench.Merge(files)
			if err != nil {
				return err
			}
			return cmp.Or(report.Write(cmd.OutOrStdout(), out.JSON), report.Err())
		},
	}
}
