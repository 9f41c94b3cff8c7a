//go:build clients

package clients

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/auth/localca"
)

const password = "open-sesame"

// A secureRig has TLS, and takes passwords and certificates. It is run with Kafka's own tools, by
// the holder of a certificate for CN=ops.
type secureRig struct {
	*rig
	ca         *localca.CA
	toolConfig string
}

func newSecureRig(t *testing.T, moreFlags ...string) *secureRig {
	s := &secureRig{}
	newRigWithin(t, 4, patience, func(r *rig) {
		var err error
		s.rig = r
		s.ca, err = localca.New(r.TempDir())
		r.must(err)
		node, ops := s.issue("node"), s.issue("ops")
		r.security = []kgo.Opt{kgo.DialTLSConfig(s.ca.ClientConfig(ops.Certificate))}
		r.nodeFlags = []string{
			"--tls-cert", node.File, "--tls-key", node.File, "--tls-client-ca", s.ca.File,
			"--sasl", "scram-sha-256,scram-sha-512,plain", "--super-users", "CN=ops",
		}
		r.nodeFlags = append(r.nodeFlags, moreFlags...)
		var properties strings.Builder
		for name, value := range s.byCertificate(Java, ops) {
			fmt.Fprintf(&properties, "%s=%s\n", name, value)
		}
		s.toolConfig = filepath.Join(r.TempDir(), "ops.properties")
		r.must(os.WriteFile(s.toolConfig, []byte(properties.String()), 0o600))
	})
	return s
}

func (s *secureRig) issue(name string) localca.Issued {
	issued, err := s.ca.Issue(name)
	s.must(err)
	return issued
}

func (s *secureRig) byCertificate(client Client, issued localca.Issued) Settings {
	settings := Settings{"ssl.certificate.location": issued.File, "ssl.key.location": issued.File}
	if client.isJava() {
		settings = Settings{"ssl.keystore.type": "PEM", "ssl.keystore.location": issued.File}
	}
	maps.Copy(settings, client.WithTLS(s.ca.File))
	return settings
}

func (s *secureRig) acls(args ...string) string {
	return s.tool("AclCommand", append(args, "--command-config", s.toolConfig)...)
}

func (s *secureRig) users(args ...string) string {
	return s.tool("ConfigCommand", append(args, "--entity-type", "users", "--command-config", s.toolConfig)...)
}

func TestClientsUsePasswordsAndCertificates(t *testing.T) {
	forEachClient(t, func(c Client) bool { return c.Name == Java.Name || c.Name == Librdkafka.Name }, func(t *testing.T, client Client) {
		s := newSecureRig(t)
		s.users("--alter", "--entity-name", "ledger", "--add-config",
			fmt.Sprintf("SCRAM-SHA-256=[iterations=8192,password=%s]", password))
		s.users("--alter", "--entity-name", "ledger", "--add-config", fmt.Sprintf("SCRAM-SHA-512=[password=%s]", password))
		s.acls("--add", "--allow-principal", "User:ledger", "--allow-principal", "User:CN=ledger",
			"--producer", "--consumer", "--topic", s.name, "--group", s.name)
		for name, settings := range map[string]Settings{
			"sha256":      client.WithPassword(s.ca.File, "SCRAM-SHA-256", "ledger", password),
			"sha512":      client.WithPassword(s.ca.File, "SCRAM-SHA-512", "ledger", password),
			"plain":       client.WithPassword(s.ca.File, "PLAIN", "ledger", password),
			"certificate": s.byCertificate(client, s.issue("ledger")),
		} {
			acks := s.produce(client, loadOf(name, 100), settings)
			member := s.startConsumer(client, settings)
			s.waitToRead(acks, member)
			s.stop(member)
		}
	})
}

// Debian's kcat has a librdkafka whose SCRAM is not quite right.
func TestKcatLogsIn(t *testing.T) {
	s := newSecureRig(t)
	s.users("--alter", "--entity-name", "ledger", "--add-config", "SCRAM-SHA-512=[password="+password+"]")
	s.acls("--add", "--allow-principal", "User:ledger", "--operation", "Describe", "--topic", s.name)
	args := []string{"-L"}
	for name, value := range Librdkafka.WithPassword(s.ca.File, "SCRAM-SHA-512", "ledger", password) {
		args = append(args, "-X", name+"="+value)
	}
	s.wantMatch(s.kcat("", args...), s.name)
}

func TestAclCommandAndConfigCommand(t *testing.T) {
	s := newSecureRig(t)
	s.wantMatch(s.users("--alter", "--entity-name", "ledger", "--add-config", "SCRAM-SHA-512=[password="+password+"]"), "Completed")
	s.wantMatch(s.users("--describe", "--entity-name", "ledger"), "'ledger' are SCRAM-SHA-512=iterations=4096")

	prefix := []string{"--allow-principal", "User:ledger", "--operation", "Write", "--topic", "pay", "--resource-pattern-type", "prefixed"}
	s.acls(append(prefix, "--add")...)
	s.wantMatch(s.acls("--list", "--topic", s.name, "--resource-pattern-type", "match"),
		`(?s)name=pay, patternType=PREFIXED.*principal=User:ledger, host=\*, operation=WRITE, permissionType=ALLOW`)
	ledger := Librdkafka.WithPassword(s.ca.File, "SCRAM-SHA-512", "ledger", password)
	s.produce(Librdkafka, loadOf("allowed", 10), ledger)

	s.acls(append(prefix, "--remove", "--force")...)
	s.wantMatch(s.acls("--list"), `^\s*$`)
	s.wantMatch(s.users("--alter", "--entity-name", "ledger", "--delete-config", "SCRAM-SHA-512"), "Completed")
	users, err := s.admin.DescribeUserSCRAMs(s.ctx)
	if s.must(err); len(users) > 0 {
		t.Errorf("users are left: %v", users)
	}
}
