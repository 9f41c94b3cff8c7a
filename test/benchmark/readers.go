package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/bench"
)

// The shares of a run cannot tell each other that they are ready, so they are given this long to
// connect, and more for each producer.
const setupTime, setupTimePerProducer = 5 * time.Second, 5 * time.Millisecond

// runApart runs the producers in this process and the groups in others. Readers make gigabytes of
// garbage a second, and collecting it beside the producers would make their events late.
func (r *rig) runApart(ctx context.Context, w bench.Workload, target bench.Target) (*bench.Report, error) {
	dir, err := os.MkdirTemp("", "driftlog-readers-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	workload := filepath.Join(dir, "workload.yaml")
	if err := writeYAML(workload, w); err != nil {
		return nil, err
	}
	start := time.Now().Add(setupTime + setupTimePerProducer*time.Duration(w.Producers))
	outcomes := make([]io.Reader, 1+w.ReadingShares)

	shares, ctx := errgroup.WithContext(ctx)
	shares.Go(func() error {
		var outcome bytes.Buffer
		outcomes[0], target.Share = &outcome, bench.Share{Of: len(outcomes), Start: start, Outcome: &outcome}
		_, err := bench.Run(ctx, w, target)
		return err
	})
	for i := 1; i < len(outcomes); i++ {
		file := filepath.Join(dir, fmt.Sprint(i))
		reader := exec.CommandContext(ctx, r.binary, "bench", "--workload", workload,
			"--brokers", strings.Join(target.Brokers, ","), "--start", start.Format(time.RFC3339Nano),
			"--share", fmt.Sprintf("%d/%d", i, len(outcomes)), "--outcome", file)
		reader.Args = append(reader.Args, r.security.benchFlags...)
		shares.Go(func() (err error) {
			outcomes[i], err = outcomeOf(reader, file)
			return err
		})
	}
	if err := shares.Wait(); err != nil {
		return nil, err
	}
	return bench.Merge(outcomes)
}

func writeYAML(file string, w bench.Workload) error {
	text, err := yaml.Marshal(w)
	if err != nil {
		return err
	}
	return os.WriteFile(file, text, 0o644)
}

// outcomeOf runs a share. One that saw a wrong answer fails, but leaves an outcome that says so.
func outcomeOf(share *exec.Cmd, file string) (io.Reader, error) {
	output, failure := share.CombinedOutput()
	outcome, err := os.ReadFile(file)
	if err != nil || len(outcome) == 0 {
		return nil, fmt.Errorf("a reading share left no outcome (%v): %s", failure, output)
	}
	return bytes.NewReader(outcome), nil
}
