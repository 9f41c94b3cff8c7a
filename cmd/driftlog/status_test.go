package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

func TestStatusTellsWhatMetadataHides(t *testing.T) {
	t.Parallel()
	program := localcluster.Options{Env: []string{asProgram + "=1"}}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Dir: t.TempDir(), Nodes: 1, InMemory: true, Node: program, Store: program})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	defer cluster.KillNodes()
	s := shell{t, cluster.Brokers()[0]}
	s.comesToPrint("status", fmt.Sprintf("Write version: %d.", format.Newest))
	s.run("topic create payments -p 4")

	twin, err := cluster.NewNode()
	if err == nil {
		twin.Flags = append(twin.Flags, "--advertise", s.brokers)
		err = twin.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	comesToSay := func(want string) {
		t.Helper()
		for deadline := time.Now().Add(commandTimeout); ; time.Sleep(10 * time.Millisecond) {
			var said strings.Builder
			_, err := s.tryWith(&said, "", "status")
			if fmt.Fprint(&said, "error: ", err); strings.Contains(said.String(), want) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("status says %q, want %q in it", &said, want)
			}
		}
	}
	comesToSay("2 nodes advertise " + s.brokers)
	s.comesToPrint("status", "Nodes: 2.")

	cluster.Store.Kill()
	comesToSay("error: lanes [0")
}
