package presence

import (
	"testing"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
)

func TestASlowNodeDoesNotVouchForAnother(t *testing.T) {
	for witness, want := range map[format.Condition]bool{format.Ready: true, format.Slow: false} {
		table := NewTable(format.Statement{ID: 1}, links.NewTable(0), 0)
		table.Received(2, links.Message{Statements: []*format.Statement{
			{ID: 2, Version: 1, Hears: []format.NodeID{1, 3}, Condition: witness},
			{ID: 3, Version: 1, Hears: []format.NodeID{2}},
		}})
		table.State(format.Statement{ID: 1})
		if table.Settle(); !table.Node(2).Reachable || table.Node(3).Reachable != want {
			t.Errorf("a witness that is %v: it is reachable: %v, and what only it hears: %v", witness, table.Node(2).Reachable, table.Node(3).Reachable)
		}
	}
}

func TestANodeHasHungUpIfMostOfItsNeighboursSaySo(t *testing.T) {
	const lost = 9
	for sayers, want := range []bool{false, false, true, true} {
		table, neighbours := NewTable(format.Statement{ID: 1}, links.NewTable(0), 0), []format.NodeID{2, 3, 4}
		for _, id := range neighbours {
			table.Received(id, links.Message{Statements: []*format.Statement{
				{ID: id, Version: 1, Hears: []format.NodeID{1, lost}}, {ID: lost, Version: 1, Hears: neighbours},
			}})
		}
		table.State(format.Statement{ID: 1})
		table.Settle()
		for i, id := range neighbours {
			next := &format.Statement{ID: id, Version: 2, Hears: []format.NodeID{1}}
			if i < sayers {
				next.HangUps = []format.NodeID{lost}
			}
			table.Received(id, links.Message{Statements: []*format.Statement{next}})
		}
		if table.Settle(); table.Node(lost).Reachable || table.Node(lost).HungUp != want {
			t.Errorf("%d of 3 say so: %+v", sayers, table.Node(lost))
		}
	}
}
