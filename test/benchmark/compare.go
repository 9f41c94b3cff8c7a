package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"text/tabwriter"

	"driftlog/internal/bench"
)

// compare alternates Kafka and Driftlog on the same cores, so that a machine whose speed drifts
// favours neither.
func (r *rig) compare(ctx context.Context, w bench.Workload, rounds int) error {
	if w.Cluster.Nodes < kafkaReplicas {
		return fmt.Errorf("three replicas need three nodes; try SET=cluster.nodes=%d", kafkaReplicas)
	}
	var kafka, driftlog []*bench.Report
	for range rounds {
		theirs, err := r.runKafka(ctx, w)
		if err != nil {
			return fmt.Errorf("on Kafka: %w", err)
		}
		debug.FreeOSMemory()
		ours, err := r.runDriftlog(ctx, w)
		if err != nil {
			return fmt.Errorf("on Driftlog: %w", err)
		}
		debug.FreeOSMemory()
		kafka, driftlog = append(kafka, theirs), append(driftlog, ours)
	}
	out := os.Stdout
	if r.json || r.row {
		out = os.Stderr
	}
	return printComparison(out, w.Name, kafka, driftlog)
}

func printComparison(out io.Writer, workload string, kafka, driftlog []*bench.Report) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nROUND\tSYSTEM\tEVENTS/S\tCORES\tEVENTS/CORE-S\tACK P50 MS\tACK P99 MS\tREAD P99 MS\tFAILED")
	row := func(round int, system string, r *bench.Report) float64 {
		fmt.Fprintf(table, "%d\t%s\t%.0f\t%.2f\t%.0f\t%.1f\t%.1f\t%.1f\t%d\n", round+1, system,
			r.AckedPerSecond, r.Cost.Cores, r.Cost.EventsPerCoreSecond, r.Ack.P50, r.Ack.P99, r.DueToRead.P99, r.Failed)
		return r.Cost.EventsPerCoreSecond / float64(len(kafka))
	}
	var theirs, ours float64
	for round := range kafka {
		theirs += row(round, "Kafka", kafka[round])
		ours += row(round, "Driftlog", driftlog[round])
	}
	fmt.Fprintf(table, "%s: Driftlog %.0f and Kafka %.0f events per core-second, %.2f times\n", workload, ours, theirs, ours/theirs)
	return table.Flush()
}
