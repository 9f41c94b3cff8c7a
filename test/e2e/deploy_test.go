//go:build deploy

package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"driftlog/internal/auth/localca"
	"driftlog/internal/tools/localcluster"
)

func inDeployDir(ctx context.Context, t *testing.T, program string, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = repository+"/deploy", &complaints
	said, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd.Args, err, said, &complaints)
	}
	return said
}

// wantReadyNode runs a container's arguments as a process, on free loopback ports in place of its own.
func wantReadyNode(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, args []string, env ...string) {
	t.Helper()
	node, err := cluster.NewNode()
	must(t, err)
	port := func(address string) string { return address[strings.LastIndex(address, ":"):] }
	ports := strings.NewReplacer("$(POD_IP)", "127.0.0.1", "=:9092", "="+node.KafkaAddr, "=:9093", "="+node.PeerAddr, "=:8080", "="+node.HTTPAddr,
		":9092", port(node.KafkaAddr), ":9093", port(node.PeerAddr))
	for _, arg := range args[1:] {
		node.Flags = append(node.Flags, ports.Replace(arg))
	}
	node.Env = env
	must(t, node.Restart(ctx))
}

func TestDeploymentByHelmStartsANode(t *testing.T) {
	ctx, helm := begin(t), cmp.Or(os.Getenv("HELM"), "helm")
	ca, err := localca.New(t.TempDir())
	must(t, err)
	issued, err := ca.Issue("node")
	must(t, err)
	secret := strings.NewReplacer("/tls/tls.crt", issued.File, "/tls/tls.key", issued.File, "/tls/ca.crt", ca.File)

	said, err := exec.CommandContext(ctx, helm, "template", "log", repository+"/deploy/helm/driftlog", "--set=image=driftlog,store=s3://b/p").CombinedOutput()
	if err == nil || !bytes.Contains(said, []byte("allowOpen")) {
		t.Errorf("with no word on security, the chart gives %v: %s", err, said)
	}
	for more, wantKinds := range map[string]string{
		",allowOpen=true": "Deployment HorizontalPodAutoscaler PodDisruptionBudget Service ServiceAccount",
		",autoscaling.enabled=false,credentialsSecret=s,tls.secret=s,tls.clientCA=true,sasl={plain,scram-sha-512},superUsers={a,b}": "Deployment PodDisruptionBudget Service ServiceAccount",
	} {
		// Each has a bucket of its own, since an open node refuses to join a secured cluster.
		cluster := startCluster(ctx, t, localcluster.Config{InMemory: true})
		values := "--set=image=driftlog,store=" + cluster.StoreURL + ",s3Endpoint=" + cluster.StoreEndpoint + more
		inDeployDir(ctx, t, helm, "lint", "--strict", "helm/driftlog", values)
		kinds, args := readManifests(t, inDeployDir(ctx, t, helm, "template", "log", "helm/driftlog", values))
		if got := strings.Join(kinds, " "); got != wantKinds {
			t.Errorf("the chart makes %s", got)
		}
		for i := range args {
			args[i] = secret.Replace(args[i])
		}
		wantReadyNode(ctx, t, cluster, args)
	}
}

func readManifests(t *testing.T, text []byte) (kinds, nodeArgs []string) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var manifest struct {
			Kind string
			Spec struct {
				Template struct {
					Spec struct{ Containers []struct{ Args []string } }
				}
			}
		}
		err := decoder.Decode(&manifest)
		if errors.Is(err, io.EOF) {
			return slices.Sorted(slices.Values(kinds)), nodeArgs
		}
		must(t, err)
		if kinds = append(kinds, manifest.Kind); manifest.Kind == "Deployment" {
			nodeArgs = manifest.Spec.Template.Spec.Containers[0].Args
		}
	}
}

func TestDeploymentByComposeStartsANode(t *testing.T) {
	ctx := begin(t)
	var project struct {
		Services map[string]struct{ Environment map[string]string }
	}
	must(t, yaml.Unmarshal(inDeployDir(ctx, t, "docker-compose", "--file", "compose.yaml", "config"), &project))
	var env, command []string
	for name, value := range project.Services["node-1"].Environment {
		env = append(env, name+"="+value)
	}
	dockerfile, err := os.ReadFile(repository + "/deploy/Dockerfile")
	must(t, err)
	must(t, json.Unmarshal(regexp.MustCompile(`(?m)^CMD (.*)`).FindSubmatch(dockerfile)[1], &command))
	wantReadyNode(ctx, t, startCluster(ctx, t, localcluster.Config{InMemory: true}), command, env...)
}

func TestDeploymentsAlertsAreValidAndFire(t *testing.T) {
	ctx := begin(t)
	inDeployDir(ctx, t, "promtool", "check", "rules", "monitoring/alerts.yaml")
	inDeployDir(ctx, t, "promtool", "test", "rules", "monitoring/alerts_test.yaml")
}

// As promtool reads only rules, each of the dashboard's queries is made into one.
func TestDeploymentsDashboardHasValidQueries(t *testing.T) {
	text, err := os.ReadFile(repository + "/deploy/monitoring/dashboard.json")
	must(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal(bytes.ReplaceAll(text, []byte("$__rate_interval"), []byte("1m")), &dashboard))
	rules, file := "groups:\n- name: dashboard\n  rules:\n", t.TempDir()+"/rules.yaml"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: query_%d_%d, expr: %q}\n", i, j, target.Expr)
		}
	}
	must(t, os.WriteFile(file, []byte(rules), 0o644))
	inDeployDir(begin(t), t, "promtool", "check", "rules", file)
}
