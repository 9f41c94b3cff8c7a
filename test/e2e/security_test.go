package e2e

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/auth/localca"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const rootPassword = "correct-horse-battery-staple"

// A secured cluster has TLS, and the super user "root", who was put in the bucket before any node started.
type secured struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	ca  *localca.CA
}

func startSecured(t *testing.T, flags ...string) *secured {
	s := &secured{t: t, ctx: begin(t)}
	s.start(flags...)
	return s
}

func (s *secured) start(flags ...string) {
	t := s.t
	var err error
	s.ca, err = localca.New(t.TempDir())
	must(t, err)
	node := s.issue("node")
	flags = append(flags, "--tls-cert", node.File, "--tls-key", node.File, "--tls-client-ca", s.ca.File, "--super-users", "root;CN=ops", "--log-level=debug")
	s.Cluster = startCluster(s.ctx, t, localcluster.Config{InMemory: true, Node: localcluster.Options{Flags: flags}})
	_, err = s.try(rootPassword, "user set root --password-stdin --store "+s.StoreURL+" --s3-endpoint "+s.StoreEndpoint)
	must(t, err)
	_, err = s.AddNodes(s.ctx, 2)
	must(t, err)
}

func (s *secured) issue(name string) localca.Issued {
	issued, err := s.ca.Issue(name)
	must(s.t, err)
	return issued
}

func (s *secured) try(input, line string) (string, error) {
	cmd := exec.CommandContext(s.ctx, binary, strings.Fields(line)...)
	cmd.Stdin = strings.NewReader(input)
	cmd.Env = append(s.Environment("operator"),
		"DRIFTLOG_BROKERS="+strings.Join(s.Brokers(), ","), "DRIFTLOG_TLS_CA="+s.ca.File, "DRIFTLOG_PASSWORD="+rootPassword)
	said, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("driftlog %s: %w: %s", line, err, said)
	}
	return string(said), err
}

func (s *secured) asRoot(line string) string {
	s.t.Helper()
	said, err := s.try("", line+" --user root")
	must(s.t, err)
	return said
}

func (s *secured) addUser(name string) (password string) {
	var added struct{ Password string }
	must(s.t, json.Unmarshal([]byte(s.asRoot("user set --json "+name)), &added))
	return added.Password
}

func (s *secured) connect(options ...kgo.Opt) *kgo.Client {
	return connect(s.t, s.Brokers(), append([]kgo.Opt{
		kgo.DialTLSConfig(s.ca.ClientConfig()), kgo.DefaultProduceTopic("payments"), kgo.RecordPartitioner(kgo.ManualPartitioner()),
	}, options...)...)
}

// comesTo waits until appends to partitions on every node have one outcome.
func (s *secured) comesTo(client *kgo.Client, want error) {
	s.t.Helper()
	for partition := range int32(4) {
		eventually(s.ctx, s.t, func() error {
			if err := client.ProduceSync(s.ctx, &kgo.Record{Partition: partition}).FirstErr(); !errors.Is(err, want) {
				return fmt.Errorf("an append to partition %d got %v, want %v", partition, err, want)
			}
			return nil
		})
	}
}

func (s *secured) wantSaid(said, want string) {
	s.t.Helper()
	if !strings.Contains(strings.Join(strings.Fields(said), " "), want) {
		s.t.Errorf("no %q in:\n%s", want, said)
	}
}

func TestUsersAndACLsTakeEffectOnOpenConnectionsAndOutliveTheNodes(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,scram-sha-256,plain")
	s.asRoot("topic create payments -p 4")
	password := s.addUser("checkout")
	login := scram.Auth{User: "checkout", Pass: password}
	producer := s.connect(kgo.SASL(login.AsSha256Mechanism()))
	s.comesTo(producer, kerr.TopicAuthorizationFailed)
	s.asRoot("acl allow checkout --topic pay --prefixed --operation write,read")
	s.comesTo(producer, nil)
	s.asRoot("acl deny * --topic payments --operation write")
	s.comesTo(producer, kerr.TopicAuthorizationFailed)
	s.asRoot("acl remove *")

	replaceNodes(s.ctx, t, s.Cluster, 2)
	s.wantSaid(s.asRoot("user list"), "checkout SCRAM-SHA-256, SCRAM-SHA-512 root")
	s.wantSaid(s.asRoot("acl list checkout"), "User:checkout * ALLOW WRITE TOPIC PREFIXED pay")
	s.comesTo(s.connect(kgo.SASL(plain.Auth{User: "checkout", Pass: password}.AsMechanism())), nil)
	s.asRoot("acl allow checkout --group ledger --operation read")
	reader := s.connect(kgo.SASL(login.AsSha512Mechanism()), kgo.ConsumeTopics("payments"), kgo.ConsumerGroup("ledger"))
	must(t, reader.PollRecords(s.ctx, 1).Err())
	must(t, reader.CommitUncommittedOffsets(s.ctx))

	s.asRoot("user delete checkout")
	eventually(s.ctx, t, func() error {
		if err := reader.Ping(s.ctx); !errors.Is(err, kerr.SaslAuthenticationFailed) {
			return fmt.Errorf("a deleted user got %v", err)
		}
		return nil
	})
	s.connect(kgo.SASL(plain.Auth{User: rootPassword, Pass: password}.AsMechanism())).Ping(s.ctx)
	s.wantNoSecretInLogs(password, rootPassword)
}

var slowCatalog = localstore.Faults{KeyContains: format.CatalogPrefix, Delay: localstore.Span{Min: 400 * time.Millisecond, Max: 400 * time.Millisecond}}

// It is a member that checks its clients' rights, and the owner takes its word.
func TestARevocationIsInForceAtAMemberOnceItsRequestReturns(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot("topic create payments -p 4")
	login := kgo.SASL(plain.Auth{User: "checkout", Pass: s.addUser("checkout")}.AsMechanism())
	s.asRoot("acl allow checkout --topic payments --operation write")
	appendAt := func(broker *kgo.Broker) error {
		answer, err := (&kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{
			{Topic: "payments", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Of([]byte("paid"))}}},
		}}).RequestWith(s.ctx, broker)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(answer.Topics[0].Partitions[0].ErrorCode)
	}
	for _, slow := range s.Running() { // one of which is the member
		producer := s.at(slow, login)
		eventually(s.ctx, t, func() error { return appendAt(producer) })
		must(t, s.Admin.SetFaults(s.ctx, slow.Name, slowCatalog))
		s.deny(s.at(otherThan(slow, s.Cluster), kgo.SASL(plain.Auth{User: "root", Pass: rootPassword}.AsMechanism())), kmsg.ACLOperationWrite)
		if err := appendAt(producer); !errors.Is(err, kerr.TopicAuthorizationFailed) {
			t.Errorf("an append at %s got %v", slow.Name, err)
		}
		must(t, s.Admin.Heal(s.ctx))
		s.asRoot("acl remove *")
	}
}

func TestAMemberThatWakesPassesOnNoDeletionThatWasForbiddenMeanwhile(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot("topic create payments -p 4")
	s.asRoot("acl allow janitor --topic payments --operation delete")
	root := kgo.SASL(plain.Auth{User: "root", Pass: rootPassword}.AsMechanism())
	view, err := kadm.NewClient(s.connect(root)).Metadata(s.ctx, "payments")
	must(t, err)
	owner := runningNode(s.Cluster, view.Brokers, ownerID(view.Topics["payments"].Partitions[0]))
	member := otherThan(owner, s.Cluster)
	janitor := s.at(member, kgo.SASL(plain.Auth{User: "janitor", Pass: s.addUser("janitor")}.AsMechanism()))
	deleteAll := func() error {
		answer, err := (&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: "payments", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}},
		}}).RequestWith(s.ctx, janitor)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(answer.Topics[0].Partitions[0].ErrorCode)
	}
	eventually(s.ctx, t, deleteAll)

	member.Pause()
	must(t, s.Admin.SetFaults(s.ctx, member.Name, slowCatalog))
	s.deny(s.at(owner, root), kmsg.ACLOperationDelete)
	time.AfterFunc(2500*time.Millisecond, member.Resume)
	for err = deleteAll(); errors.Is(err, kerr.NotLeaderForPartition); {
		err = deleteAll()
	}
	if !errors.Is(err, kerr.TopicAuthorizationFailed) {
		t.Errorf("the deletion got %v", err)
	}
}

// at is for raw requests to one node.
func (s *secured) at(node *localcluster.Node, login kgo.Opt) *kgo.Broker {
	return s.connect(login, kgo.SeedBrokers(node.KafkaAddr), kgo.MaxVersions(kversion.V3_0_0())).SeedBrokers()[0]
}

func (s *secured) deny(root *kgo.Broker, operation kmsg.ACLOperation) {
	answer, err := (&kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
		ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: "payments", ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
		Principal: "User:*", Host: "*", Operation: operation, PermissionType: kmsg.ACLPermissionTypeDeny,
	}}}).RequestWith(s.ctx, root)
	must(s.t, err)
	must(s.t, kerr.ErrorForCode(answer.Results[0].ErrorCode))
}

func (s *secured) wantNoSecretInLogs(secrets ...string) {
	var logs strings.Builder
	for _, node := range s.Nodes() {
		log, err := os.ReadFile(node.LogPath)
		must(s.t, err)
		logs.Write(log)
	}
	s.wantSaid(logs.String(), "failed to authenticate")
	for _, secret := range append(secrets, "PRIVATE KEY", "unchecked") { // the last is the store's secret key
		for _, form := range []string{secret, fmt.Sprintf("%x", secret), base64.StdEncoding.EncodeToString([]byte(secret)), strings.Trim(fmt.Sprint([]byte(secret)), "[]")} {
			if strings.Contains(logs.String(), form) {
				s.t.Errorf("a log has %q", form)
			}
		}
	}
}

func TestClientCertificatesAreRequiredAndTheNodesOwnIsReloaded(t *testing.T) {
	s := startSecured(t)
	ops := " --client-cert " + s.issue("ops").File
	for _, line := range []string{"topic create payments -p 4", "acl allow CN=till --topic payments --operation write"} {
		_, err := s.try("", line+ops)
		must(t, err)
	}
	till := s.connect(kgo.DialTLSConfig(s.ca.ClientConfig(s.issue("till").Certificate)))
	s.comesTo(till, nil)
	s.comesTo(s.connect(kgo.DialTLSConfig(s.ca.ClientConfig(s.issue("other").Certificate))), kerr.TopicAuthorizationFailed)

	forger, err := localca.New(t.TempDir())
	must(t, err)
	forged, err := forger.Issue("ops")
	must(t, err)
	for _, line := range []string{"topic list", "topic list --client-cert " + forged.File} {
		if _, err := s.try("", line); err == nil {
			t.Errorf("driftlog %s succeeded", line)
		}
	}

	renewed := s.issue("node")
	eventually(s.ctx, t, func() error {
		conn, err := tls.Dial("tcp", s.Brokers()[0], s.ca.ClientConfig())
		must(t, err)
		defer conn.Close()
		if !conn.ConnectionState().PeerCertificates[0].Equal(renewed.Leaf) {
			return errors.New("the node still shows its old certificate")
		}
		return nil
	})
	s.comesTo(till, nil)
}

func TestHTTPFollowsTheSameUsersAndACLs(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	watcher := s.addUser("watcher")
	node := s.Nodes()[0]
	node.Kill()
	node.Options.Flags = append(node.Options.Flags, "--http-tls")
	must(t, node.Start())
	comesTo := func(want int, path, user, password string, certificates ...tls.Certificate) {
		t.Helper()
		client := http.Client{Transport: &http.Transport{TLSClientConfig: s.ca.ClientConfig(certificates...), DisableKeepAlives: true}}
		req, _ := http.NewRequestWithContext(s.ctx, http.MethodGet, "https://"+node.HTTPAddr+path, nil)
		if user != "" {
			req.SetBasicAuth(user, password)
		}
		eventually(s.ctx, t, func() error {
			resp, err := client.Do(req)
			if err == nil && (resp.Body.Close() != nil || resp.StatusCode != want) {
				err = fmt.Errorf("%s as %q: %s, want %d", path, user, resp.Status, want)
			}
			return err
		})
	}
	comesTo(http.StatusOK, "/readyz", "", "")
	comesTo(http.StatusOK, "/healthz", "", "")
	comesTo(http.StatusUnauthorized, "/metrics", "", "")
	comesTo(http.StatusUnauthorized, "/metrics", "root", watcher)
	comesTo(http.StatusForbidden, "/metrics", "watcher", watcher)
	s.asRoot("acl allow watcher --cluster --operation describe")
	comesTo(http.StatusOK, "/metrics", "watcher", watcher)
	comesTo(http.StatusOK, "/metrics", "", "", s.issue("ops").Certificate)
	comesTo(http.StatusUnauthorized, "/", "", "")
	comesTo(http.StatusUnauthorized, "/api/overview", "", "")
	comesTo(http.StatusOK, "/", "watcher", watcher)
}
