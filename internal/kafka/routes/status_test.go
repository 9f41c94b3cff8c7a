package routes

import (
	"testing"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

func TestStatusListsEachNodeOnceAndCountsPartitionsWithoutAnOwner(t *testing.T) {
	first, second := &format.Statement{ID: 9, Broker: 1}, &format.Statement{ID: 8, Broker: 2}
	view := &routing.View{Self: first, Nodes: []*format.Statement{second, first}, Brokers: []*format.Statement{first}}
	status := statusOf(view, []*catalog.Topic{{Lanes: make([]format.LaneID, 3)}})
	if len(status.Nodes) != 2 || status.Nodes[0].Broker != 1 || status.Nodes[1].Broker != 2 || status.PartitionsWithoutOwner != 3 {
		t.Errorf("got %+v", status)
	}
}
