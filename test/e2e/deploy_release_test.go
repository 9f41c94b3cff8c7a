//go:build deploy

package e2e

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"debug/buildinfo"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"driftlog/internal/tools/localcluster"
)

// distDir has what "make dist" built.
func distDir(t *testing.T) string {
	dir, err := filepath.Abs(repository + "/dist")
	must(t, err)
	return dir
}

func releaseOf(t *testing.T, program string) string {
	var said struct{ Version string }
	must(t, json.Unmarshal(inDeployDir(t.Context(), t, program, "version", "--json"), &said))
	return said.Version
}

// unpackRelease returns the program's path, which is outside the checkout.
func unpackRelease(t *testing.T, system, processor string) string {
	name, dir := fmt.Sprintf("driftlog-%s-%s-%s", releaseOf(t, binary), system, processor), t.TempDir()
	inDeployDir(t.Context(), t, "tar", "-C", dir, "-xzf", checkedFile(t, name+".tar.gz"))
	for _, file := range []string{"LICENSE", "THIRD-PARTY-LICENSES", "README.md", "CHANGELOG.md"} {
		if info, err := os.Stat(filepath.Join(dir, name, file)); err != nil || info.Size() == 0 {
			t.Errorf("%s has no %s (%v)", name, file, err)
		}
	}
	return filepath.Join(dir, name, "driftlog")
}

// checkedFile returns the path of one of the release's files, if its checksum is right.
func checkedFile(t *testing.T, name string) string {
	sums, err := os.ReadFile(filepath.Join(distDir(t), "SHA256SUMS"))
	must(t, err)
	path := filepath.Join(distDir(t), name)
	content, err := os.ReadFile(path)
	must(t, err)
	if line := fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(content), name); !bytes.Contains(sums, line) {
		t.Fatalf("SHA256SUMS lacks %q:\n%s", line, sums)
	}
	return path
}

func TestDeploymentArchivesHoldAStaticProgramForEachPlatform(t *testing.T) {
	for _, system := range []string{"linux", "darwin"} {
		for _, processor := range []string{"amd64", "arm64"} {
			build, err := buildinfo.ReadFile(unpackRelease(t, system, processor))
			must(t, err)
			for key, value := range map[string]string{"GOOS": system, "GOARCH": processor, "CGO_ENABLED": "0"} {
				if !slices.Contains(build.Settings, debug.BuildSetting{Key: key, Value: value}) {
					t.Errorf("the program for %s/%s was built with %v", system, processor, build.Settings)
				}
			}
		}
	}
}

func TestDeploymentChartIsPackagedWhole(t *testing.T) {
	render := func(chart string) []byte {
		return inDeployDir(t.Context(), t, cmp.Or(os.Getenv("HELM"), "helm"), "template", "log", chart, "--set=image=driftlog,store=s3://b/p,allowOpen=true")
	}
	if packaged := render(checkedFile(t, "driftlog-"+releaseOf(t, binary)+".tgz")); !bytes.Equal(packaged, render("helm/driftlog")) {
		t.Errorf("the package makes other manifests than its source:\n%s", packaged)
	}
}

func TestDeploymentFromAnArchiveDoesTheMainJob(t *testing.T) {
	wantMainJobDone(t, unpackRelease(t, runtime.GOOS, runtime.GOARCH))
}

// A clone has only what is committed.
func TestDeploymentFromAGitURLDoesTheMainJob(t *testing.T) {
	clone, bin := t.TempDir(), t.TempDir()
	inDeployDir(t.Context(), t, "git", "clone", "--depth=1", "file://"+filepath.Dir(distDir(t)), clone)
	inDeployDir(t.Context(), t, "make", "-C", clone, "install", "GOBIN="+bin)
	must(t, os.RemoveAll(clone))
	wantMainJobDone(t, filepath.Join(bin, "driftlog"))
}

// wantMainJobDone has a producer and a group work through a door, while each of the first nodes is killed and replaced.
func wantMainJobDone(t *testing.T, program string) {
	ctx := begin(t)
	if said := inDeployDir(ctx, t, program, "version"); !strings.HasPrefix(string(said), "driftlog "+releaseOf(t, binary)+",") {
		t.Errorf("the version is %q", said)
	}
	cluster := startCluster(ctx, t, localcluster.Config{Binary: program, Nodes: 2, Door: true, InMemory: true})
	f := startFlow(ctx, t, cluster.Seeds())
	for _, node := range cluster.Nodes() {
		_, err := cluster.AddNodes(ctx, 1)
		must(t, err)
		awaitDoorsNodes(ctx, t, cluster.Doors()[0], 3)
		node.Kill()
		f.goesOn()
	}
	f.finish()
}
