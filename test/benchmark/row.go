package main

import (
	"cmp"
	"fmt"
	"io"

	"driftlog/internal/bench"
)

// printRow writes a report as one line of docs/performance/runs.tsv, whose first line names the columns.
// Requests and memory are those of the node that had the most.
func printRow(out io.Writer, r *bench.Report) error {
	var puts, gets, mebibytes float64
	for _, node := range r.Cost.Nodes {
		requests := node.RequestsPerSecond
		puts = max(puts, requests["put"]+requests["claim"]+requests["list"])
		gets, mebibytes = max(gets, requests["get"]), max(mebibytes, node.PeakResidentMiB)
	}
	unit := cmp.Or(r.R, &bench.Unit{})
	_, err := fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t%.0f\t%.2f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\t%d\t%d\n",
		r.Workload, r.AckedPerSecond, r.Ack.P50, r.Ack.P99, r.DueToRead.P99, unit.Millis, 100*r.AckedWithin1s,
		r.Cost.EventsPerCoreSecond, r.Cost.CoreSecondsPerGBRead, puts, gets, mebibytes, r.Cost.DollarsPerMonth,
		r.Lateness.P99, r.Failed, r.Wrong.Count)
	return err
}
