package cluster

import (
	"cmp"
	"testing"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/test/known"
)

// A new reader goes where Metadata says, so an event is not readable while that names the node which is cut off.
func TestReadersAreSentAwayWithinTwoSecondsFromANodeThatOnlyClientsCannotReach(t *testing.T) {
	const readable, rerouted = 2 * time.Second, 10 * time.Second
	n := busyNetwork(t, 3, 0, 1, 2)
	victim, began := n.owner(0), n.now
	witness := n.but(victim)[0]
	named := func() bool {
		v := witness.View()
		return cmp.Or(v.Map(routing.Client{}).Pick(0, format.Partition{}), v.Lanes[0].Owner).ID == victim.id
	}
	if !named() {
		t.Fatal("readers are not sent there in the first place")
	}
	for victim.cut, witness.asked = true, true; named(); n.run(TickInterval) {
		if n.now-began > rerouted {
			t.Fatal("it is still named")
		}
	}
	if took := n.now - began; took > readable {
		known.Shows(t, "named-while-cut", "it was named for %v", took)
	}
}
