package cluster

import (
	"testing"

	"driftlog/internal/cluster/links"
	"driftlog/test/known"
)

// To read a lane from the store can take over a second, and the successor may freeze just as it is named.
func TestEveryNodeOfAFewGetsReadyForReadersBeforeTheSuccessorIsNamed(t *testing.T) {
	n := newNetwork(t, 4)
	owner, _, third := n.withPayments()
	owner.stopped = true
	n.runWithoutTakeovers(links.Silence + 3*links.PingInterval)
	if n.wantServer(third, nil); !third.View().Lane(0).Prepare {
		known.Shows(t, "late-reads-on-idle-cores", "it has not begun")
	}
}
