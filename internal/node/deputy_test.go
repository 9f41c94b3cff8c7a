package node

import (
	"log/slog"
	"testing"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
)

func TestACommitThroughADeputyShowsAGroupAtWorkAndNoVisit(t *testing.T) {
	const commit, describe = 5, 9 // as on a link
	n := &Node{groups: group.NewCoordinator(shard.NewHost(shard.Config{Logger: slog.New(slog.DiscardHandler)}), group.Config{})}
	for kind, want := range map[byte]fitness.Clients{commit: {Grouped: true}, describe: {}} {
		n.deputyServer().Tenant(0, new(deputy.Origin), []byte{kind})
		if got := n.visits.Take(); got != want {
			t.Errorf("after a request of kind %d: %+v", kind, got)
		}
	}
}
