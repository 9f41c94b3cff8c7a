//go:build upgrade

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"driftlog/internal/format"
)

func TestUpgradeKeepsDeletedTopicsOnlyOnceNoOldNodeCanRun(t *testing.T) {
	m := startMixed(t)
	node := m.addNodes(1)[0]
	says := func(line, want string) {
		t.Helper()
		said, _ := exec.CommandContext(m.ctx, binary, append(strings.Fields(line), "--brokers", node.KafkaAddr)...).CombinedOutput()
		if !strings.Contains(string(said), want) {
			t.Fatalf("driftlog %s says %q, want %q in it", line, said, want)
		}
	}
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 4)
	payments.produce(m.ctx, m.Brokers(), 100)
	says("topic create early", "Created")
	says("topic purge payments", "keeps no deleted topics")

	m.swap(node, binary)
	says("topic delete early --json", `{"deleted":true,"topic":"early"}`)
	says("topic undelete early", "driftlog upgrade")
	says("topic alter-config payments --set deletion.protection=true", "driftlog upgrade")
	says("topic alter-config payments --set deletion.protection=false", "Changed")
	m.swap(node, m.old)
	payments.audit(m.ctx, m.Brokers())

	m.swap(node, binary)
	m.raise("")
	m.awaitMetric(fmt.Sprintf("driftlog_write_version %d\n", format.Newest), node)
	says("topic undelete early", `no deleted topic "early"`)
	says("topic delete payments", "brings it back until")
	says("topic undelete payments", "is back")
	payments.audit(m.ctx, m.Brokers())
	m.succeeds(binary, "verify", "")
	m.wantNoComplaints()
}
