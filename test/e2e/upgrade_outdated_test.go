//go:build upgrade

package e2e

import (
	"net"
	"slices"
	"testing"

	"driftlog/internal/tools/localcluster"
)

func TestUpgradeFromAnOutdatedBuildNeedsItsNodesGone(t *testing.T) {
	t.Parallel()
	kill := func(_ *mixed, node *localcluster.Node) { node.Kill() }
	replace := func(m *mixed, node *localcluster.Node) { m.swap(node, earlierBuild(m.t, "OLD_DRIFTLOG")) }
	for name, c := range map[string]struct {
		build    string
		getRidOf func(*mixed, *localcluster.Node)
	}{
		"7108f58 is killed":    {"OUTDATED_DRIFTLOG", kill},
		"7108f58 is replaced":  {"OUTDATED_DRIFTLOG", replace},
		"5b3c11be is killed":   {"UNVETTED_DRIFTLOG", kill},
		"5b3c11be is replaced": {"UNVETTED_DRIFTLOG", replace},
	} {
		t.Run(name, func(t *testing.T) {
			m := startOn(t, earlierBuild(t, c.build))
			nodes := m.addNodes(2)
			payments := createTopic(m.ctx, t, m.Brokers(), "payments", 12)
			payments.produce(m.ctx, m.Brokers(), 120)
			newcomer, err := m.NewNode()
			must(t, err)
			deaf, err := net.Listen("tcp", "127.0.0.1:0") // a node of 5b3c11be that called first would not be found out
			must(t, err)
			defer deaf.Close()
			flags := newcomer.Flags
			newcomer.Flags = append(slices.Clip(flags), "--peer-advertise="+deaf.Addr().String())
			m.wantNoStart(newcomer, binary, "from before commit 5d572859")
			newcomer.Flags = flags
			payments.produce(m.ctx, m.Brokers(), 120)

			for _, node := range nodes {
				c.getRidOf(m, node)
			}
			m.swap(newcomer, binary)
			for _, node := range nodes {
				m.swap(node, binary)
			}
			m.raise("")
			payments.produce(m.ctx, m.Brokers(), 120)
			payments.audit(m.ctx, m.Brokers())
			m.succeeds(binary, "verify", "")
			m.wantNoComplaints()
		})
	}
}
