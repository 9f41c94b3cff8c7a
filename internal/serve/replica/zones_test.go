package replica

import (
	"slices"
	"testing"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

func TestEachZoneHasAServerOnWhichAllNodesAgree(t *testing.T) {
	var nodes []*format.Statement
	for i, zone := range []string{"a", "a", "b", "b", "c", "c", "c", ""} {
		nodes = append(nodes, &format.Statement{ID: format.NodeID(i + 1), Broker: int32(i), Zone: zone, Condition: format.Ready})
	}
	guests := map[int32]bool{}
	for lanes := 1; lanes <= 32; lanes++ {
		view := routing.View{Nodes: nodes, Lanes: slices.Repeat([]routing.Route{{Owner: nodes[0], Crew: nodes[2:4]}}, lanes)}
		server := func(at *format.Statement, zone string, consumer uint64) *format.Statement {
			view.Self = at
			return NewZones(&view).Server(format.LaneID(lanes-1), zone, consumer)
		}
		guest := server(nodes[7], "c", 0)
		guests[guest.Broker] = true
		for _, at := range nodes {
			if server(at, "a", 1) != nodes[0] || server(at, "c", 1) != guest || server(at, "d", 0) != nil || server(at, "", 0) != nil {
				t.Fatalf("node %d disagrees", at.Broker)
			}
		}
		if server(nodes[0], "b", 0) == server(nodes[0], "b", 1) || server(nodes[2], "b", 1) != nodes[2] {
			t.Fatal("a zone's members do not share its readers, or pass them on")
		}
	}
	if len(guests) != 3 {
		t.Errorf("only %v are ever guests", guests)
	}
}
