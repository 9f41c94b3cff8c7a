package e2e

import (
	"strings"
	"testing"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/trash"
)

func TestALaterOwnerOfANameCanNeitherUndeleteNorPurge(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	heir, stranger := " --client-cert "+s.issue("heir").File, " --client-cert "+s.issue("stranger").File
	s.asRoot("topic create payments")
	s.asRoot("topic delete payments")
	s.asRoot("acl allow CN=heir --topic payments --operation all")
	for _, line := range []string{"topic undelete payments", "topic purge payments"} {
		if said, err := s.try("", line+heir); err == nil || !strings.Contains(said, "the right to alter the cluster") {
			t.Errorf("driftlog %s says %q", line, said)
		}
	}
	if said, err := s.try("", "topic list --deleted"+stranger); err != nil || strings.Contains(said, "payments") {
		t.Errorf("a stranger is shown %q, %v", said, err)
	}
	s.asRoot("acl allow CN=stranger --cluster --operation alter")
	_, err := s.try("", "topic undelete payments"+stranger)
	must(t, err)
	if said := s.asRoot("audit"); !strings.Contains(said, "topic.undelete attempted topic=payments by=User:CN=stranger") {
		t.Errorf("the audit log has\n%s", said)
	}
}

func TestAnImportBeginsAfreshBesideItsCopyInTheTrashAndGoesOnInOneThatIsRestored(t *testing.T) {
	m := startMove(t, localcluster.Config{Nodes: 1, InMemory: true})
	payments := createTopic(m.ctx, t, m.source.Brokers(), "payments", 2)
	for range 2 {
		payments.produce(m.ctx, m.source.Brokers(), 10)
		m.run()
		m.wantSame("payments")
		_, err := m.to.DeleteTopic(m.ctx, "payments")
		must(t, err)
	}
	must(t, trash.Restore(m.ctx, connect(t, m.target.Brokers()), 1, "payments"))
	if events := m.consume(m.target, "payments"); len(events) != 10 {
		t.Errorf("the first copy has %d events", len(events))
	}
	m.run()
	m.wantSame("payments")
}
