// Benchmark starts a cluster of the shape that a workload describes, on this machine, and runs the
// workload on it. It is what "make bench" and "make bench-kafka" run: see docs/benchmarks.md.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

	"driftlog/internal/tools/bench"
)

// A rig is the machine and the programs that clusters are made of.
type rig struct {
	binary, nodeBinary, nodeFlags string
	kafkaLibs, kafkaDir           string
	logDir, recordIn, commit      string
	producers                     string
	overrides                     []string
	json, row                     bool
	cores                         corePlan
	security                      security
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "benchmark:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	var r rig
	name := pflag.String("workload", "smoke", "a workload's name, or a file")
	pflag.StringArrayVar(&r.overrides, "set", nil, "change a field of the workload, as FIELD=VALUE")
	rounds := pflag.Int("rounds", 2, "how often each side of a comparison runs")
	pflag.StringVar(&r.binary, "binary", "./driftlog", "the program that runs the store and the nodes")
	pflag.StringVar(&r.nodeBinary, "node-binary", "", "another program for the nodes, such as an old commit's")
	pflag.StringVar(&r.nodeFlags, "node-flags", "", "flags for every node, after the workload's")
	pflag.StringVar(&r.producers, "producers", "", "java or librdkafka in place of franz-go, and then any NAME=VALUE of that library's")
	pflag.StringVar(&r.kafkaLibs, "kafka-libs", "", "compare with the Apache Kafka whose jars are in this folder")
	kafkaSettings := pflag.StringArray("kafka-settings", []string{""}, "brokers' NAME=VALUE and Java's -FLAG, apart by spaces; each round runs Kafka once for each use of this")
	sweep := pflag.Bool("sweep", false, "take those from each line of test/benchmark/kafka/sweep")
	pflag.StringVar(&r.recordIn, "record", "", "add each run of a comparison to this table")
	pflag.StringVar(&r.commit, "commit", "Driftlog", "what that table calls the nodes")
	pflag.StringVar(&r.kafkaDir, "kafka-dir", "/dev/shm", "where Kafka keeps its logs: a tmpfs")
	pflag.StringVar(&r.logDir, "log-dir", ".cache/bench", "where each run leaves a folder with its processes' output")
	pflag.BoolVar(&r.json, "json", false, "print each report as a line of JSON")
	pflag.BoolVar(&r.row, "row", false, "print each report as a row of a table")
	pflag.Parse()

	w, err := bench.LoadWorkload(*name, r.overrides...)
	if err != nil {
		return err
	}
	if r.cores, err = reserveCores(w.Cluster); err != nil {
		return err
	}
	bench.SpareTheCollector()
	if r.kafkaLibs != "" {
		if *sweep {
			*kafkaSettings = sweptSettings()
		}
		return r.compare(ctx, w, *rounds, *kafkaSettings)
	}
	_, err = r.runDriftlog(ctx, w)
	return err
}

// newLogDir makes the folder for one run's output.
func (r *rig) newLogDir(name string) (string, error) {
	if err := os.MkdirAll(r.logDir, 0o755); err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(r.logDir, name+"-")
	fmt.Fprintln(os.Stderr, "logs are in", dir)
	return dir, err
}

// measure runs the workload on nodes that are up, and prints the report.
func (r *rig) measure(ctx context.Context, w bench.Workload, target bench.Target, nodes nodeSet) (*bench.Report, error) {
	target.Progress = os.Stderr
	if r.producers != "" {
		library, err := newLibrary(strings.Fields(r.producers), target.Brokers, r.security.caFile, w)
		if err != nil {
			return nil, err
		}
		target.NewProducer = library.newProducer
	}
	var killed int
	if at := w.Cluster.KillBusiestAt; at > 0 {
		target.Disturb = func(window context.Context) (err error) {
			killed, err = nodes.killBusiest(window, at)
			return err
		}
	}
	run := bench.Run
	if w.ReadingShares > 0 {
		run = r.runApart
	}
	report, err := run(ctx, w, target)
	crash := nodes.crashed(killed)
	if err != nil {
		return nil, cmp.Or(crash, err)
	}
	return report, cmp.Or(r.print(report), crash, report.Err())
}

func (r *rig) print(report *bench.Report) error {
	if r.row {
		return printRow(os.Stdout, report)
	}
	return report.Write(os.Stdout, r.json)
}
