//go:build clients

package clients

import (
	"os/exec"
	"testing"

	"driftlog/internal/tools/localcluster"
)

func TestBoto3UsesTheLocalStoreUnchanged(t *testing.T) {
	t.Parallel()
	dir, err := install("python")
	if err != nil {
		t.Fatal(err)
	}
	strict := localcluster.Options{Flags: []string{"--strict-buckets"}}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: driftlog, Dir: t.TempDir(), Store: strict})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	command := append(python("check_local_store.py")(dir), cluster.StoreEndpoint)
	checks := exec.CommandContext(t.Context(), command[0], command[1:]...)
	checks.Env = cluster.Environment("boto3")
	if output, err := checks.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
