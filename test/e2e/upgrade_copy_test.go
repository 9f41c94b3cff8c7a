//go:build upgrade

package e2e

import (
	"errors"
	"math"
	"strings"
	"testing"

	"driftlog/internal/store"
	"driftlog/internal/store/file"
	"driftlog/internal/tools/localcluster"
)

// The old build links to anyone who has the peers' key, so the new one must keep the two apart, on whichever side it is.
func TestUpgradeIsRehearsedOnACopyOfALiveBucket(t *testing.T) {
	t.Parallel()
	old := earlierBuild(t, "OLD_DRIFTLOG")
	for name, builds := range map[string][2]string{"the old build is live": {old, binary}, "the new build is live": {binary, old}} {
		t.Run(name, func(t *testing.T) {
			ctx, original, copied := begin(t), t.TempDir(), t.TempDir()
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + original, Node: localcluster.Options{Binary: builds[0]}})
			copyFolder(t, original, copied)
			drill, err := cluster.NewNode()
			must(t, err)
			drill.Binary, drill.Flags = builds[1], []string{"--store", "file://" + copied}
			must(t, drill.Restart(ctx))
			for _, node := range cluster.Nodes() {
				if !strings.Contains(page(ctx, node, "/metrics"), "\ndriftlog_members 1\n") {
					t.Errorf("%s is not alone, or has stopped: %s", node.Name, page(ctx, node, "/readyz"))
				}
			}
		})
	}
}

// Live nodes go on dialling a killed node's address. Those calls are not meant for the node that has it now.
func TestUpgradeIsRehearsedOnACopyAtAKilledNodesAddress(t *testing.T) {
	ctx, original, copied := begin(t), t.TempDir(), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, StoreURL: "file://" + original, Node: localcluster.Options{Binary: earlierBuild(t, "OLD_DRIFTLOG")}})
	copyFolder(t, original, copied)
	drill := cluster.Nodes()[1]
	drill.Kill()
	drill.Binary, drill.Flags = binary, []string{"--store", "file://" + copied}
	must(t, drill.Restart(ctx))
	if !strings.Contains(page(ctx, drill, "/metrics"), "\ndriftlog_members 1\n") {
		t.Errorf("the node on the copy is not alone, or has stopped: %s", page(ctx, drill, "/readyz"))
	}
}

func copyFolder(t *testing.T, original, copied string) {
	ctx := t.Context()
	from, err := file.Open(original)
	must(t, err)
	to, err := file.Open(copied)
	must(t, err)
	objects, err := from.List(ctx, "", "", math.MaxInt32)
	must(t, err)
	for _, object := range objects {
		if body, err := from.Get(ctx, object.Key, store.Range{}); !errors.Is(err, store.ErrNotFound) {
			must(t, errors.Join(err, to.Put(ctx, object.Key, [][]byte{body})))
		}
	}
}
