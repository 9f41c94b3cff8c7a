package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"text/tabwriter"

	"driftlog/internal/tools/bench"
)

const kafkaName = "Kafka 4.4"

// A side is one system with one set of settings, and how it did in each round.
type side struct {
	name, settings string
	rounds         []*bench.Report
}

// compare runs Kafka with each of the settings and then Driftlog, round after round on the same cores, so that a machine
// whose speed drifts favours neither. A run that failed appends or lost readers is recorded like any other, and the rest go on.
func (r *rig) compare(ctx context.Context, w bench.Workload, rounds int, kafkaSettings []string) (failures error) {
	if w.Cluster.Nodes < kafkaReplicas {
		return fmt.Errorf("three replicas need three nodes; try SET=cluster.nodes=%d", kafkaReplicas)
	}
	var sides []*side
	for _, settings := range kafkaSettings {
		sides = append(sides, &side{name: kafkaName, settings: settings})
	}
	sides = append(sides, &side{name: r.commit, settings: r.nodeFlags})
	for range rounds {
		for _, s := range sides {
			fmt.Fprintln(os.Stderr, "now", s.name, s.settings)
			report, err := r.runSide(ctx, w, s)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("on %s %s: %w", s.name, s.settings, err))
			}
			if report == nil {
				return failures
			}
			s.rounds = append(s.rounds, report)
			failures = errors.Join(failures, r.record(s.name, s.settings, report))
			debug.FreeOSMemory()
		}
	}
	out := os.Stdout
	if r.json || r.row {
		out = os.Stderr
	}
	return errors.Join(failures, printComparison(out, w.Name, sides))
}

func (r *rig) runSide(ctx context.Context, w bench.Workload, s *side) (*bench.Report, error) {
	if s.name == kafkaName {
		return r.runKafka(ctx, w, s.settings)
	}
	return r.runDriftlog(ctx, w)
}

// eventsPerCoreSecond is the mean of the rounds, or 0 if any went wrong: readers that fall behind save their brokers work.
func (s *side) eventsPerCoreSecond() (mean float64) {
	for _, r := range s.rounds {
		if r.Err() != nil {
			return 0
		}
		mean += r.Cost.EventsPerCoreSecond / float64(len(s.rounds))
	}
	return mean
}

// printComparison ends by holding Driftlog, the last side, against the best of Kafka's.
func printComparison(out io.Writer, workload string, sides []*side) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSYSTEM\tROUND\tEVENTS/S\tCORES\tEVENTS/CORE-S\tACK P50 MS\tACK P99 MS\tREAD P99 MS\tFAILED\tWRONG\tSETTINGS")
	best, ours := sides[0], sides[len(sides)-1]
	for _, s := range sides {
		for round, r := range s.rounds {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.2f\t%.0f\t%.1f\t%.1f\t%.1f\t%d\t%d\t%s\n", s.name, round+1, r.AckedPerSecond,
				r.Cost.Cores, r.Cost.EventsPerCoreSecond, r.Ack.P50, r.Ack.P99, r.DueToRead.P99, r.Failed, r.Wrong.Count, s.settings)
		}
		if s != ours && s.eventsPerCoreSecond() > best.eventsPerCoreSecond() {
			best = s
		}
	}
	fmt.Fprintf(table, "%s: Driftlog %.0f and Kafka %.0f events per core-second (with %s), %.2f times\n", workload, ours.eventsPerCoreSecond(),
		best.eventsPerCoreSecond(), cmp.Or(best.settings, "server.properties"), ours.eventsPerCoreSecond()/best.eventsPerCoreSecond())
	return table.Flush()
}
