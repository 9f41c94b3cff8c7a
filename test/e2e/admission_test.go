package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/tools/localcluster"
)

func (s *secured) inBucket(line string) string {
	s.t.Helper()
	said, err := s.try(rootPassword, line+" --store "+s.StoreURL+" --s3-endpoint "+s.StoreEndpoint)
	must(s.t, err)
	return said
}

func (s *secured) nodeWith(flags ...string) *localcluster.Node {
	node, err := s.NewNode()
	must(s.t, err)
	node.Flags = flags
	return node
}

// page returns a body whatever its status.
func page(ctx context.Context, node *localcluster.Node, path string) string {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddr+path, nil)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func comesToSay(ctx context.Context, t *testing.T, read func() string, want string) {
	t.Helper()
	eventually(ctx, t, func() error {
		if said := read(); !strings.Contains(said, want) {
			return fmt.Errorf("no %q in:\n%s", want, said)
		}
		return nil
	})
}

func wholeLog(node *localcluster.Node) string {
	log, _ := os.ReadFile(node.LogPath)
	return string(log)
}

func TestANodeThatIsTooOpenForItsClusterDoesNotStart(t *testing.T) {
	s := startSecured(t)
	s.KillNodes()
	file := s.issue("node").File
	start := func(flags ...string) *exec.Cmd {
		cmd := exec.CommandContext(s.ctx, binary, append([]string{"node", "--store", s.StoreURL, "--s3-endpoint", s.StoreEndpoint, "--listen", "127.0.0.1:0"}, flags...)...)
		cmd.Env = s.Environment("node")
		return cmd
	}
	wantOneLineAndExit1(t, start(), "requires authentication")
	wantOneLineAndExit1(t, start("--sasl", "plain"), "requires TLS")
	wantOneLineAndExit1(t, start("--sasl", "plain", "--tls-cert", file, "--tls-key", file), "takes no passwords")

	s.wantSaid(s.inBucket("security off"), "does not require authentication")
	must(t, s.nodeWith().Restart(s.ctx))
	createTopic(s.ctx, t, s.Brokers(), "anyones", 1)
}

func TestOnlyTheBucketSaysWhoTheSuperUsersAre(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	s.inBucket("user set usurper --password-stdin")
	flags := s.Nodes()[0].Flags
	s.KillNodes()
	node := s.nodeWith(append(flags, "--super-users", "usurper")...)
	must(t, node.Restart(s.ctx))
	s.wantSaid(wholeLog(node), "--super-users is ignored")
	listsUsers := func(user string) func() string {
		return func() string {
			said, _ := s.try("", "user list --user "+user)
			return said
		}
	}
	s.wantSaid(listsUsers("usurper")(), "CLUSTER_AUTHORIZATION_FAILED")

	s.wantSaid(s.inBucket("security set --super-users usurper"), "super users User:usurper")
	comesToSay(s.ctx, t, listsUsers("usurper"), "SCRAM-SHA-512")
	s.wantSaid(listsUsers("root")(), "CLUSTER_AUTHORIZATION_FAILED")
}

func TestOpenNodesStopServingOnceTheirClusterIsSecured(t *testing.T) {
	s := &secured{t: t, ctx: begin(t)}
	s.Cluster = startCluster(s.ctx, t, localcluster.Config{InMemory: true, Nodes: 2})
	awake, paused := s.Nodes()[0], s.Nodes()[1]
	payments := createTopic(s.ctx, t, s.Brokers(), "payments", 1)
	must(t, payments.producer(s.Brokers()).ProduceSync(s.ctx, kgo.StringRecord("from before")).FirstErr())
	planting := exec.CommandContext(s.ctx, binary, "user", "set", "root", "--password-stdin", "-b", awake.KafkaAddr)
	planting.Stdin = strings.NewReader(rootPassword)
	must(t, planting.Run())

	paused.Pause()
	starting, guarded := s.nodeWith(), s.nodeWith("--sasl", "scram-sha-512", "--super-users", "root")
	must(t, starting.Start())
	must(t, guarded.Restart(s.ctx))
	paused.Resume()
	s.wantSaid(wholeLog(guarded), "first_users=[root]")

	for _, node := range []*localcluster.Node{awake, paused, starting} {
		comesToSay(s.ctx, t, func() string { return wholeLog(node) }, "the cluster requires authentication")
		eventually(s.ctx, t, func() error {
			if conn, err := net.Dial("tcp", node.KafkaAddr); err == nil {
				conn.Close()
				return fmt.Errorf("%s still takes clients", node.Name)
			}
			return nil
		})
	}
	for _, node := range []*localcluster.Node{awake, paused} {
		for _, path := range []string{"/readyz", "/api/overview"} {
			s.wantSaid(page(s.ctx, node, path), "the cluster requires authentication")
		}
		metrics := page(s.ctx, node, "/metrics")
		if !strings.Contains(metrics, `driftlog_not_serving_seconds{reason="shut_out"}`) || strings.Contains(metrics, "driftlog_lanes") {
			t.Errorf("%s shows:\n%s", node.Name, metrics)
		}
	}
	root := connect(t, []string{guarded.KafkaAddr}, kgo.SASL(scram.Auth{User: "root", Pass: rootPassword}.AsSha512Mechanism()), kgo.ConsumeTopics(payments.name))
	if events := root.PollRecords(s.ctx, 1).Records(); len(events) != 1 {
		t.Error("the secured node does not serve the open ones' events")
	}
}
