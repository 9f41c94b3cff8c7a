package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"driftlog/internal/auth/localca"
	"driftlog/internal/format"
)

func TestTheAuditLogOfASecuredClusterNamesEveryoneAndIsReadOnlyByName(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	bucket := " --store " + s.StoreURL + " --s3-endpoint " + s.StoreEndpoint
	password := s.addUser("eve")
	eve := " --client-cert " + s.issue("eve").File
	s.asRoot("acl allow CN=eve --topic * --cluster --operation all")
	s.asRoot("acl allow CN=eve --topic __ --prefixed --operation read")
	s.asRoot("topic create payments")
	s.asRoot("group seek ledger --topics payments --to end")
	console := func() (int, string) { return s.getAs("eve", password, "/api/audit") }
	s.asRoot("acl allow eve --topic * --cluster --operation all")

	forger, err := localca.New(t.TempDir())
	must(t, err)
	forged, err := forger.Issue("ops")
	must(t, err)
	const misplaced = "a-password-in-the-wrong-place"
	for _, line := range []string{
		"audit" + eve, "consume " + format.AuditTopic + eve, "group delete ledger" + eve, "topic delete " + format.AuditTopic + " --user root",
		"topic list --user eve", "topic list --sasl-mechanism plain --user " + misplaced, "topic create other -c retention.ms=" + misplaced + " --user root",
	} {
		if said, err := s.try("", line); err == nil {
			t.Errorf("driftlog %s succeeded: %s", line, said)
		}
	}
	pushy := s.ca.ClientConfig() // which shows its certificate although the node names another CA
	pushy.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &forged.Certificate, nil }
	if conn, err := tls.Dial("tcp", s.Brokers()[0], pushy); err == nil {
		_, _ = conn.Read(make([]byte, 1)) // the refusal
		conn.Close()
	}
	if status, _ := console(); status != http.StatusForbidden {
		t.Errorf("by a wildcard, the console answers %d", status)
	}
	s.getAs("root", misplaced, "/metrics")
	s.asRoot("acl allow CN=eve --operation read --topic " + format.AuditTopic)
	s.asRoot("acl allow eve --operation read --topic " + format.AuditTopic)
	if status, page := console(); status != http.StatusOK || !strings.Contains(page, `"action":"acl.create"`) {
		t.Errorf("by name, the console answers %d: %s", status, page)
	}

	if said, err := s.try("", "audit --from @2200-01-01T00:00:00Z"+eve); err != nil || strings.Contains(said, "user.set") {
		t.Errorf("from a time to come, the audit log has %q: %v", said, err)
	}

	const here = " from=127.0.0.1 via="
	for _, line := range []string{"audit" + eve, "audit --from @-1h" + bucket} {
		eventually(s.ctx, t, func() error {
			said, err := s.try("", line)
			for _, want := range []string{
				"user.set done user=root by=Local:", "cluster.security done" + here + "node", "user.set done user=eve by=User:root" + here + "kafka",
				"acl.create done principal=User:CN=eve by=User:root", "offsets.reset done group=ledger by=User:root", `topic.create failed topic=other by=User:root`,
				"access.describe denied topic=" + format.AuditTopic + " by=User:CN=eve", "access.read denied topic=" + format.AuditTopic + " by=User:eve" + here + "http",
				"denied group=ledger by=User:CN=eve", "access.delete denied topic=" + format.AuditTopic + " by=User:root",
				"login failed by=User:eve" + here + `kafka reason="wrong password"`, "login failed" + here + `kafka reason="no such user"`,
				"login failed by=User:root" + here + "http", "login failed" + here + `kafka reason="no trusted certificate"`,
			} {
				if err == nil && !strings.Contains(said, want) {
					err = fmt.Errorf("no %q in:\n%s", want, said)
				}
			}
			return err
		})
	}
	all := s.asRoot("audit --json")
	for _, secret := range []string{rootPassword, password, misplaced} {
		if strings.Contains(all, secret) {
			t.Errorf("the log has %q", secret)
		}
	}
}

func (s *secured) getAs(user, password, path string) (status int, body string) {
	req, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+s.Nodes()[0].HTTPAddr+path, nil)
	must(s.t, err)
	req.SetBasicAuth(user, password)
	resp, err := http.DefaultClient.Do(req)
	must(s.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must(s.t, err)
	return resp.StatusCode, string(text)
}
