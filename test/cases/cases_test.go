//go:build cases

// Package cases shows open bugs on real processes, with a script for each. A script exits with 1 and prints WRONG if it has met its bug,
// with 0 if it has not, and with 2 if it never reached the state that it tests. CONTROL=1 leaves out its trigger.
//
// When a bug is fixed, a test in CI takes the place of its script.
package cases

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftlog/test/known"
)

const (
	limit = 10 * time.Minute
	// Each script has a network of its own, and so may use fixed ports and a firewall. It is the first process there, so all others end with it.
	isolated = `ip link set lo up && exec "$@"`
)

// byChance are the bugs whose scripts depend on timing, and so may pass.
var byChance = map[string]bool{
	"aiokafka-sees-no-commits": true, "audit-outage-stalls-appends": true,
	"kafkajs-door-move-fails-transaction": true, "retried-commit-lands-last": true, "sarama-txn-out-of-retries": true,
}

func TestEachCaseStillShowsItsBug(t *testing.T) {
	lib, err := filepath.Abs("lib")
	if err != nil {
		t.Fatal(err)
	}
	scripts, _ := filepath.Glob("*.py") // the pattern is sound
	for _, script := range scripts {
		bug := strings.ReplaceAll(strings.TrimSuffix(script, ".py"), "_", "-")
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			run := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", isolated, "sh", "python3", script, os.Getenv("BINARY"))
			run.Env = append(os.Environ(), "PYTHONPATH="+lib, "PYTHONDONTWRITEBYTECODE=1", "CASE_DIR="+t.TempDir(), "AWS_EC2_METADATA_DISABLED=true")
			output, err := run.CombinedOutput()
			if os.Getenv("CONTROL") == "" {
				if !byChance[bug] {
					known.Expect(t, bug)
				}
				if _, seen, met := strings.Cut(string(output), "WRONG: "); met && run.ProcessState.ExitCode() == 1 {
					seen, _, _ = strings.Cut(seen, "\n")
					known.Shows(t, bug, "%s", seen)
					return
				}
			}
			if err != nil {
				t.Errorf("%v:\n%s", err, output)
			}
		})
	}
}
