package mesh

import (
	"slices"
	"testing"

	"driftlog/internal/format"
)

func TestAnErrandGoesByLinksThatWorkBothWaysAndAroundSlowNodes(t *testing.T) {
	type ids = []format.NodeID
	nodes := []*format.Statement{
		{ID: 1, Hears: ids{2, 3, 5, 6, 9}},
		{ID: 2, Hears: ids{1, 5}, Condition: format.Slow},
		{ID: 3, Hears: ids{1, 4}},
		{ID: 4, Hears: ids{3, 5}},
		{ID: 5, Hears: ids{2, 4}},
		{ID: 6},
	}
	for to, want := range map[format.NodeID]ids{1: nil, 2: {2}, 5: {3, 4, 5}, 6: nil, 9: nil} {
		if got := shortestPath(nodes, 1, to); !slices.Equal(got, want) {
			t.Errorf("the path to %d is %v, want %v", to, got, want)
		}
	}
}
