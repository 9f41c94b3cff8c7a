package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"driftlog/internal/tools/bench"
)

// printRow writes a report as the columns of docs/performance/runs.tsv from the fourth on. Its first line names them.
// Requests and memory are those of the node that had the most.
func printRow(out io.Writer, r *bench.Report) error {
	var puts, gets, mebibytes float64
	for _, node := range r.Cost.Nodes {
		requests := node.RequestsPerSecond
		puts = max(puts, requests["put"]+requests["claim"]+requests["list"])
		gets, mebibytes = max(gets, requests["get"]), max(mebibytes, node.PeakResidentMiB)
	}
	unit := cmp.Or(r.R, &bench.Unit{})
	_, err := fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t%.0f\t%.2f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\t%d\t%d\t%.0f\n",
		r.Workload, r.AckedPerSecond, r.Ack.P50, r.Ack.P99, r.DueToRead.P99, unit.Millis, 100*r.AckedWithin1s,
		r.Cost.EventsPerCoreSecond, r.Cost.CoreSecondsPerGBRead, puts, gets, mebibytes, r.Cost.DollarsPerMonth,
		r.Lateness.P99, r.Failed, r.Wrong.Count, r.StartAck.P99)
	return err
}

// record adds a run to the table that --record names. It does so at once, so that no round can be left out for how it went.
func (r *rig) record(nodes, settings string, report *bench.Report) error {
	if r.recordIn == "" {
		return nil
	}
	var row strings.Builder
	fmt.Fprintf(&row, "%s\t%s\t%s\t", nodes, settings, strings.TrimSpace(strings.Join(r.overrides, " ")+" "+r.producers))
	_ = printRow(&row, report) // a Builder takes everything
	table, err := os.OpenFile(r.recordIn, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = table.WriteString(row.String())
	return errors.Join(err, table.Close())
}
