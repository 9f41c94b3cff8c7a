package main

import (
	"os"
	"strings"
	"testing"

	"driftlog/internal/tools/localcluster"
)

// asProgram in the environment makes the test binary act as driftlog, so that no test has to build it.
const asProgram = "RUN_AS_DRIFTLOG"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// startNodes starts two nodes on a store with no latency, and returns their Kafka addresses.
func startNodes(t *testing.T) string {
	program := localcluster.Options{Env: []string{asProgram + "=1"}}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Dir: t.TempDir(), Nodes: 2, InMemory: true, Node: program, Store: program,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	return strings.Join(cluster.Brokers(), ",")
}
