//go:build upgrade

package e2e

import (
	"fmt"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

// Format 5 adds to a commit's record, which the last build of format 4 would refuse.
func TestUpgradeFromFormat4KeepsCommitsAndCanGoBackUntilTheRaise(t *testing.T) {
	m := startOn(t, earlierBuild(t, "LAST_DRIFTLOG"))
	nodes := m.addNodes(2)
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 4)
	traffic, tool, offset := startLoad(m.ctx, payments, m.Brokers()), admin(t, m.Brokers()), int64(1)
	assignments, read := m.joinGroup(payments)
	commitAll(m.ctx, t, tool, "tools", payments, offset)
	replace := func(node *localcluster.Node, program string) {
		t.Helper()
		m.swap(node, program)
		wantFixtureCommit(m.ctx, t, m.Cluster, "tools", payments.name, 0, offset)
		offset++
		commitAll(m.ctx, t, tool, "tools", payments, offset)
		traffic.waitForProgress(m.ctx)
	}
	for _, program := range []string{binary, m.old, binary} {
		for _, node := range nodes {
			replace(node, program)
		}
	}
	m.succeeds(m.old, "verify", "")
	m.raise("")
	m.awaitMetric(fmt.Sprintf("driftlog_write_version %d\n", format.Newest), nodes...)
	for _, node := range nodes { // so that an owner writes origins, and the next reads them
		offset++
		commitAll(m.ctx, t, tool, "tools", payments, offset)
		replace(node, binary)
	}
	traffic.stop()
	traffic.audit(m.ctx, m.Brokers())
	m.succeeds(binary, "verify", "")
	m.wantNoComplaints()
	if assignments.Load() != 1 || read.Load() == 0 {
		t.Errorf("a group's member was given its partitions %d times, and read %d events", assignments.Load(), read.Load())
	}
	must(t, nodes[0].Terminate())
	m.wantNoStart(nodes[0], m.old, tooNew)
}
