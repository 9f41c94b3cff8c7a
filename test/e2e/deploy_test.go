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
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"go.yaml.in/yaml/v3"

	"driftlog/internal/auth/localca"
	"driftlog/internal/door"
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

// wantReadyNodeAndDoor runs two containers' arguments as processes, on free loopback ports in place of their own.
func wantReadyNodeAndDoor(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, nodeArgs, doorArgs []string, env ...string) {
	t.Helper()
	node, err := cluster.NewNode()
	must(t, err)
	port := func(address string) string { return address[strings.LastIndex(address, ":"):] }
	ports := strings.NewReplacer("$(POD_IP)", "127.0.0.1", "=:9092", "="+node.KafkaAddr, "=:9093", "="+node.PeerAddr, "=:9095", "="+node.DoorAddr,
		"=:8080", "="+node.HTTPAddr, ":9092", port(node.KafkaAddr), ":9093", port(node.PeerAddr), ":9095", port(node.DoorAddr))
	for _, arg := range nodeArgs[1:] {
		node.Flags = append(node.Flags, ports.Replace(arg))
	}
	node.Env = env
	must(t, node.Restart(ctx))
	if !slices.Contains(nodeArgs, "--door-listen=:9095") || doorArgs[0] != "door" {
		t.Fatalf("the node has %q, and the door %q", nodeArgs, doorArgs)
	}

	door, err := cluster.NewDoor(0)
	must(t, err)
	ports = strings.NewReplacer("=:9092", "="+door.KafkaAddr, "=:8080", "="+door.HTTPAddr)
	for _, arg := range doorArgs[1:] {
		if !seedsOfADeployment.MatchString(arg) { // whose names exist only there
			door.Flags = append(door.Flags, ports.Replace(arg))
		}
	}
	if len(door.Flags) != len(doorArgs)-2 {
		t.Fatalf("the door's %q do not lead to the nodes", doorArgs)
	}
	must(t, door.Restart(ctx))
}

var seedsOfADeployment = regexp.MustCompile(`^--nodes=(log-nodes\.\w+\.svc:9095|node-1:9095,node-2:9095,node-3:9095)$`)

func TestDeploymentByHelmStartsANodeAndADoor(t *testing.T) {
	ctx, helm := begin(t), cmp.Or(os.Getenv("HELM"), "helm")
	ca, err := localca.New(t.TempDir())
	must(t, err)
	issued, err := ca.Issue("node")
	must(t, err)
	secret := strings.NewReplacer("/tls/tls.crt", issued.File, "/tls/tls.key", issued.File, "/tls/ca.crt", ca.File, "/oidc/ca.crt", ca.File)
	issuer := startProvider(t, ca).Issuer
	tokens := ",oidc.issuer=" + issuer + ",oidc.keys=" + issuer + "/keys,oidc.audiences={a,b},oidc.userClaim=azp,oidc.caSecret=c"

	said, err := exec.CommandContext(ctx, helm, "template", "log", repository+"/deploy/helm/driftlog", "--set=image=driftlog,store=s3://b/p").CombinedOutput()
	if err == nil || !bytes.Contains(said, []byte("allowOpen")) {
		t.Errorf("with no word on security, the chart gives %v: %s", err, said)
	}
	for more, wantKinds := range map[string]string{
		",allowOpen=true": "Deployment Deployment HorizontalPodAutoscaler PodDisruptionBudget PodDisruptionBudget Service Service Service ServiceAccount",
		tokens + ",autoscaling.enabled=false,credentialsSecret=s,tls.secret=s,tls.clientCA=true,sasl={plain,scram-sha-512,oauthbearer},superUsers={a,b},doors.host=kafka.example,doors.trusted={127.0.0.0/8}": "Deployment Deployment PodDisruptionBudget PodDisruptionBudget Service Service Service ServiceAccount",
	} {
		// Each has a bucket of its own, since an open node refuses to join a secured cluster.
		cluster := startCluster(ctx, t, localcluster.Config{Door: true, InMemory: true})
		values := "--set=image=driftlog,store=" + cluster.StoreURL + ",s3Endpoint=" + cluster.StoreEndpoint + more
		inDeployDir(ctx, t, helm, "lint", "--strict", "helm/driftlog", values)
		kinds, args := readManifests(t, inDeployDir(ctx, t, helm, "template", "log", "helm/driftlog", values))
		if got := strings.Join(kinds, " "); got != wantKinds {
			t.Errorf("the chart makes %s", got)
		}
		for i, arg := range args["node"] {
			args["node"][i] = secret.Replace(arg)
		}
		wantReadyNodeAndDoor(ctx, t, cluster, args["node"], args["door"])
	}
	kinds, _ := readManifests(t, inDeployDir(ctx, t, helm, "template", "log", "helm/driftlog", "--set=image=driftlog,store=s3://b/p,allowOpen=true,doors.replicas=0"))
	if got := strings.Join(kinds, " "); got != "Deployment HorizontalPodAutoscaler PodDisruptionBudget Service ServiceAccount" {
		t.Errorf("without doors the chart makes %s", got)
	}
}

func TestDeploymentChartHasEachCloudsSettings(t *testing.T) {
	ctx, helm := begin(t), cmp.Or(os.Getenv("HELM"), "helm")
	for values, wanted := range map[string][]string{
		"store=s3://b/p,s3KmsKey=alias/log": {"--s3-kms-key=alias/log"},
		"store=azblob://c/p,azure.storageAccount=payments,azure.clientId=42": {
			`AZURE_STORAGE_ACCOUNT, value: "payments"`, `AZURE_CLIENT_ID, value: "42"`, `azure.workload.identity/use: "true"`,
		},
		"store=gs://b/p,storeEndpoint=https://private.example,google.keySecret=g,tls.secret=s": {
			"--store-endpoint=https://private.example", "value: /google/key.json", "mountPath: /google,", `secretName: "g"`, "mountPath: /tls,", `secretName: "s"`,
		},
	} {
		text := inDeployDir(ctx, t, helm, "template", "log", "helm/driftlog", "--set=image=driftlog,allowOpen=true,"+values)
		readManifests(t, text)
		for _, want := range wanted {
			if !bytes.Contains(text, []byte(want)) {
				t.Errorf("with %s the chart lacks %s", values, want)
			}
		}
	}
}

// readManifests returns containers' arguments by their commands.
func readManifests(t *testing.T, text []byte) (kinds []string, args map[string][]string) {
	args = map[string][]string{}
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var manifest struct {
			Kind string
			Spec struct {
				Ports    []struct{ Port int }
				Template struct {
					Spec struct{ Containers []struct{ Args []string } }
				}
			}
		}
		err := decoder.Decode(&manifest)
		if errors.Is(err, io.EOF) {
			return slices.Sorted(slices.Values(kinds)), args
		}
		must(t, err)
		if kinds = append(kinds, manifest.Kind); manifest.Kind == "Deployment" {
			container := manifest.Spec.Template.Spec.Containers[0]
			args[container.Args[0]] = container.Args
		}
		if ports := manifest.Spec.Ports; len(ports) > 2 && (len(ports) != door.Ports || ports[door.Ports-1].Port != 9092+door.Ports-1) {
			t.Errorf("the doors' Service has the ports %v", ports)
		}
	}
}

func TestDeploymentByComposeStartsANodeAndADoor(t *testing.T) {
	ctx := begin(t)
	var project struct {
		Services map[string]struct {
			Environment map[string]string
			Command     []string
		}
	}
	must(t, yaml.Unmarshal(inDeployDir(ctx, t, "docker-compose", "--file", "compose.yaml", "config"), &project))
	var env, command []string
	for name, value := range project.Services["node-1"].Environment {
		env = append(env, name+"="+value)
	}
	dockerfile, err := os.ReadFile(repository + "/deploy/Dockerfile")
	must(t, err)
	must(t, json.Unmarshal(regexp.MustCompile(`(?m)^CMD (.*)`).FindSubmatch(dockerfile)[1], &command))
	for _, name := range []string{"door", "kafka"} {
		wantReadyNodeAndDoor(ctx, t, startCluster(ctx, t, localcluster.Config{Door: true, InMemory: true}), command, project.Services[name].Command, env...)
	}
}

// Only the file's addresses are changed. Its nodes all have the same ports, so each gets a loopback address of its own.
func TestDeploymentWithHAProxyAsADoorOutlivesItsNodes(t *testing.T) {
	ctx, network := begin(t), fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true})
	for i := range 3 {
		node, err := cluster.NewNode()
		must(t, err)
		host := fmt.Sprint(network, 11+i)
		node.Flags, node.HTTPAddr = []string{"--door-listen", host + ":9095", "--http", host + ":8080"}, host+":8080"
		must(t, node.Start())
	}
	for _, node := range cluster.Nodes() {
		eventually(ctx, t, func() error { _, err := get(ctx, "http://"+node.HTTPAddr+"/doorz"); return err })
	}
	config, err := os.ReadFile(repository + "/deploy/haproxy.cfg")
	must(t, err)
	file := t.TempDir() + "/haproxy.cfg"
	must(t, os.WriteFile(file, bytes.ReplaceAll(config, []byte("192.0.2."), []byte(network)), 0o644))
	haproxy := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", file)
	haproxy.Stdout, haproxy.Stderr = t.Output(), t.Output()
	must(t, haproxy.Start())
	t.Cleanup(func() { haproxy.Wait() })
	seeds := []string{network + "1:9092"}
	eventually(ctx, t, func() error { return connect(t, seeds).Ping(ctx) })

	f := startFlow(ctx, t, seeds, kgo.AlwaysRetryEOF())
	cluster.Nodes()[0].Pause()
	f.goesOn()
	cluster.Nodes()[0].Kill()
	must(t, cluster.Nodes()[1].Terminate())
	f.goesOn()
	f.finish()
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
